package loopback

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedAddressIsExclusiveAndStable(t *testing.T) {
	var first, second Reservations
	defer second.Close()
	var address string
	require.NoError(t, first.ReserveAddress(&address))
	contested := address
	require.NoError(t, second.ReserveAddress(&contested))
	require.NotEqual(t, address, contested)
	if CanListenWhileReserved {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}

	first.Close()
	reused := address
	require.NoError(t, second.ReserveAddress(&reused))
	require.Equal(t, address, reused)
}

func TestRangeIsReservedEntirelyOrNotAtAll(t *testing.T) {
	var first, second Reservations
	defer first.Close()
	defer second.Close()
	port, err := first.ReservePorts(3)
	require.NoError(t, err)
	for offset := range 3 {
		require.Error(t, second.reserveRange(port+offset, 1), "offset=%d", offset)
	}
	require.Error(t, second.reserveRange(port-1, 2))
	require.Empty(t, second.Sockets())
}

// A program that closes a listener on port 0 and later listens on that port again would succeed despite a reservation.
func TestReservedPortWasNotAssignedToAnotherProgram(t *testing.T) {
	const portCount = 400
	assigned := map[string]bool{}
	for range portCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		assigned[listener.Addr().String()] = true
		require.NoError(t, listener.Close())
	}
	var reservations Reservations
	defer reservations.Close()
	for range portCount {
		var address string
		require.NoError(t, reservations.ReserveAddress(&address))
		require.False(t, assigned[address], "address=%s", address)
	}
}
