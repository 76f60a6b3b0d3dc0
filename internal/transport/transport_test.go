package transport_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

var (
	serverIdentity = pki.Identity{Role: pki.RoleNode, Name: "a1"}
	callerIdentity = pki.Identity{Role: pki.RoleNode, Name: "b1"}
)

// lossyListener's connections silently discard all traffic while isCut is set.
type lossyListener struct {
	net.Listener
	isCut atomic.Bool
}

type lossyConnection struct {
	net.Conn
	isCut *atomic.Bool
}

func (l *lossyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &lossyConnection{connection, &l.isCut}, err
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			return count, err
		}
	}
}

func (c *lossyConnection) Write(buffer []byte) (int, error) {
	if c.isCut.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

func (c *lossyConnection) Close() error {
	if c.isCut.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

// startServer serves methods that fail with UNIMPLEMENTED once a call has been authorized.
func startServer(t *testing.T, credentials *pki.Credentials) *lossyListener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewNodeServer(credentials)
	nodepb.RegisterShardServiceServer(server, nodepb.UnimplementedShardServiceServer{})
	nodepb.RegisterFeedServiceServer(server, nodepb.UnimplementedFeedServiceServer{})
	tessalyv1.RegisterCheckServiceServer(server, tessalyv1.UnimplementedCheckServiceServer{})
	lossy := &lossyListener{Listener: listener}
	go func() { _ = server.Serve(lossy) }()
	t.Cleanup(server.Stop)
	return lossy
}

func dialServer(t testing.TB, credentials *pki.Credentials, listener net.Listener) *transport.Connection {
	t.Helper()
	connection, err := transport.DialAddress(credentials, serverIdentity.Name, listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func checkHealth(ctx context.Context, connection grpc.ClientConnInterface, options ...grpc.CallOption) error {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, options...)
	return err
}

// openIdleStream returns a function that waits for the end of a stream on which nothing is sent.
func openIdleStream(t *testing.T, connection grpc.ClientConnInterface, timeout time.Duration) (waitForEnd func() codes.Code) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	stream, err := grpc_health_v1.NewHealthClient(connection).Watch(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	return func() codes.Code {
		_, err := stream.Recv()
		return status.Code(err)
	}
}

func TestServicesAuthorizeByRole(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	listener := startServer(t, cluster.IssueCredentials(t, serverIdentity))
	const allowed, denied = codes.Unimplemented, codes.PermissionDenied
	for _, test := range []struct {
		caller   pki.Identity
		expected []codes.Code // Shard unary, shard stream, feed unary, feed stream, a public service.
	}{
		{callerIdentity, []codes.Code{allowed, allowed, denied, denied, denied}},
		{pki.Identity{Role: pki.RoleVaultNode, Name: "v1", Copy: "a"}, []codes.Code{denied, denied, allowed, allowed, denied}},
	} {
		connection := dialServer(t, cluster.IssueCredentials(t, test.caller), listener)
		require.NoError(t, checkHealth(t.Context(), connection, grpc.WaitForReady(true)))
		shard, feed := nodepb.NewShardServiceClient(connection), nodepb.NewFeedServiceClient(connection)
		var results []codes.Code
		record := func(_ any, err error) { results = append(results, status.Code(err)) }
		receiveFirst := func(stream grpc.ServerStreamingClient[nodepb.SnapshotChunk], err error) (any, error) {
			require.NoError(t, err)
			return stream.Recv()
		}
		record(shard.Write(t.Context(), &nodepb.WriteRequest{}))
		record(receiveFirst(shard.ReadValiditySnapshot(t.Context(), &nodepb.SnapshotRequest{})))
		record(feed.DescribeFeed(t.Context(), &nodepb.DescribeFeedRequest{}))
		record(receiveFirst(feed.ReadImage(t.Context(), &nodepb.SnapshotRequest{})))
		record(tessalyv1.NewCheckServiceClient(connection).Check(t.Context(), &tessalyv1.CheckRequest{}))
		require.Equal(t, test.expected, results, "caller=%s", test.caller)
	}
}

func TestCallWithoutWireVersionIsRejected(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	listener := startServer(t, cluster.IssueCredentials(t, serverIdentity))
	caller := cluster.IssueCredentials(t, callerIdentity)
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(caller.TransportCredentials(caller.ClientConfig(pki.RoleNode, ""))))
	require.NoError(t, err)
	defer connection.Close()
	require.ErrorContains(t, checkHealth(t.Context(), connection), `wire_version="", expected "1"`)
}

func TestSilentPartitionEndsStreamsAndHeals(t *testing.T) {
	t.Parallel()
	cluster := pkitest.NewCluster(t)
	listener := startServer(t, cluster.IssueCredentials(t, serverIdentity))
	connection := dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener)
	waitForEnd := openIdleStream(t, connection, testTimeout)

	listener.isCut.Store(true)
	cutTime := time.Now()
	require.Equal(t, codes.Unavailable, waitForEnd())
	t.Logf("detected after %s", time.Since(cutTime))

	listener.isCut.Store(false)
	require.Eventually(t, func() bool { return checkHealth(t.Context(), connection) == nil }, testTimeout, pollInterval)
}

