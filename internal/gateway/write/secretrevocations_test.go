package write

import (
	"testing"

	"github.com/stretchr/testify/assert"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/routing"
)

func TestReusedRequestIDIsAnUnknownOutcomeAfterAFailedLookup(t *testing.T) {
	for lookupErr, expected := range map[error]tessalyv1.ErrorReason{
		nil:                 tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED,
		routing.ErrNotFresh: tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
	} {
		var results []*tessalyv1.WriteResult
		call := &writeCall{resolutionErr: lookupErr, done: func(received []*tessalyv1.WriteResult, _ error) { results = received }}
		call.finish(append(buildFailedResults(registry.NewRequestIDReusedError("batch"), 1), new(tessalyv1.WriteResult)), nil)
		assert.Equal(t, expected, results[0].GetError().GetReason())
		assert.Nil(t, results[1].GetError(), "another shard has committed its operation")
	}
}
