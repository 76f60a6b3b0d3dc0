package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/codec"
)

const (
	testClusterID = "test-cluster"
	testTimeout   = 60 * time.Second
	// copyHeader stands for the copy name in a vault's certificate.
	copyHeader = "vault-copy"
)

// clusterSlots bounds the clusters that run at once. They share one address space, so under the race detector more
// of them only wait for each other's page faults, until one write takes a second.
var clusterSlots = make(chan struct{}, 4)

// testCluster is three stores in one process, connected by gRPC over in-memory connections.
type testCluster struct {
	t         testing.TB
	configure func(*Options)
	nodes     []*testNode
	// pinnedLeader, if set, is the only node that may lead, and election timeouts stand still. Without it, a
	// busy machine causes elections, and handovers between in-memory disks that differ in speed.
	pinnedLeader   atomic.Pointer[testNode]
	isTransferring atomic.Bool
	shardCount     uint32
	// hasColdStarts is set if configure supplies Options.GetPeerReport. Otherwise no replica needs a vault to serve.
	hasColdStarts atomic.Bool

	// mutex guards links and each node's id, listener and isIsolated.
	mutex sync.Mutex
	links []testLink
}

type testNode struct {
	cluster *testCluster
	name    string
	fs      vfs.FS
	// logSyncs is locked to stall the Raft log's disk.
	logSyncs   sync.RWMutex
	clock      clock.Clock
	id         uint64
	listener   *bufconn.Listener
	isIsolated bool
	// peerConnections is keyed by peer and lane. cluster.mutex guards it.
	peerConnections map[string]*grpc.ClientConn

	// shards and feed are the test's own clients, which reach an isolated node too.
	shards nodepb.ShardServiceClient
	feed   nodepb.FeedServiceClient

	// store is nil while the node is stopped.
	store   *Store
	metrics *prometheus.Registry
	stopRun func()
}

// startCluster starts three stores with shard 0, each on a crashable in-memory file system.
func startCluster(t testing.TB, configure func(*Options)) *testCluster {
	return startShardedCluster(t, 1, configure)
}

func startShardedCluster(t testing.TB, shardCount uint32, configure func(*Options)) *testCluster {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	cluster := &testCluster{t: t, configure: configure, shardCount: shardCount}
	for index := range 3 {
		node := &testNode{cluster: cluster, name: fmt.Sprintf("store-%d", index), fs: vfs.NewCrashableMem(), peerConnections: map[string]*grpc.ClientConn{}}
		connection := cluster.connect(nil, node)
		node.shards, node.feed = nodepb.NewShardServiceClient(connection), nodepb.NewFeedServiceClient(connection)
		cluster.nodes = append(cluster.nodes, node)
	}
	var voters []uint64
	for _, node := range cluster.nodes {
		node.start()
		t.Cleanup(node.stop)
		voters = append(voters, node.id)
	}
	for _, node := range cluster.nodes {
		for shard := range shardCount {
			require.NoError(t, node.store.Host().Bootstrap(GetGroup(shard), voters))
		}
		node.skipColdStartWaits()
	}
	// Two voters can elect a leader while the third still needs replies from both, so a fault must wait for it.
	for _, node := range cluster.nodes {
		for _, replica := range node.store.Host().Replicas() {
			waitUntil(t, "the voter is verified", replica.IsVerified)
		}
	}
	return cluster
}

// connect returns a connection to target. source is nil for the test's own client.
func (c *testCluster) connect(source, target *testNode) *grpc.ClientConn {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if target.listener == nil || source != nil && (source.isIsolated || target.isIsolated) {
			return nil, errors.New("unreachable")
		}
		link, err := target.listener.DialContext(ctx)
		if err == nil && source != nil {
			c.links = append(c.links, testLink{link, source, target})
		}
		return link, err
	}
	connection, err := grpc.NewClient("passthrough:///"+target.name,
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond}, MinConnectTimeout: testTimeout}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallRecvMsgSize(transport.MaxMessageSize), grpc.WaitForReady(source == nil)))
	require.NoError(c.t, err)
	if source == nil {
		c.t.Cleanup(func() { require.NoError(c.t, connection.Close()) })
	}
	return connection
}