func TestSilentPartitionEndsUnaryCallsAndHeals(t *testing.T) {
	t.Parallel()
	cluster := pkitest.NewCluster(t)
	listener := startServer(t, cluster.IssueCredentials(t, serverIdentity))
	connection := dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, checkHealth(ctx, connection, grpc.WaitForReady(true)))

	listener.isCut.Store(true)
	require.Equal(t, codes.Unavailable, status.Code(checkHealth(ctx, connection)))

	listener.isCut.Store(false)
	require.Eventually(t, func() bool { return checkHealth(t.Context(), connection) == nil }, testTimeout, pollInterval)
}

func TestIdleStreamStaysOpen(t *testing.T) {
	t.Parallel()
	cluster := pkitest.NewCluster(t)
	listener := startServer(t, cluster.IssueCredentials(t, serverIdentity))
	connection := dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener)
	// At the deadline, the client's timer or the server's cancellation ends the stream.
	require.Contains(t, []codes.Code{codes.DeadlineExceeded, codes.Canceled}, openIdleStream(t, connection, 5*time.Second)())
}

func TestDenyListEndsOpenStreams(t *testing.T) {
	t.Parallel()
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, serverIdentity)
	files.DenyListFile = filepath.Join(t.TempDir(), "deny-list.txt")
	require.NoError(t, os.WriteFile(files.DenyListFile, nil, 0o600))
	server, err := pki.Load(files)
	require.NoError(t, err)
	go server.Watch(t.Context(), slog.New(slog.DiscardHandler))

	caller := cluster.IssueCredentials(t, callerIdentity)
	connection := dialServer(t, caller, startServer(t, server))
	waitForEnd := openIdleStream(t, connection, testTimeout)
	certificate, err := caller.ClientConfig(pki.RoleNode, "").GetClientCertificate(nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.DenyListFile, []byte(pki.FormatSerial(certificate.Leaf)), 0o600))

	require.Equal(t, codes.Unavailable, waitForEnd())
	require.Error(t, checkHealth(t.Context(), connection))
}

func TestPool(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	address := startServer(t, cluster.IssueCredentials(t, serverIdentity)).Addr().String()
	otherAddress := startServer(t, cluster.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "c1"})).Addr().String()
	cache := topology.NewCache()
	pool := transport.NewPool(cluster.IssueCredentials(t, callerIdentity), cache, map[string]string{"c1": otherAddress})
	setNodes := func(nodes ...*nodepb.Node) {
		require.NoError(t, cache.Update(&nodepb.Topology{Version: cache.Get().GetVersion() + 1, Nodes: nodes}))
	}
	dialStore := func(storeID uint64, lane transport.Lane) grpc.ClientConnInterface {
		connection, err := pool.DialStore(storeID, lane)
		require.NoError(t, err)
		return connection
	}
	_, err := pool.DialStore(1, transport.LaneControl)
	require.ErrorContains(t, err, "store_id=0000000000000001")

	// Each node is advertised at the other's address, but a configured address wins.
	setNodes(&nodepb.Node{Name: "a1", StoreId: 1, NodeAddress: otherAddress}, &nodepb.Node{Name: "c1", StoreId: 3, NodeAddress: address})
	require.NoError(t, checkHealth(t.Context(), dialStore(3, transport.LaneControl)))
	control := dialStore(1, transport.LaneControl)
	require.ErrorContains(t, checkHealth(t.Context(), control), `expected \"a1\"`)

	setNodes(&nodepb.Node{Name: "a1", StoreId: 1, NodeAddress: address})
	var controlPeer, bulkPeer peer.Peer
	require.NoError(t, checkHealth(t.Context(), control, grpc.WaitForReady(true), grpc.Peer(&controlPeer)))
	require.NoError(t, checkHealth(t.Context(), dialStore(1, transport.LaneBulk), grpc.Peer(&bulkPeer)))
	require.NotEqual(t, controlPeer.LocalAddr, bulkPeer.LocalAddr)
	require.Same(t, control, dialStore(1, transport.LaneControl))

	setNodes()
	pool.CloseRemovedNodes()
	require.Eventually(t, func() bool { return status.Code(checkHealth(t.Context(), control)) == codes.Canceled }, testTimeout, pollInterval)
	require.NoError(t, pool.Close())
	_, err = pool.DialNode("c1", transport.LaneControl)
	require.ErrorContains(t, err, "closed")
}
