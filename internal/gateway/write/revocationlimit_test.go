package write

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCreditSpendsOnlyWhatWasReserved(t *testing.T) {
	var reserved revocationCredits
	take := func(count uint32) [2]bool {
		isTaken, needsRefill := reserved.take(0, "token:a", count, 10)
		return [2]bool{isTaken, needsRefill}
	}
	require.Equal(t, [2]bool{false, false}, take(1), "one revocation reserves nothing")
	require.Equal(t, [2]bool{false, true}, take(1))
	require.Equal(t, [2]bool{false, false}, take(1), "a refill is in progress")

	reserved.refill(0, "token:a", 10)
	reserved.finishRefill("token:a")
	require.Equal(t, [2]bool{false, false}, take(11))
	require.Equal(t, [2]bool{true, true}, take(9))
	require.Equal(t, [2]bool{true, false}, take(1))
	require.Equal(t, [2]bool{false, false}, take(1))

	reserved.refill(0, "token:a", 10)
	reserved.finishRefill("token:a")
	isTaken, _ := reserved.take(reservationLifetime, "token:a", 1, 10)
	require.False(t, isTaken, "the reservation has expired")
	reserved.removeExpired(reservationLifetime)
	require.Empty(t, reserved.byPrincipal)
}

func TestCreditLastsWhileItIsUsed(t *testing.T) {
	var reserved revocationCredits
	reserved.refill(0, "token:a", 100)
	for now := reservationLifetime / 2; now < 10*reservationLifetime; now += reservationLifetime / 2 {
		reserved.removeExpired(now)
		isTaken, _ := reserved.take(now, "token:a", 1, 10)
		require.True(t, isTaken, "now=%s", now)
	}
}

func TestRevocationsWaitForTheOneReservationInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reserved revocationCredits
		startsRefill := func() bool {
			reserved.take(0, "token:a", 1, 10)
			_, needsRefill := reserved.take(0, "token:a", 1, 10)
			return needsRefill
		}
		require.False(t, reserved.waitForRefill(t.Context(), "token:a"))
		require.True(t, startsRefill())
		reserved.removeExpired(reservationLifetime)
		require.False(t, startsRefill(), "the first reservation has outlasted its credit")

		hasWaited := make(chan bool, 1)
		go func() { hasWaited <- reserved.waitForRefill(t.Context(), "token:a") }()
		synctest.Wait()
		require.Empty(t, hasWaited)
		reserved.finishRefill("token:a")
		require.True(t, <-hasWaited)
		require.Empty(t, reserved.pendingRefills)
	})
}
