package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// isDelayedEnableApplied repeats an enable after a later disable and delay. A proxy that terminates TLS can hold an attempt
// without an attempt time for any duration. It then arrives like a new request.
func isDelayedEnableApplied(t *testing.T, requestID string, delay time.Duration) bool {
	f := newFixture(t)
	f.write(createAccount("a"))
	submitEnable := func() {
		request := f.prepareRequest(admin, requestID, setDisabled("a", false))
		request.LacksAttemptTime = requestid.IsUnique(requestID)
		outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
		require.NoError(t, err)
		f.Commit(outcome.Mutations)
	}
	submitEnable()
	f.write(setDisabled("a", true))
	f.advanceTime(delay)
	f.sweepFor(3 * registry.RequestRetention)
	submitEnable()
	return !f.getAccount("a").GetDisabled()
}

func TestAttemptWithAUniqueIDTakesEffectOnceAfterALongDelay(t *testing.T) {
	for _, requestID := range []string{requestid.Generate(), "01ARZ3NDEKTSV4RRFFQ69G5FAV", "job/1B4E28BA-2FA1-41D2-883F-0016D3CCA427"} {
		for _, delay := range []time.Duration{0, 89 * 24 * time.Hour} {
			require.False(t, isDelayedEnableApplied(t, requestID, delay), "request_id=%s, delay=%s", requestID, delay)
		}
		require.True(t, isDelayedEnableApplied(t, requestID, 180*24*time.Hour), "the marker must expire")
	}
}

func TestAttemptWithoutATimeTakesEffectOnceAfterAnyDelay(t *testing.T) {
	isApplied := isDelayedEnableApplied(t, "enable", 0)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isApplied) })
}
