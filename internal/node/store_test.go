package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

type failingDialer struct{}

func (failingDialer) DialNode(string, transport.Lane) (grpc.ClientConnInterface, error) {
	return nil, errors.New("unreachable")
}

// A store that cannot serve as a leader yet must not take a leadership from one that can.
func TestStoreLeadsOnlyAfterProbingEveryStore(t *testing.T) {
	cache := topology.NewCache()
	require.NoError(t, cache.Update(&nodepb.Topology{Version: 1, Nodes: []*nodepb.Node{{Name: "b1", StoreId: 2}}}))
	n := &node{monitor: peers.NewMonitor(peers.Options{
		Name: "a1", Topology: cache, Dialer: failingDialer{}, Clock: &clock.Clock{}, Logger: slog.New(slog.DiscardHandler),
	})}
	n.monitor.GetMajority().SetOrigin(clock.Interval{})
	require.False(t, n.canLead())

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { n.monitor.Run(ctx) })
	require.Eventually(t, n.canLead, time.Minute, 10*time.Millisecond, "an unreachable store must not prevent leadership")
}
