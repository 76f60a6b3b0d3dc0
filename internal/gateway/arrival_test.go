package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
)

// refusingStore fails each write with the result of refuse.
type refusingStore struct {
	LocalStore
	refuse func(*nodepb.WriteRequest) error
}

func (refusingStore) ID() uint64 { return 1 }

func (s refusingStore) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	done(nil, s.refuse(request))
}

// The gateway is frozen for an hour between two attempts of its own.
func TestRepeatedWriteKeepsItsArrivalTime(t *testing.T) {
	g := &Gateway{options: Options{Clock: new(clock.Clock)}, admission: newAdmission()}
	g.metrics = newMetrics(g)
	var forwardedTimes []int64
	g.options.LocalStore = refusingStore{refuse: func(request *nodepb.WriteRequest) error {
		if forwardedTimes = append(forwardedTimes, request.GetArrivalTime()); len(forwardedTimes) > 1 {
			return status.Error(codes.DeadlineExceeded, "the write is too old")
		}
		g.observeCommitTime(time.Now().Add(time.Hour).UnixNano(), time.Now().UnixNano())
		return status.Error(codes.Unavailable, "the leader has changed")
	}}
	target := newShard(0)
	g.shards.Store(&[]*shard{target})
	target.observeLeadership(newSession(g, 1, "a"), &nodepb.Leadership{Leading: true})

	attemptTime := time.Now().UnixNano()
	arrivalTime, err := g.stampWrite(attemptTime)
	require.NoError(t, err)
	require.GreaterOrEqual(t, arrivalTime, attemptTime-int64(registry.MaxWriteDelay))
	_, err = g.writeOne(t.Context(), &nodepb.Principal{Operator: true}, arrivalTime,
		&tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "payments"}}})
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, apierror.ReasonOf(err), "the first attempt may have committed")
	require.Equal(t, []int64{arrivalTime, arrivalTime}, forwardedTimes)

	// The gateway's clocks have not advanced, but it has seen a later commit time.
	_, err = g.stampWrite(attemptTime)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED, apierror.ReasonOf(err))
	_, err = g.stampWrite(0)
	require.NoError(t, err)
}
