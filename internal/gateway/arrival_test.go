package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// refusingStore fails each write with the result of refuse.
type refusingStore struct {
	LocalStore
	refuse func(*nodepb.WriteRequest) error
}

func (refusingStore) ID() uint64 { return 1 }

func (refusingStore) NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	return nil
}

func (s refusingStore) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	done(nil, s.refuse(request))
}

// buildRefusingGateway returns a gateway with one shard, whose leader fails each write with the result of refuse.
func buildRefusingGateway(refuse func(*nodepb.WriteRequest) error) *Gateway {
	g := &Gateway{router: router{options: Options{Clock: new(clock.Clock), Topology: topology.NewCache(), LocalStore: refusingStore{refuse: refuse}}}, admission: newAdmission()}
	g.majorityTime = clock.NewMajority(g.options.Clock)
	g.metrics = newMetrics(g)
	target := newShard(0, new(prober))
	g.shards.Store(&[]*shard{target})
	target.observeLeadership(newSession(g, 1, "a"), &nodepb.Leadership{Leading: true})
	return g
}

// deleteAccount returns the error reason of a write.
func deleteAccount(t *testing.T, g *Gateway, arrival writeArrival) tessalyv1.ErrorReason {
	_, err := g.writeOne(t.Context(), &nodepb.Principal{Operator: true}, arrival,
		&tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "payments"}}})
	return apierror.ReasonOf(err)
}

// The gateway is frozen for an hour between two attempts of its own.
func TestRepeatedWriteKeepsItsArrivalTime(t *testing.T) {
	var g *Gateway
	var forwardedTimes []int64
	laterCommitTime := time.Now().Add(time.Hour).UnixNano()
	g = buildRefusingGateway(func(request *nodepb.WriteRequest) error {
		if forwardedTimes = append(forwardedTimes, request.GetArrivalTime()); len(forwardedTimes) > 1 {
			return status.Error(codes.DeadlineExceeded, "the write is too old")
		}
		g.observeCommitTime(0, laterCommitTime, time.Now().UnixNano())
		return status.Error(codes.Unavailable, "the leader has changed")
	})

	attemptTime := time.Now().UnixNano()
	arrival := g.stampWrite(attemptTime)
	arrivalTime := arrival.computeTime(0)
	require.GreaterOrEqual(t, arrivalTime, attemptTime-int64(registry.MaxWriteDelay))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, g, arrival), "the first attempt may have committed")
	require.Equal(t, []int64{arrivalTime, arrivalTime}, forwardedTimes)
	require.Equal(t, arrivalTime, arrival.computeTime(0))

	// The gateway's clocks have not advanced, but it has seen a later commit time.
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED, deleteAccount(t, g, g.stampWrite(attemptTime)))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, g, g.stampWrite(0)))
	require.Equal(t, []int64{arrivalTime, arrivalTime, laterCommitTime}, forwardedTimes)
}

// Only shard 1 has committed while the clocks were an hour ahead. Shard 0 expires its request IDs by the correct time.
func TestArrivalTimeIgnoresTheCommitTimesOfOtherShards(t *testing.T) {
	var forwardedTimes []int64
	g := buildRefusingGateway(func(request *nodepb.WriteRequest) error {
		forwardedTimes = append(forwardedTimes, request.GetArrivalTime())
		return status.Error(codes.DeadlineExceeded, "the write is too old")
	})
	now, steppedTime := time.Now().UnixNano(), time.Now().Add(time.Hour).UnixNano()
	g.observeCommitTime(1, steppedTime, steppedTime)
	g.observeCommitTime(0, now, now)

	for _, attemptTime := range []int64{now, 0} {
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, g, g.stampWrite(attemptTime)))
	}
	require.Len(t, forwardedTimes, 2)
	for _, arrivalTime := range forwardedTimes {
		require.Error(t, registry.CheckWriteDelay(arrivalTime, now+int64(registry.RequestRetention)), "the leader accepts an attempt whose request ID has expired")
	}
	require.Equal(t, steppedTime, g.stampWrite(0).computeTime(1))
}

func TestArrivalTimeForgetsCommitTimesThatARecoveryLost(t *testing.T) {
	var times shardCommitTimes
	times.recordTime(0, int64(2*time.Hour))
	times.lowerTime(0, 0)
	require.EqualValues(t, 2*time.Hour, times.current.Load().getTime(0))
	times.lowerTime(0, int64(time.Hour))
	require.EqualValues(t, time.Hour, times.current.Load().getTime(0))
}
