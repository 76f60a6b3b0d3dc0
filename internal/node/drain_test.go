package node

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/transport/httpserver"
)

type closedListener struct{ net.Listener }

func (closedListener) Close() error { return net.ErrClosed }

func TestStopKeepsIdleConnectionsWhileRequestsArrive(t *testing.T) {
	base := &http.Server{ReadHeaderTimeout: time.Minute}
	server, err := httpserver.New(base, func(*http.Request) bool { return false })
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		d, lastRequestTime := newDrainer(func() bool { return false }, nil, base), time.Now().Add(3*maxLameDuckPeriod)
		d.lastRequestTime.Store(&lastRequestTime)
		d.stopHTTP(t.Context(), server, closedListener{})
		require.GreaterOrEqual(t, time.Since(lastRequestTime), httpQuietPeriod)
	})
}
