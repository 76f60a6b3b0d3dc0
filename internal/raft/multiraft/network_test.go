package multiraft

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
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

	mutex sync.Mutex
	// appliedCounts counts over all replicas.
	appliedCounts map[networkEntry]int
	// appliedTerms holds the term of each replica's last applied entry.
	appliedTerms map[*Replica]uint64
}

// networkEntry identifies a proposal.
type networkEntry struct {
	group       uint32
	term, index uint64
	size        int
}

// countingMachine keeps no state. Nobody restarts it or asks it for a snapshot.
type countingMachine struct {
	StateMachine
	cluster *networkCluster
	group   uint32
	replica *Replica
}

func (countingMachine) AppliedState() AppliedState   { return AppliedState{} }
func (countingMachine) ObserveLeadership(Leadership) {}
func (countingMachine) TruncatableIndex() uint64     { return 0 }
func (countingMachine) Close() error                 { return nil }

func (m countingMachine) Apply(entries []Entry, _ AppliedState) error {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			m.cluster.appliedCounts[networkEntry{m.group, entry.Term, entry.Index, len(entry.Data)}]++
		}
		m.cluster.appliedTerms[m.replica] = entry.Term
	}
	return nil
}

func startNetworkCluster(t testing.TB) *networkCluster {
	c := &networkCluster{appliedCounts: map[networkEntry]int{}, appliedTerms: map[*Replica]uint64{}}
	authority, cache := pkitest.NewCluster(t), topology.NewCache()
	members := &nodepb.Topology{Version: 1}
	for storeID := uint64(1); storeID <= networkStoreCount; storeID++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member := &nodepb.Node{Name: fmt.Sprint("store", storeID), StoreId: storeID, NodeAddress: listener.Addr().String()}
		members.Nodes = append(members.Nodes, member)
		credentials := authority.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: member.Name})
		pool, server := transport.NewPool(credentials, cache, nil), transport.NewNodeServer(credentials)
		pool.Multiplexer().RegisterService(server)
		host, err := Open(Options{
			StoreID: storeID, Directory: t.TempDir(), RuntimeDirectory: t.TempDir(), Dialer: pool, Multiplexer: pool.Multiplexer(),
			ElectionTimeout: time.Second, Logger: slog.New(slog.DiscardHandler),
			AuthorizeStore: func(context.Context, uint64) error { return nil },
			OpenStateMachine: func(replica *Replica) (StateMachine, error) {
				return countingMachine{cluster: c, group: replica.Group(), replica: replica}, nil
			},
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

// proposeRound proposes data once in each group of a third.
func (c *networkCluster) proposeRound(round int, data []byte) (proposed []networkEntry) {
	for group := uint32(round % networkStoreCount); group < networkGroupCount; group += networkStoreCount {
		proposed = append(proposed, c.queueProposal(group, data))
	}
	c.flushHosts()
	return proposed
}

func (c *networkCluster) flushHosts() {
	for _, host := range c.hosts {
		host.Flush()
	}
}

// queueProposal waits for a leader if need be.
func (c *networkCluster) queueProposal(group uint32, data []byte) networkEntry {
	for ; ; time.Sleep(pollInterval) {
		for _, host := range c.hosts {
			if view := host.Replica(group).view.Load(); view != nil && view.IsLeader {
				if index, err := host.Replica(group).QueueProposal(view.Term, data); err == nil {
					return networkEntry{group, view.Term, index, len(data)}
				}
			}
		}
	}
}

// isLost reports whether every replica has reached a later term without applying entry. It requires the mutex.
func (c *networkCluster) isLost(entry networkEntry, replicas []*Replica) bool {
	return c.appliedCounts[entry] == 0 && !slices.ContainsFunc(replicas, func(replica *Replica) bool { return c.appliedTerms[replica] <= entry.term })
}

// waitForOutcome returns true once every replica has applied entry, and false once it is lost.
func (c *networkCluster) waitForOutcome(t *testing.T, entry networkEntry) (isApplied bool) {
	var replicas []*Replica
	for _, host := range c.hosts {
		replicas = append(replicas, host.Replica(entry.group))
	}
	waitUntil(t, fmt.Sprintf("every replica has applied or lost entry=%+v", entry), func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isApplied = c.appliedCounts[entry] == networkStoreCount
		return isApplied || c.isLost(entry, replicas)
	})
	return isApplied
}

// Small batches are sent by the proposer, and large ones by the link's goroutine. A starved process changes leaders,
// which may lose a proposal; only such a proposal is repeated.
func TestReplicationOverDirectStreams(t *testing.T) {
	t.Parallel()
	c := startNetworkCluster(t)
	var proposed []networkEntry
	for round := range 60 {
		proposed = append(proposed, c.proposeRound(round, make([]byte, []int{1, 100, 3 << 10, maxInlineBytes}[round%4]))...)
	}
	const maxAttemptCount = 5
	expected := map[networkEntry]int{}
	for _, entry := range proposed {
		for attemptCount := 1; !c.waitForOutcome(t, entry); attemptCount++ {
			require.Less(t, attemptCount, maxAttemptCount, "attempts of entry=%+v", entry)
			entry = c.queueProposal(entry.group, make([]byte, entry.size))
			c.flushHosts()
		}
		expected[entry] = networkStoreCount
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Len(t, expected, len(proposed))
	require.Equal(t, expected, c.appliedCounts)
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
