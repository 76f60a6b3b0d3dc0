package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllowanceSpendsOnlyWhatWasReserved(t *testing.T) {
	var reserved allowances
	take := func(count uint32) [2]bool {
		isTaken, needsRefill := reserved.take(0, "token:a", count, 10)
		return [2]bool{isTaken, needsRefill}
	}
	require.Equal(t, [2]bool{false, false}, take(1), "one revocation reserves nothing")
	require.Equal(t, [2]bool{false, true}, take(1))
	require.Equal(t, [2]bool{false, false}, take(1), "a refill is in progress")

	reserved.refill(0, "token:a", 10)
	require.Equal(t, [2]bool{false, false}, take(11))
	require.Equal(t, [2]bool{true, true}, take(9))
	require.Equal(t, [2]bool{true, false}, take(1))
	require.Equal(t, [2]bool{false, false}, take(1))

	reserved.refill(0, "token:a", 10)
	isTaken, _ := reserved.take(reservationLifetime, "token:a", 1, 10)
	require.False(t, isTaken, "the reservation has expired")
	reserved.removeExpired(reservationLifetime)
	require.Empty(t, reserved.byPrincipal)
}
