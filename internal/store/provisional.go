package store

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/registry"
)

var errFreshProofRequired = status.Error(codes.Unauthenticated, "the write needs a fresh check of its credential")

// guardProvisionalTask implements nodepb.WriteRequest.is_provisional. A rejection, which the request's row would make
// permanent, may be due to a scope or limit that has just been raised.
func guardProvisionalTask(task *Task) {
	evaluate := task.Evaluate
	task.Evaluate = func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error) {
		outcome, err := evaluate(reader, environment)
		if err != nil || outcome.Results[0].GetError() != nil {
			return registry.Outcome{}, errFreshProofRequired
		}
		return outcome, nil
	}
}
