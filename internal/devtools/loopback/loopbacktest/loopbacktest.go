// Package loopbacktest gives tests the addresses of servers that cannot be handed a listener. Closing a listener
// on port 0 and reusing its port does not work: the kernel may assign the port to another socket in between.
package loopbacktest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/loopback"
)

// ReservePorts reserves count consecutive ports until the test ends, and returns the first.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	reservations := new(loopback.Reservations)
	t.Cleanup(reservations.Close)
	first, err := reservations.ReservePorts(count)
	require.NoError(t, err)
	if !loopback.CanListenWhileReserved {
		reservations.Close()
	}
	return first
}

// ReserveAddress reserves one port until the test ends, and returns its address.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	return fmt.Sprint("127.0.0.1:", ReservePorts(t, 1))
}
