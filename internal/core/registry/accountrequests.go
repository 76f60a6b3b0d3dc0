package registry

import (
	"fmt"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

// A request with the ID and content of one that another admin token of its account has committed is either a repeat after the
// token's renewal, or the next run of a job. It is refused, since running it is wrong for the first, and replaying it for the
// second. A second request row finds it. See journal/request-ids-per-shard.md.

// checkAccountRequest returns the key for recordAccountRequest, which is nil if the request needs no such row. The refusal is
// UNAVAILABLE, because a caller would answer a rejection with a new request ID.
func (e *evaluator) checkAccountRequest(retained requestBuckets, request *nodepb.WriteRequest) (key []byte, err error) {
	principal := request.GetPrincipal()
	if !request.GetHasChosenId() || principal.GetAccount() == "" || !requestid.NeedsDeduplication(request.GetOperations()...) {
		return nil, nil
	}
	// No principal's name has this form.
	owner := fmt.Sprintf("account:%s %016x", principal.GetAccount(), request.GetFingerprint())
	key, row := e.findRequestRow(retained, e.CommitTime, owner, request.GetRequestId())
	switch {
	case row == nil:
		return key, nil
	case row.GetPrincipal() == principal.GetName():
		return nil, nil
	default:
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"principal=%s of the same account committed an identical request with request_id=%q at %s; to run it again, use a new request_id",
			row.GetPrincipal(), request.GetRequestId(), time.Unix(0, row.GetCommitTime()).UTC().Format(time.RFC3339Nano))
	}
}

// recordAccountRequest writes the row once an operation has committed.
func (e *evaluator) recordAccountRequest(key []byte, request *nodepb.WriteRequest, results []*tessalyv1.WriteResult) {
	if key != nil && slices.ContainsFunc(results, func(result *tessalyv1.WriteResult) bool { return result.GetError() == nil }) {
		e.putRow(key, &logentry.RequestRow{CommitTime: e.CommitTime, Principal: request.GetPrincipal().GetName()})
	}
}
