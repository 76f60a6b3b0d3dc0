package vault_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/ingest/feedtest"
	"github.com/tessaly/registry/internal/vault/setup"
)

const (
	testShardCount = 2
	waitTimeout    = time.Minute
)

// harness runs vault nodes in this process against mock stores in zones a and b.
type harness struct {
	testing.TB
	clock        *historytest.Clock
	random       *rand.Rand
	cluster      *feedtest.Cluster
	certificates *pkitest.Cluster
	configs      map[string]*setup.Config
	stops        map[string]func()
	operator     *pki.Credentials
	connections  map[string]*grpc.ClientConn
}

// newHarness starts the named nodes. The first letter of a name is its zone.
func newHarness(t testing.TB, names ...string) *harness {
	h := prepareHarness(t, testShardCount, names...)
	for _, name := range names {
		h.start(name)
	}
	return h
}

func prepareHarness(t testing.TB, shardCount uint32, names ...string) *harness {
	h := &harness{
		TB: t, clock: new(historytest.Clock), random: rand.New(rand.NewPCG(1, 1)), cluster: feedtest.NewCluster(shardCount),
		configs: map[string]*setup.Config{}, stops: map[string]func(){}, connections: map[string]*grpc.ClientConn{},
	}
	listeners := map[string]net.Listener{"a": listen(t), "b": listen(t)}
	for name, listener := range listeners {
		h.cluster.Addresses[name] = listener.Addr().String()
	}
	directory := h.initialize(names)
	for name, listener := range listeners {
		h.cluster.Serve(t, h.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: name}), listener)
	}
	var err error
	h.operator, err = pki.Load(pki.Files{CertificateFile: directory.OperatorCertificateFile(), KeyFile: directory.OperatorKeyFile(), VaultCAFile: directory.CAFile()})
	require.NoError(t, err)
	for _, name := range names {
		h.configs[name], err = setup.LoadConfig(directory.NodeConfigFile(name))
		require.NoError(t, err)
		h.connections[name] = h.dial(h.operator, name)
	}
	return h
}

func (h *harness) initialize(names []string) setup.Directory {
	live, err := pki.NewAuthority(historytest.ClusterID, pki.DomainLive)
	require.NoError(h, err)
	deployment := setup.Deployment{ClusterID: historytest.ClusterID, LiveCAFile: filepath.Join(h.TempDir(), "ca.crt")}
	require.NoError(h, live.WriteCertificate(deployment.LiveCAFile))
	members := make([]setup.Member, len(names))
	for index, name := range names {
		members[index] = setup.Member{Name: name, Zone: name[:1], Address: loopbacktest.ReserveAddress(h)}
		node := setup.DefaultConfig()
		node.Name, node.Nodes, node.Stores = name, members, map[string]string{"a": h.cluster.Addresses["a"]}
		node.Listen = setup.Listen{GRPCAddress: members[index].Address, HTTPAddress: loopbacktest.ReserveAddress(h)}
		node.FlushInterval.Duration, node.MinimumFreeSpace = 10*time.Millisecond, 0
		deployment.Nodes = append(deployment.Nodes, node)
	}
	directory := setup.Directory(h.TempDir())
	require.NoError(h, setup.Initialize(directory, deployment))
	require.Error(h, setup.Initialize(directory, deployment))
	authority, err := pki.LoadAuthority(directory.CAFile(), directory.CAKeyFile())
	require.NoError(h, err)
	h.certificates = &pkitest.Cluster{ID: historytest.ClusterID, Live: live, Vault: authority}
	return directory
}

func listen(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func (h *harness) dial(credentials *pki.Credentials, name string) *grpc.ClientConn {
	connection, err := vault.Dial(credentials, name, h.configs[name].Listen.GRPCAddress)
	require.NoError(h, err)
	h.Cleanup(func() { require.NoError(h, connection.Close()) })
	return connection
}

func (h *harness) start(name string) {
	ctx, cancel := context.WithCancel(context.Background())
	server, err := vault.Open(ctx, h.configs[name], h.clock, slog.New(slog.DiscardHandler))
	require.NoError(h, err)
	done := make(chan error, 1)
	go func() { done <- server.Run(ctx) }()
	h.stops[name] = sync.OnceFunc(func() {
		cancel()
		require.NoError(h, <-done)
	})
	h.Cleanup(h.stops[name])
}

func (h *harness) getClient(name string) vaultv1.VaultServiceClient {
	return vaultv1.NewVaultServiceClient(h.connections[name])
}

// write commits entries on every shard at the current time.
func (h *harness) write(entryCount int) {
	h.clock.Advance(time.Second)
	for shard := range uint32(testShardCount) {
		h.cluster.UseLog(shard, func(log *historytest.Log) {
			for range entryCount {
				log.Add(historytest.GenerateEntry(h.random, h.clock.Now().UnixNano()))
			}
		})
	}
}

// writeSegment commits entries and waits until the nodes have finalized them.
func (h *harness) writeSegment(entryCount int, names ...string) {
	h.write(entryCount)
	for _, name := range names {
		h.waitUntilArchived(name)
		h.stops[name]()
		h.start(name)
	}
}

func (h *harness) getCommitTime(shard uint32, sequence uint64) (commitTime int64) {
	h.cluster.UseLog(shard, func(log *historytest.Log) { commitTime = log.Positions[sequence].GetCommitTime() })
	return commitTime
}

func (h *harness) waitUntil(name string, check func(assert.TestingT, *vaultv1.GetStatusResponse)) *vaultv1.GetStatusResponse {
	h.Helper()
	var latest atomic.Pointer[vaultv1.GetStatusResponse]
	require.EventuallyWithT(h, func(collector *assert.CollectT) {
		status, err := h.getClient(name).GetStatus(h.Context(), &vaultv1.GetStatusRequest{})
		require.NoError(collector, err)
		latest.Store(status)
		check(collector, status)
	}, waitTimeout, 10*time.Millisecond)
	return latest.Load()
}

// waitUntilArchived waits until the node's copy has the head of every shard, and exactly the expected gaps.
func (h *harness) waitUntilArchived(name string, expectedGaps ...gap) *vaultv1.GetStatusResponse {
	h.Helper()
	return h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.NotNil(t, status.GetArchivedThrough())
		for _, shard := range status.GetShards() {
			h.cluster.UseLog(shard.GetShard(), func(log *historytest.Log) { assert.Equal(t, log.GetHead().GetHash(), shard.GetHash()) })
		}
		assert.Equal(t, expectedGaps, listGaps(status))
	})
}

func (h *harness) waitUntilAlarm(name string, expected vaultv1.AlarmType) *vaultv1.GetStatusResponse {
	h.Helper()
	return h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
		assert.True(t, slices.ContainsFunc(status.GetAlarms(), func(alarm *vaultv1.Alarm) bool { return alarm.GetType() == expected }), "alarms=%v", status.GetAlarms())
	})
}

type gap struct {
	shard       uint32
	reason      vaultv1.GapReason
	first, last uint64
	permanent   bool
}

func listGaps(status *vaultv1.GetStatusResponse) (gaps []gap) {
	for _, each := range status.GetGaps() {
		gaps = append(gaps, gap{each.GetShard(), each.GetReason(), each.GetFirstSequence(), each.GetLastSequence(), each.GetPermanent()})
	}
	return gaps
}
