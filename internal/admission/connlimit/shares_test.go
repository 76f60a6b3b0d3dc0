package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// openConnections returns the connections that principal gets before the first one is closed.
func openConnections(t *testing.T, limiter *Limiter, principal string) (tickets []*Ticket) {
	for isClosed := false; ; {
		ticket, isAdmitted := limiter.Admit(func() { isClosed = true })
		require.True(t, isAdmitted)
		ticket.SetPrincipal(principal)
		if ticket.Recognize(); isClosed {
			return tickets
		}
		tickets = append(tickets, ticket)
	}
}

func TestClosedConnectionsReturnToTheirPrincipalsShare(t *testing.T) {
	limiter := NewLimiter(640, 1<<30)
	for range 2 {
		first, second := openConnections(t, limiter, "first"), openConnections(t, limiter, "second")
		require.Len(t, first, 560)
		require.Len(t, second, 70)
		for _, ticket := range append(first, second...) {
			ticket.Release()
			ticket.Release()
		}
		require.Zero(t, limiter.GetStatistics().ConnectionCount)
	}
}

func TestManyConnectionsShareTheExemptBytes(t *testing.T) {
	limiter := NewLimiter(100_000, 1<<30)
	var heldBytes int
	for _, ticket := range openConnections(t, limiter, "greedy") {
		if charge := (&Charge{Ticket: ticket}); charge.Add(exemptCallBytes) == nil {
			heldBytes += exemptCallBytes
		}
	}
	require.Less(t, heldBytes, callBudgetBytes+maxTotalExemptBytes)
}
