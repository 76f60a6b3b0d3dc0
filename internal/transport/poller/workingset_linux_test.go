package poller

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/prefetch"
)

type wrappedConnection struct{ net.Conn }

func (w wrappedConnection) NetConn() net.Conn { return w.Conn }

// After an upgrade of Go, a failure here means that SetWorkingSet needs the new field names.
func TestWorkingSetHasTheStateOfTLS(t *testing.T) {
	var connection Connection
	connection.SetWorkingSet(0, wrappedConnection{startServer(t).connect(t).client})
	set := connection.workingSet
	require.NotZero(t, set.secure)
	require.NotContains(t, set.input, prefetch.Range(0))
	require.NotContains(t, set.output, prefetch.Range(0))

	for _, stream := range []net.Conn{wrappedConnection{}, new(tls.Conn)} {
		connection.SetWorkingSet(0, stream)
		require.Zero(t, connection.workingSet.input)
	}
}
