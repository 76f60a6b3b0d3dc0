package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallCallsPassWhileTheirPrincipalIsRefused(t *testing.T) {
	limiter := NewLimiter(1000, 1<<30)
	startCall := func(principal string) *Charge {
		ticket, _ := limiter.Admit(func() {})
		ticket.SetPrincipal(principal)
		ticket.Recognize()
		return &Charge{Ticket: ticket}
	}
	var greedy []*Charge
	for range 20 {
		charge := startCall("greedy")
		for greedy = append(greedy, charge); charge.Add(exemptCallBytes) == nil; {
			require.LessOrEqual(t, limiter.GetStatistics().CallBytes, int64(callBudgetBytes))
		}
	}
	small, other := startCall("greedy"), startCall("other")
	require.NoError(t, small.Add(exemptCallBytes))
	require.Error(t, small.Add(1<<20))
	require.NoError(t, other.Add(16<<20))

	releaseCount := 0
	other.ReleaseOnClose(func() { releaseCount++ })
	require.Zero(t, releaseCount)
	for _, charge := range append(greedy, small, other) {
		charge.Close()
		// A goroutine of the call may outlast it.
		charge.Remove(exemptCallBytes)
		require.NoError(t, charge.Add(1<<20))
	}
	other.ReleaseOnClose(func() { releaseCount++ })
	require.Equal(t, 2, releaseCount)
	require.Zero(t, limiter.GetStatistics().CallBytes)
}
