package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/overload"
)

// The same old messages are an overload if the gateway has ticked throughout.
func TestLateTickKeepsTheBacklogOfAPauseFromBeingRefused(t *testing.T) {
	const messageAge, checkCount = 5 * time.Second, 1000
	for _, isPaused := range []bool{true, false} {
		g, now := buildGateway(), time.Hour
		g.options.Clock.ReadMonotonic = func() time.Duration { return now }
		g.tick()
		for endTime := now + messageAge; now < endTime; g.tick() {
			if now += tickInterval; isPaused {
				now = endTime
			}
		}
		isAdmitted, message := true, overload.Message{Age: messageAge, CheckCount: checkCount, TurnCheckCount: checkCount}
		for range 40 {
			now += 10 * time.Millisecond
			isAdmitted = g.admission.shedder.Admit(g.readClocks().Monotonic, message, func() string { return "" }) && isAdmitted
		}
		require.Equal(t, isPaused, isAdmitted)
	}
}
