package multiraft

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	networkStoreCount = 3
	networkGroupCount = 12
)

// networkCluster runs three hosts on direct streams over the loopback interface, and on the real disk.
type networkCluster struct {
	hosts []*Host
	// appliedBytes counts over all replicas.
	appliedBytes atomic.Int64
}

// countingMachine keeps no state. Nobody restarts it or asks it for a snapshot.
type countingMachine struct {
	StateMachine
	appliedBytes *atomic.Int64
}

func (countingMachine) AppliedState() AppliedState   { return AppliedState{} }
func (countingMachine) ObserveLeadership(Leadership) {}
func (countingMachine) TruncatableIndex() uint64     { return 0 }
func (countingMachine) Close() error                 { return nil }

func (m countingMachine) Apply(entries []Entry, _ AppliedState) error {
	for _, entry := range entries {
		m.appliedBytes.Add(int64(len(entry.Data)))
	}
	return nil
}

func startNetworkCluster(t testing.TB) *networkCluster {
	c, authority, cache := &networkCluster{}, pkitest.NewCluster(t), topology.NewCache()
	members := &nodepb.Topology{Version: 1}
	for storeID := uint64(1); storeID <= networkStoreCount; storeID++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member := &nodepb.Node{Name: fmt.Sprint("store", storeID), StoreId: storeID, NodeAddress: listener.Addr().String()}
		members.Nodes = append(members.Nodes, member)
		credentials := authority.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: member.Name})
		pool, server := transport.NewPool(credentials, cache, nil), transport.NewNodeServer(credentials)
		host, err := Open(Options{
			StoreID: storeID, Directory: t.TempDir(), RuntimeDirectory: t.TempDir(), Dialer: pool,
			ElectionTimeout: time.Second, Logger: slog.New(slog.DiscardHandler),
			AuthorizeStore:   func(context.Context, uint64) error { return nil },
			OpenStateMachine: func(*Replica) (StateMachine, error) { return countingMachine{appliedBytes: &c.appliedBytes}, nil },
		})
		require.NoError(t, err)
		host.RegisterServices(server)
		runResult := make(chan error, 1)
		go func() { _ = server.Serve(listener) }()
		go func() { runResult <- host.Run(context.Background()) }()
		t.Cleanup(func() {
			server.Stop()
			require.NoError(t, host.Close())
			require.NoError(t, <-runResult)
			require.NoError(t, pool.Close())
		})
		c.hosts = append(c.hosts, host)
	}
	require.NoError(t, cache.Update(members))
	for group := range uint32(networkGroupCount) {
		for _, host := range c.hosts {
			require.NoError(t, host.Bootstrap(group, []uint64{1, 2, 3}))
		}
		require.NoError(t, c.hosts[group%networkStoreCount].Replica(group).Campaign())
	}
	return c
}

// proposeRound proposes data once in each group of a third, waiting for a leader if need be.
func (c *networkCluster) proposeRound(round int, data []byte) {
	for group := uint32(round % networkStoreCount); group < networkGroupCount; group += networkStoreCount {
		for !c.tryPropose(group, data) {
			time.Sleep(pollInterval)
		}
	}
	for _, host := range c.hosts {
		host.Flush()
	}
}

func (c *networkCluster) tryPropose(group uint32, data []byte) bool {
	for _, host := range c.hosts {
		if view := host.Replica(group).view.Load(); view != nil && view.IsLeader {
			_, err := host.Replica(group).QueueProposal(view.Term, data)
			return err == nil
		}
	}
	return false
}

// Small batches are sent by the proposer, and large ones by the link's goroutine.
func TestReplicationOverDirectStreams(t *testing.T) {
	t.Parallel()
	c := startNetworkCluster(t)
	var expectedBytes int64
	for round := range 60 {
		size := []int{1, 100, 3 << 10, maxInlineBytes}[round%4]
		c.proposeRound(round, make([]byte, size))
		expectedBytes += int64(networkGroupCount * size)
	}
	waitUntil(t, "every replica has applied every proposal", func() bool { return c.appliedBytes.Load() == expectedBytes })
}

// BenchmarkReplication has each store propose for its four groups in turn, one round per millisecond.
// Its figures cover one round on all three replicas.
func BenchmarkReplication(b *testing.B) {
	for _, size := range []int{256, 3 << 10} {
		b.Run(fmt.Sprint("entry_bytes=", size), func(b *testing.B) {
			c, data := startNetworkCluster(b), make([]byte, size)
			_, _ = rand.Read(data)
			for round := range networkStoreCount {
				c.proposeRound(round, data)
			}
			b.ReportAllocs()
			initialCPUTime, round := measureCPUTime(b), 0
			for ; b.Loop(); round++ {
				c.proposeRound(round, data)
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(float64(measureCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
