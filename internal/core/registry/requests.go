package registry

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

// Request and quota rows are keyed by time bucket first, so that one range delete expires a bucket.
const (
	// requestBucketWidth exceeds RequestRetention, so a look-up reads one bucket or two. It is part of the stored format.
	requestBucketWidth = 20 * time.Minute
	quotaBucketWidth   = 24 * time.Hour
	keyDigestSize      = 16
)

const replayedRefusalMessage = "an earlier attempt with this request_id was refused; use a new request_id to learn the permission or limit"

func computeBucket(commitTime int64, width time.Duration) uint32 {
	return uint32(max(commitTime, 0) / int64(width))
}

// computeOldestRequestBucket returns the oldest bucket that an entry at or after commitTime reads, besides the retained ones.
func computeOldestRequestBucket(commitTime int64) uint32 {
	return computeBucket(commitTime-int64(RequestRetention), requestBucketWidth)
}

// computeKeyDigest is collision resistant, so that no principal can reach the rows of another.
func computeKeyDigest(principalName, requestID string) [keyDigestSize]byte {
	digest := sha256.Sum256(append(append(append(make([]byte, 0, 256), principalName...), 0), requestID...))
	return [keyDigestSize]byte(digest[:])
}

// findRequestRow returns the row of a request ID and its key, or else nil and the key for an entry at commitTime.
func (t *transaction) findRequestRow(retained requestBuckets, commitTime int64, principalName, requestID string) (key []byte, row *logentry.RequestRow) {
	// The ID's own prefix precedes the digest, so that the rows of time-ordered IDs are neighbors.
	var suffix [requestid.OrderedPrefixLength + keyDigestSize]byte
	digest := computeKeyDigest(principalName, requestID)
	copy(suffix[:], requestID)
	copy(suffix[requestid.OrderedPrefixLength:], digest[:])
	for bucket := range retained.listReadBuckets(commitTime) {
		key = logentry.BucketKey(logentry.KindRequest, bucket, suffix[:])
		if value, found := t.getValue(key); found {
			row = new(logentry.RequestRow)
			t.decodeRow(key, value, row)
			break
		}
	}
	return key, row
}

// IsRequestIDReused reports whether the shard has the request ID with another fingerprint. commitTime is that of the
// last entry that reader shows.
func IsRequestIDReused(reader Reader, commitTime int64, request *nodepb.FindRequestIDRequest) (bool, error) {
	t := transaction{reader: reader}
	_, row := t.findRequestRow(t.getRequestBuckets(), commitTime, request.GetPrincipalName(), request.GetRequestId())
	return t.err == nil && row != nil && row.GetFingerprint() != request.GetFingerprint(), t.err
}

// NewRequestIDReusedError rejects a request whose ID another request has used.
func NewRequestIDReusedError(requestID string) error {
	return apierror.New(reasonRequestIDReused, "request_id=%q was already used for a different request", requestID)
}

// evaluateOnce returns the stored results of a repeated request, or evaluates it and stores them.
// Rejections are stored too: otherwise a delayed first attempt could commit after the caller was told
// that its retry was rejected. A refusal makes no such promise to the caller, so it is stored only if the
// gateway itself has sent an earlier attempt.
func (e *evaluator) evaluateOnce(request *nodepb.WriteRequest) Outcome {
	retained := e.getRequestBuckets()
	key, row := e.findRequestRow(retained, e.CommitTime, request.GetPrincipal().GetName(), request.GetRequestId())
	if row != nil {
		return Outcome{Results: replayResults(row, request), NeedsNoEntry: true}
	}
	outcome := e.evaluateOperations(request.GetOperations())
	if outcome.NeedsNoEntry = request.GetFirstAttempt() && areAllRefused(outcome.Results); !outcome.NeedsNoEntry {
		e.putRow(key, buildRequestRow(request, outcome.Results, e.CommitTime))
		e.retainRequestBucket(retained, computeBucket(e.CommitTime, requestBucketWidth))
	}
	return outcome
}

// isRefusal reports whether an operation was rejected for its principal's permissions or limits.
func isRefusal(result *tessalyv1.WriteResult) bool {
	reason := result.GetError().GetReason()
	return reason == reasonPermissionDenied || reason == reasonLimitExceeded
}

func areAllRefused(results []*tessalyv1.WriteResult) bool {
	return !slices.ContainsFunc(results, func(result *tessalyv1.WriteResult) bool { return !isRefusal(result) })
}

func buildRequestRow(request *nodepb.WriteRequest, results []*tessalyv1.WriteResult, commitTime int64) *logentry.RequestRow {
	row := &logentry.RequestRow{Fingerprint: request.GetFingerprint(), CommitTime: commitTime, Results: make([]*logentry.RequestResult, len(results))}
	block := make([]logentry.RequestResult, len(results))
	for index, result := range results {
		stored := &block[index]
		stored.Revision, stored.AccountUid = result.GetRevision(), result.GetAccountUid()
		// One permitted operation must not let a batch store the text of many refusals.
		if stored.ErrorReason = int32(result.GetError().GetReason()); !isRefusal(result) {
			stored.ErrorMessage = result.GetError().GetMessage()
		}
		if _, isServerGenerated := getNewTokenID(request.GetOperations()[index]); isServerGenerated {
			stored.TokenId = result.GetTokenId()
		}
		row.Results[index] = stored
	}
	return row
}

func replayResults(row *logentry.RequestRow, request *nodepb.WriteRequest) []*tessalyv1.WriteResult {
	results := allocateResults(len(request.GetOperations()))
	if row.GetFingerprint() != request.GetFingerprint() || len(row.GetResults()) != len(results) {
		rejection := apierror.ToProto(NewRequestIDReusedError(request.GetRequestId()))
		for _, result := range results {
			result.Error = rejection
		}
		return results
	}
	commitTime := convertTime(row.GetCommitTime())
	for index, stored := range row.GetResults() {
		result := results[index]
		if stored.GetErrorReason() != 0 {
			result.Error = &tessalyv1.Error{Reason: tessalyv1.ErrorReason(stored.GetErrorReason()), Message: cmp.Or(stored.GetErrorMessage(), replayedRefusalMessage)}
			continue
		}
		result.CommitTime, result.Revision, result.AccountUid = commitTime, stored.GetRevision(), stored.GetAccountUid()
		if result.TokenId = stored.GetTokenId(); result.GetTokenId() == "" {
			result.TokenId, _ = getNewTokenID(request.GetOperations()[index])
		}
	}
	return results
}
