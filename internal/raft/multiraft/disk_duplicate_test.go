package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/transport"
)

func TestDuplicateIsRefusedWhileThePeerReconnectsToTheAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, nil)
	peer, original := c.stores[1], c.stores[2]
	listener := original.listener.Swap(nil)
	dialed, err := peer.DialStore(original.id, transport.LaneControl)
	require.NoError(t, err)
	connection := dialed.(testConnection)
	connection.Connect()
	waitUntil(t, "the connection has failed", func() bool { return connection.GetState() == connectivity.TransientFailure })
	waitUntil(t, "the rightful process runs", original.host.hasStarted)

	header := original.host.newHeader(peer.id)
	header.Incarnation, header.WasSuperseded = newIncarnation(header.Incarnation), true
	original.listener.Store(listener)
	require.Equal(t, codes.AlreadyExists, status.Code(peer.host.requireNoDuplicate(t.Context(), header)))
}
