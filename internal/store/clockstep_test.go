package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// One attempt reaches a gateway, and the clocks step back by an hour. A second attempt commits, and the gateway sends the first an hour later.
func TestAttemptThatIsHeldForTheLengthOfABackwardStepTakesEffectOnce(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	leader.write(buildCreateAccount("account", nil))
	request := buildRequest(t, buildUpdateDocument("account", 0, []byte("document")))
	sendAttempt := func(arrivalTime time.Time) *tessalyv1.WriteResult {
		request.RequestId, request.ArrivalTime = "update", arrivalTime.UnixNano()
		response, err := leader.shards.Write(newContext(t), request)
		require.NoError(t, err)
		require.Nil(t, response.GetResults()[0].GetError())
		return response.GetResults()[0]
	}
	heldArrivalTime := time.Now().Add(time.Hour)
	expected := sendAttempt(time.Now())
	leader.clock.SetOffset(time.Hour)
	// The monotonic clock cannot be advanced, so this does what the sweep does in that hour.
	_, err := leader.store.Submit(newContext(t), 0, Task{Priority: PriorityRevocation, Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		expiry := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: logentry.SingletonKey(logentry.KindRequestBuckets)}
		return registry.Outcome{Mutations: []*logentry.Mutation{expiry}}, nil
	}})
	require.NoError(t, err)
	actual := sendAttempt(heldArrivalTime)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, expected.GetRevision(), actual.GetRevision()) })
}
