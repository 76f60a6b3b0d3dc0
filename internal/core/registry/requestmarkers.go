package registry

import (
	"encoding/binary"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// A request marker is an empty row that outlasts the row of a request without an attempt time. It stays for one to two
// periods, as a KindQuota row in the bucket of its last day. See journal/bug-attempt-outlived-a-recovery.md.
const (
	shortMarkerPeriodDays = 1
	longMarkerPeriodDays  = 90
)

// changesAccountAccess selects the rare operations whose late repeat can undo a later decision on an account's access.
func changesAccountAccess(operation *tessalyv1.Operation) bool {
	if update := operation.GetUpdateAccount(); update != nil {
		return update.Scopes != nil || update.Disabled != nil
	}
	return operation.GetCreateAccount() != nil || operation.GetDeleteAccount() != nil ||
		operation.GetRevokeAccount() != nil || operation.GetRevokeAccountTokens() != nil || operation.GetRevokePrefix() != nil
}

// checkRequestMarker rejects a request that has a marker but no row. It returns the key of its new marker, or nil if it needs none.
func (e *evaluator) checkRequestMarker(request *nodepb.WriteRequest) (key []byte, err error) {
	// The revocation of a token is idempotent.
	if !request.GetLacksAttemptTime() || !slices.ContainsFunc(request.GetOperations(), func(operation *tessalyv1.Operation) bool { return operation.GetRevokeToken() == nil }) {
		return nil, nil
	}
	periodDays := uint32(shortMarkerPeriodDays)
	if slices.ContainsFunc(request.GetOperations(), changesAccountAccess) {
		periodDays = longMarkerPeriodDays
	}
	period := computeBucket(e.CommitTime, quotaBucketWidth) / periodDays
	digest := computeKeyDigest(request.GetPrincipal().GetName(), appendFingerprint(request.GetRequestId(), request))
	for _, endPeriod := range [...]uint32{period + 1, period + 2} {
		key = logentry.BucketKey(logentry.KindQuota, endPeriod*periodDays-1, digest[:])
		if _, found := e.getValue(key); found {
			return nil, apierror.New(reasonRequestIDReused, "request_id=%q was used for the same request over %s ago; use a new one", request.GetRequestId(), RequestRetention)
		}
	}
	return key, nil
}

func appendFingerprint(text string, request *nodepb.WriteRequest) string {
	return string(binary.BigEndian.AppendUint64(append([]byte(text), ' '), request.GetFingerprint()))
}
