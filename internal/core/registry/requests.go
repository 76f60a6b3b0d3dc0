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

// MarkReusedRequestIDs calls mark for each row that has the request ID of lookups[index] with another fingerprint. commitTime is that
// of the last entry that reader shows.
func MarkReusedRequestIDs(reader Reader, commitTime int64, lookups []*nodepb.RequestLookup, mark func(index int, row *logentry.RequestRow)) error {
	t := transaction{reader: reader}
	retained := t.getRequestBuckets()
	for index, lookup := range lookups {
		_, row := t.findRequestRow(retained, commitTime, lookup.GetPrincipalName(), lookup.GetRequestId())
		if t.err == nil && row != nil && row.GetFingerprint() != lookup.GetFingerprint() {
			mark(index, row)
		}
	}
	return t.err
}

// NewRequestIDReusedError rejects a request whose ID another request has used.
func NewRequestIDReusedError(requestID string) error {
	return apierror.New(reasonRequestIDReused, "request_id=%q was already used for a different request, which may have committed", requestID)
}

// evaluateOnce evaluates the operations that no earlier attempt has decided, and stores their results. Rejections are stored
// too: otherwise a delayed first attempt could commit after the caller was told that its retry was rejected. A refusal decides
// nothing, except for the attempts that the gateway itself has sent for the same call, of which the caller does not know.
func (e *evaluator) evaluateOnce(request *nodepb.WriteRequest, laterParts []*nodepb.WriteRequest) Outcome {
	retained := e.getRequestBuckets()
	key, row := e.findRequestRow(retained, e.CommitTime, request.GetPrincipal().GetName(), request.GetRequestId())
	repeat, err := e.findRepeat(retained, request, row, laterParts)
	accountKey, accountErr := e.checkAccountRequest(retained, request)
	if err = cmp.Or(err, accountErr); err != nil {
		results, rejection := allocateResults(len(request.GetOperations())), apierror.ToProto(err)
		for _, result := range results {
			result.Error = rejection
		}
		return Outcome{Results: results, NeedsNoEntry: true}
	}
	e.mayBeLostRequest = e.mayHaveLostRequest(retained, request.GetRequestId())
	outcome, isNew := e.evaluateOperations(request.GetOperations(), repeat), row == nil
	if isNew {
		row = &logentry.RequestRow{Fingerprint: request.GetFingerprint(), CommitTime: e.CommitTime, Results: make([]*logentry.RequestResult, len(outcome.Results))}
		row.UnresolvedSecrets = request.GetUnresolvedSecrets()
	}
	needsRow := recordResults(row, request, outcome.Results, e.CommitTime)
	if !request.GetFirstAttempt() && slices.ContainsFunc(outcome.Results, isRefusal) && (isNew || request.GetArrivalTime() > row.GetRefusedThrough()) {
		row.RefusedThrough, needsRow = request.GetArrivalTime(), true
	}
	if outcome.NeedsNoEntry = !needsRow; needsRow {
		e.putRow(key, row)
		e.recordAccountRequest(accountKey, request, outcome.Results)
		e.retainRequestBucket(retained, computeBucket(e.CommitTime, requestBucketWidth))
	}
	return outcome
}

// isRefusalReason reports whether an operation was rejected for its principal's permissions or limits, or cannot be decided yet.
func isRefusalReason(reason tessalyv1.ErrorReason) bool {
	return reason == reasonPermissionDenied || reason == reasonLimitExceeded || reason == tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
}

func isRefusal(result *tessalyv1.WriteResult) bool {
	return isRefusalReason(result.GetError().GetReason())
}

func areAllRefused(results []*tessalyv1.WriteResult) bool {
	return !slices.ContainsFunc(results, func(result *tessalyv1.WriteResult) bool { return !isRefusal(result) })
}

// isDecided reports whether a stored result is that of every attempt. stored may be nil.
func isDecided(stored *logentry.RequestResult) bool {
	return stored != nil && !isRefusalReason(tessalyv1.ErrorReason(stored.GetErrorReason()))
}

// recordResults adds the results of an attempt to its request's row, and reports whether it has decided an operation.
func recordResults(row *logentry.RequestRow, request *nodepb.WriteRequest, results []*tessalyv1.WriteResult, commitTime int64) (hasDecided bool) {
	block := make([]logentry.RequestResult, len(results))
	for index, result := range results {
		if isDecided(row.GetResults()[index]) {
			continue
		}
		stored := &block[index]
		stored.Revision, stored.AccountUid, stored.WithdrawnAccount = result.GetRevision(), result.GetAccountUid(), result.GetWithdrawnAccount()
		stored.EarlierWithdrawalTime = result.GetEarlierWithdrawalTime()
		stored.MatchedNothing, stored.AttemptNonce = result.GetMatchedNothing(), result.GetAttemptNonce()
		// One permitted operation must not let a batch store the text of many refusals.
		if stored.ErrorReason = int32(result.GetError().GetReason()); !isRefusal(result) {
			stored.ErrorMessage, hasDecided = result.GetError().GetMessage(), true
		}
		if result.GetError() == nil && commitTime != row.GetCommitTime() {
			stored.CommitTime = commitTime
		}
		if _, isServerGenerated := getNewTokenID(request.GetOperations()[index]); isServerGenerated {
			stored.TokenId = result.GetTokenId()
		}
		row.Results[index] = stored
	}
	return hasDecided
}
