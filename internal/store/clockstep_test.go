package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// One attempt reaches a gateway, and the clocks step back by an hour. A second attempt commits, and the gateway sends the first an hour later.
func TestAttemptThatIsHeldForTheLengthOfABackwardStepTakesEffectOnce(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	leader.write(buildCreateAccount("account", nil))
	request, startTime := buildRequest(t, buildUpdateDocument("account", 0, []byte("document"))), time.Now()
	sendAttempt := func(arrivalTime, knownCommitTime time.Time) error {
		request.RequestId, request.ArrivalTime, request.KnownCommitTime = "update", arrivalTime.UnixNano(), knownCommitTime.UnixNano()
		_, err := leader.shards.Write(newContext(t), request)
		return err
	}
	heldArrivalTime := startTime.Add(time.Hour)
	require.NoError(t, sendAttempt(startTime, startTime))
	leader.clock.SetOffset(time.Hour)
	// The monotonic clock cannot be advanced, so this does what the sweep does in that hour.
	_, err := leader.store.Submit(newContext(t), 0, Task{Priority: PriorityRevocation, Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		expiry := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: logentry.SingletonKey(logentry.KindRequestBuckets)}
		return registry.Outcome{Mutations: []*logentry.Mutation{expiry}}, nil
	}})
	require.NoError(t, err)
	require.Equal(t, codes.DeadlineExceeded, status.Code(sendAttempt(heldArrivalTime, startTime)))
	require.NoError(t, sendAttempt(heldArrivalTime, heldArrivalTime.Add(-3*time.Minute)), "a new request through a gateway that lags")
}
