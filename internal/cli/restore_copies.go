package cli

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// A plan, and an approval that includes one, take as long as the range is large, so they have no fixed timeout. A vault node
// ends such a call once it makes no progress.

type planMethod = restoreMethod[*vaultv1.PlanRestoreRequest, *vaultv1.RestorePlan]

// The ranks of a plan, from the worst.
const (
	rankNoPlan = iota
	rankStalePlan
	rankIncompletePlan
	rankCompletePlan
)

func rankPlan(plan *vaultv1.RestorePlan) int {
	switch {
	case plan == nil:
		return rankNoPlan
	case plan.GetStaleSince() != nil:
		return rankStalePlan
	case plan.GetHistoryIncomplete():
		return rankIncompletePlan
	default:
		return rankCompletePlan
	}
}

func isBetterPlan(candidate, best *vaultv1.RestorePlan) bool {
	return cmp.Or(cmp.Compare(rankPlan(candidate), rankPlan(best)), candidate.GetStaleSince().AsTime().Compare(best.GetStaleSince().AsTime())) > 0
}

// findBestPlan returns the first complete plan, or else the best of all copies, with a client of its copy. A plan is costly, so it asks
// a further copy only after a worse answer, or after --timeout without any.
func (s *restoreSession) findBestPlan(ctx context.Context, method planMethod, request *vaultv1.PlanRestoreRequest,
) (plan *vaultv1.RestorePlan, source *vaultClient, err error) {
	type answer struct {
		copyResult[*vaultv1.RestorePlan]
		source *vaultClient
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyCount := len(s.vault.copies)
	answers := make(chan answer, copyCount)
	for callCount, answerCount := 0, 0; answerCount < copyCount && rankPlan(plan) < rankCompletePlan; {
		if callCount < copyCount {
			asked := s.vault.selectCopy(callCount)
			calls.Go(func() { answers <- answer{callRestoreCopies(ctx, asked, method, request)[0], asked} })
			callCount++
		}
		select {
		case result := <-answers:
			answerCount++
			if err = selectError(err, result.err); result.err == nil && isBetterPlan(result.value, plan) {
				plan, source = result.value, result.source
			}
		case <-time.After(s.app.timeout):
		}
	}
	if plan == nil {
		return nil, nil, err
	}
	return plan, source, nil
}

// sendApproval returns each copy's result. One approval suffices, so after the first it waits for the others only for --timeout.
func (s *restoreSession) sendApproval(ctx context.Context, request *vaultv1.ApproveRestoreRequest) []copyResult[*vaultv1.ApproveRestoreResponse] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(s.app.timeout, cancel) })
	if includesPlan := len(request.GetSpecification().GetBlockedPrincipals()) > 0 && !request.GetAcceptReinstatedWrites(); !includesPlan {
		startTimeout()
	}
	return callRestoreCopies(ctx, s.vault, func(
		service vaultv1.RestoreServiceClient, ctx context.Context, request *vaultv1.ApproveRestoreRequest, options ...grpc.CallOption,
	) (*vaultv1.ApproveRestoreResponse, error) {
		response, err := service.ApproveRestore(ctx, request, options...)
		if err == nil {
			startTimeout()
		} else if ctx.Err() != nil {
			err = status.Errorf(codes.DeadlineExceeded, "no answer within timeout=%s", s.app.timeout)
		}
		return response, err
	}, request)
}