type testLink struct {
	net.Conn
	source, target *testNode
}

// DialStore implements multiraft.Dialer.
func (n *testNode) DialStore(storeID uint64, lane transport.Lane) (grpc.ClientConnInterface, error) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	for _, peer := range n.cluster.nodes {
		if key := fmt.Sprint(peer.name, lane); peer.id == storeID {
			if n.peerConnections[key] == nil {
				n.peerConnections[key] = n.cluster.connect(n, peer)
			}
			return n.peerConnections[key], nil
		}
	}
	return nil, fmt.Errorf("unknown store_id=%d", storeID)
}

func (n *testNode) setIsolated(isIsolated bool) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	n.isIsolated = isIsolated
	n.cluster.pinnedLeader.CompareAndSwap(n, nil)
	for _, link := range n.cluster.links {
		if isIsolated && (link.source == n || link.target == n) {
			_ = link.Close()
		}
	}
}

func (n *testNode) buildOptions() Options {
	cache := topology.NewCache()
	require.NoError(n.cluster.t, cache.Update(&nodepb.Topology{Version: 1, ClusterId: testClusterID, ShardCount: 1, Nodes: []*nodepb.Node{
		{Name: "store-0", Zone: "a", StoreId: 1, NodeAddress: "store-0:1"}, {Name: "gateway-0", Zone: "a", Gateway: true},
	}}))
	options := Options{
		DataDirectory: "/data/" + n.name,
		ClusterID:     testClusterID,
		Topology:      cache,
		IdentifyCaller: func(ctx context.Context) (pki.Identity, error) {
			return pki.Identity{Role: pki.RoleVaultNode, Copy: strings.Join(metadata.ValueFromIncomingContext(ctx, copyHeader), "")}, nil
		},
		OpenMetadataStateMachine: func(*multiraft.Replica) (multiraft.StateMachine, error) { return nil, errors.ErrUnsupported },
		Raft: multiraft.Options{
			Dialer:           n,
			AuthorizeStore:   func(context.Context, uint64) error { return nil },
			RuntimeDirectory: "/run/" + n.name,
			BootID:           "boot",
			CanLead: func() bool {
				pinned := n.cluster.pinnedLeader.Load()
				return pinned == nil || pinned == n
			},
			IsStarved:       func() bool { return n.cluster.pinnedLeader.Load() != nil && !n.cluster.isTransferring.Load() },
			ElectionTimeout: time.Second,
			SegmentSize:     1 << 20,
		},
		CacheBytes:    8 << 20,
		MemTableBytes: 1 << 20,
		FS:            errorfs.Wrap(n.fs, errorfs.InjectorFunc(n.waitForLogDisk)),
		Clock:         &n.clock,
		Logger:        slog.New(slog.NewTextHandler(n.cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", n.name),
		Metrics:       n.metrics,
	}
	if n.cluster.configure != nil {
		n.cluster.configure(&options)
	}
	if n.cluster.hasColdStarts.Store(options.GetPeerReport != nil); options.GetPeerReport == nil {
		options.GetPeerReport = reportEveryWaitEnded
	}
	return options
}

func reportEveryWaitEnded(uint64) (*nodepb.ProbeResponse, time.Duration) {
	compared := &nodepb.ComparedShards{Incarnation: math.MaxUint64}
	for shard := range uint32(token.MaxShardCount) {
		compared.Shards = append(compared.Shards, shard)
	}
	return &nodepb.ProbeResponse{ComparedShards: compared}, math.MaxInt64
}

// skipColdStartWaits keeps a test's first write from racing with the end of the wait.
func (n *testNode) skipColdStartWaits() {
	for _, r := range n.store.listReplicas() {
		if !n.cluster.hasColdStarts.Load() {
			r.coldStartWait.Store(nil)
		}
	}
}

func (n *testNode) waitForLogDisk(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, raftDirectoryName) {
		n.logSyncs.RLock()
		defer n.logSyncs.RUnlock()
	}
	return nil
}

// blockLogSyncs stalls the Raft log until resume is called or the test ends.
func (n *testNode) blockLogSyncs() (resume func()) {
	n.logSyncs.Lock()
	resume = sync.OnceFunc(n.logSyncs.Unlock)
	n.cluster.t.Cleanup(resume)
	return resume
}

func (n *testNode) start() {
	t := n.cluster.t
	n.metrics = prometheus.NewPedanticRegistry()
	store, err := Open(n.buildOptions())
	require.NoError(t, err)
	server := grpc.NewServer(grpc.ForceServerCodecV2(codec.Codec{}), grpc.MaxRecvMsgSize(transport.MaxMessageSize))
	store.RegisterServices(server)
	listener := bufconn.Listen(1 << 20)
	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error, 1)
	go func() { results <- store.Run(ctx) }()
	go func() { _ = server.Serve(listener) }()
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	n.store, n.id, n.listener = store, store.ID(), listener
	n.skipColdStartWaits()
	n.stopRun = func() {
		cancel()
		runErr := <-results
		server.Stop()
		require.NoError(t, errors.Join(runErr, store.Close()))
	}
}

