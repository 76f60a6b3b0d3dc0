package registry

import (
	"encoding/binary"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
)

// BuildLostRequestsRow returns the row that stands for the request rows of an entry at commitTime, if a shard's state lacks those.
// It is in their time bucket, so it expires with them. Earlier releases ignore it.
func BuildLostRequestsRow(commitTime int64) (key, value []byte) {
	bucket := computeBucket(commitTime, requestBucketWidth)
	return buildLostRequestsKey(bucket), binary.BigEndian.AppendUint32(nil, bucket)
}

// buildLostRequestsKey returns the key of no request, because no request ID is empty.
func buildLostRequestsKey(bucket uint32) []byte {
	return logentry.BucketKey(logentry.KindRequest, bucket, make([]byte, requestid.OrderedPrefixLength+keyDigestSize))
}

// mayHaveLostRequest reports whether a recovery may have kept the effects of a request and lost its row.
func (e *evaluator) mayHaveLostRequest(retained requestBuckets, requestID string) bool {
	recovery := e.loadRecovery()
	if e.CommitTime-recovery.GetStartTime() >= int64(RequestRetention) {
		return false
	}
	recoveryTime, now := recovery.GetMissingUntil(), e.CommitTime
	// No new ID would have a time after MissingUntil, and none from before the clocks' step can have the present time.
	if e.CommitTimeLead > RequestRetention {
		recoveryTime, now = e.getTermStartTime().UnixNano(), e.getClockTime().UnixNano()
	}
	// An ID that a caller chose can decode to any time.
	latestTime := now + int64(e.ClockUncertainty+MaxWriteDelay)
	if generationTime := requestid.GetPrefixTime(requestID); generationTime > recoveryTime && generationTime <= latestTime {
		return false
	}
	for bucket := range retained.listReadBuckets(e.CommitTime) {
		if _, found := e.getValue(buildLostRequestsKey(bucket)); found {
			return true
		}
	}
	return false
}

// getTermStartTime returns a clock time that follows the shard's recovery. CommitTimeLead must not be zero.
func (e Environment) getTermStartTime() time.Time { return e.getClockTime().Add(-e.LeadershipDuration) }

// removeLostRequestsRows ends the refusals while commit times are ahead of the clocks, and so stand still.
func (s *sweepStep) removeLostRequestsRows() {
	if s.LeadershipDuration < RequestRetention {
		return
	}
	for bucket := range s.getRequestBuckets().listReadBuckets(s.CommitTime) {
		key := buildLostRequestsKey(bucket)
		if _, found := s.getValue(key); found {
			s.deleteRow(key)
		}
	}
}

// checkNotLostRequest refuses an operation that may have run before. The revocation of one token is idempotent;
// one by name or prefix would also revoke the tokens issued since.
func (e *evaluator) checkNotLostRequest(operation *tessalyv1.Operation) error {
	if !e.mayBeLostRequest || operation.GetRevokeToken() != nil {
		return nil
	}
	endTime := time.Unix(0, e.loadRecovery().GetStartTime()).Add(RequestRetention)
	if removalTime := e.getTermStartTime().Add(RequestRetention); e.CommitTimeLead > 0 && removalTime.Before(endTime) {
		endTime = removalTime
	}
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"a recovery has lost request IDs of this shard, so an earlier attempt may have committed; until %s, send a new write without a request_id",
		endTime.UTC().Format(time.RFC3339))
}

func (e *evaluator) loadRecovery() *logentry.RecoveryRow {
	if !e.isRecoveryLoaded {
		if _, found := e.getValue(logentry.SingletonKey(logentry.KindRecovery)); found {
			e.recovery = e.getRecovery()
		}
		e.isRecoveryLoaded = true
	}
	return e.recovery
}
