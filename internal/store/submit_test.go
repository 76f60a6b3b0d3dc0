package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/core/registry"
)

// A call on a write stream has no deadline. If it is a repetition and outlasts its request ID in the queue, it would
// take effect a second time.
func TestTaskThatOutlastsItsRequestIDInTheQueueIsNotEvaluated(t *testing.T) {
	t.Parallel()
	node := startCluster(t, nil).waitForLeader(0)
	running, err := node.store.findLeader(0)
	require.NoError(t, err)
	results := make(chan error, 1)
	task := Task{Priority: PriorityWrite, Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		t.Error("the task was evaluated")
		return registry.Outcome{}, nil
	}}

	running.mutex.Lock()
	node.store.submitParts(t.Context(), 0, []Task{task}, func(_ registry.Outcome, err error) { results <- err })
	running.queue.jobs[PriorityWrite][0].submission.startTime -= registry.RequestRetention / 2
	running.mutex.Unlock()
	requireCode(t, codes.Unavailable, <-results)
}
