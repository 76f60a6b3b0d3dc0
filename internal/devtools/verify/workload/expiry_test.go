package workload

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/checker"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// fakeCheckClient answers each Check with the result of buildResponse.
type fakeCheckClient struct {
	tessalyv1.CheckServiceClient
	buildResponse func() *tessalyv1.CheckResponse
}

func (c fakeCheckClient) Check(context.Context, *tessalyv1.CheckRequest, ...grpc.CallOption) (*tessalyv1.CheckResponse, error) {
	return c.buildResponse(), nil
}

func TestExpiryIsJudgedByTheWallClockAfterAStep(t *testing.T) {
	const step = 2 * time.Hour
	responses := map[history.State]*tessalyv1.CheckResponse{
		history.StateActive:  {Result: tessalyv1.CheckResult_CHECK_RESULT_VALID},
		history.StateExpired: {Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: client.InvalidExpired},
	}
	onlyActive, onlyExpired := []history.State{history.StateActive}, []history.State{history.StateExpired}
	eitherState := slices.Concat(onlyActive, onlyExpired)
	// The offsets are those of the wall clock and of the expiry from the recorder's time.
	for name, test := range map[string]struct {
		startOffset, endOffset, expiryOffset time.Duration
		expectedStates                       []history.State
	}{
		"no step, unexpired":                       {0, 0, time.Hour, onlyActive},
		"no step, expired":                         {0, 0, -time.Hour, onlyExpired},
		"earlier forward step, unexpired":          {step, step, step + time.Hour, onlyActive},
		"earlier forward step, expired":            {step, step, time.Hour, onlyExpired},
		"earlier backward step, unexpired":         {-step, -step, -time.Hour, onlyActive},
		"earlier backward step, expired":           {-step, -step, -step - time.Hour, onlyExpired},
		"concurrent step, unexpired":               {0, step, step + time.Hour, onlyActive},
		"concurrent step, expired":                 {0, step, -time.Hour, onlyExpired},
		"concurrent forward step over the expiry":  {0, step, time.Hour, eitherState},
		"concurrent backward step over the expiry": {0, -step, -time.Hour, eitherState},
	} {
		for state, response := range responses {
			t.Run(name+"/"+string(state), func(t *testing.T) {
				offset := test.startOffset
				recorder := history.NewRecorderWithWallClock(func() time.Time { return time.Now().Add(offset) })
				destination := &gateway{name: "a1", checks: fakeCheckClient{buildResponse: func() *tessalyv1.CheckResponse {
					offset = test.endOffset
					return response
				}}}
				load := &Workload{recorder: recorder, gateways: []*gateway{destination}}
				load.newWorker(nil).checkExpiry(t.Context(), expiringToken{credential{account: "a", id: "t"}, time.Now().Add(test.expiryOffset)})

				results := checker.CheckHistory(recorder.BuildHistory(history.Header{}))
				result := results[slices.IndexFunc(results, func(result checker.Result) bool { return result.Name == checker.Expiry })]
				require.Equal(t, 1, result.ObservationCount)
				require.Equal(t, slices.Contains(test.expectedStates, state), result.ViolationCount == 0, "violations=%v", result.Violations)
			})
		}
	}
}