func (n *testNode) stop() {
	if n.store == nil {
		return
	}
	n.cluster.pinnedLeader.CompareAndSwap(n, nil)
	n.stopRun()
	n.cluster.mutex.Lock()
	connections := n.peerConnections
	n.store, n.listener, n.peerConnections = nil, nil, map[string]*grpc.ClientConn{}
	n.cluster.mutex.Unlock()
	for _, connection := range connections {
		require.NoError(n.cluster.t, connection.Close())
	}
}

// cutPower stops every node and keeps only what it had synced.
func (c *testCluster) cutPower() {
	for _, node := range c.nodes {
		node.setIsolated(true)
	}
	for _, node := range c.nodes {
		node.cutPower()
	}
	for _, node := range c.nodes {
		node.setIsolated(false)
	}
}

// cutPower requires that the node is isolated.
func (n *testNode) cutPower() {
	disk := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.stop()
	require.NoError(n.cluster.t, disk.RemoveAll("/run"))
	n.fs = disk
}

// getStatus returns the status of shard 0, which is zero if the node has no replica.
func (n *testNode) getStatus() ShardStatus {
	if shards := n.store.Status().Shards; len(shards) > 0 {
		return shards[0]
	}
	return ShardStatus{}
}

func (n *testNode) getRaft() *multiraft.Replica { return n.store.Host().Replica(GetGroup(0)) }

// waitForLeader returns the running and connected node that leads the shard in the latest term.
// After a transfer, the previous leader can still run while its successor applies the log.
func (c *testCluster) waitForLeader(shard uint32) (found *testNode) {
	waitUntil(c.t, "a store leads", func() bool {
		var latestTerm uint64
		for _, node := range c.nodes {
			if node.store == nil || node.isIsolated {
				continue
			}
			if replica := node.store.Host().Replica(GetGroup(shard)); replica != nil && replica.Status().Term > latestTerm {
				found, latestTerm = nil, replica.Status().Term
			}
			if running, err := node.store.findLeader(shard); err == nil && running.term == latestTerm {
				found = node
			}
		}
		if pinned := c.pinnedLeader.Load(); pinned != nil && !pinned.getRaft().Status().IsLeader {
			c.pinnedLeader.Store(nil)
		}
		return found != nil
	})
	if c.shardCount == 1 {
		c.pinnedLeader.Store(found)
	}
	return found
}

func (c *testCluster) listOtherNodes(excluded *testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == excluded })
}

func (c *testCluster) transferLeadership(source, target *testNode) {
	c.isTransferring.Store(true)
	defer c.isTransferring.Store(false)
	c.pinnedLeader.Store(target)
	waitUntil(c.t, "the leadership has moved", func() bool {
		_ = source.getRaft().TransferLeadership(target.id)
		return target.getRaft().Status().IsLeader
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// receiveChunks reads a stream of rows to its end.
func receiveChunks(t testing.TB, stream grpc.ServerStreamingClient[nodepb.SnapshotChunk]) (chunks []*nodepb.SnapshotChunk) {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
}
