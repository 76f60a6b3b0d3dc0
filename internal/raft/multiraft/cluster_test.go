package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/codec"
)

const (
	testTimeout  = 60 * time.Second
	pollInterval = 2 * time.Millisecond
	testGroup    = 7
	// identityKey is the metadata that stands for a store's certificate.
	identityKey = "test-store-id"
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// testCluster runs hosts over gRPC on in-memory connections and crashable in-memory disks.
type testCluster struct {
	t         testing.TB
	stores    map[uint64]*testStore
	configure func(*Options)
}

type testStore struct {
	cluster *testCluster
	id      uint64
	// disk holds the log, and durable stands for the state machines' synced data.
	disk             *vfs.MemFS
	durable          *durableStates
	runtimeDirectory *vfs.MemFS
	bootCount        int

	listener        atomic.Pointer[bufconn.Listener]
	isIsolated      atomic.Bool
	unreachableID   atomic.Uint64
	cannotLead      atomic.Bool
	isLagging       atomic.Bool
	hasApplyBacklog atomic.Bool
	// callDelay precedes each unary call to the store, and delayedCallCount counts those that it has delayed.
	callDelay, delayedCallCount atomic.Int64
	// isStarved stops the store's election timeouts. tickCount counts all ticks.
	isStarved atomic.Bool
	tickCount atomic.Int64
	// receivedEntryCount counts the entries that other stores have sent to this one.
	receivedEntryCount atomic.Int64
	// The peers have sent a batch that precedes an offer, and a deferrable confirmation request.
	hasOfferNotice, hasDeferrableRequest atomic.Bool

	host        *Host
	server      *grpc.Server
	runResult   chan error
	connections sync.Map
	machines    sync.Map
}

func newTestCluster(t testing.TB, storeCount int, configure func(*Options)) *testCluster {
	c := &testCluster{t: t, stores: map[uint64]*testStore{}, configure: configure}
	for id := uint64(1); id <= uint64(storeCount); id++ {
		c.stores[id] = &testStore{cluster: c, id: id, disk: vfs.NewCrashableMem(), durable: newDurableStates(), runtimeDirectory: vfs.NewMem()}
	}
	t.Cleanup(func() {
		for _, s := range c.stores {
			s.stop()
		}
	})
	for _, s := range c.stores {
		s.start()
	}
	return c
}

// startGroup returns a cluster whose first three stores are the voters of testGroup.
func startGroup(t testing.TB, storeCount int, configure func(*Options)) *testCluster {
	c := newTestCluster(t, storeCount, configure)
	c.bootstrap(testGroup, 1, 2, 3)
	return c
}

func (c *testCluster) bootstrap(group uint32, voters ...uint64) {
	for _, id := range voters {
		require.NoError(c.t, c.stores[id].host.Bootstrap(group, voters))
	}
	// Two voters can elect a leader while the third still needs replies from both. That leader's first entry then
	// becomes its required position. Until it has the entry, it counts as the one failure that the group tolerates.
	for _, id := range voters {
		replica := c.stores[id].host.Replica(group)
		waitUntil(c.t, "the voter is verified and has reached its required position", func() bool { return replica.Status().HasVerifiedLog() })
	}
}

// mountedFS places the runtime directory on another file system than the data.
type mountedFS struct {
	vfs.FS
	runtime vfs.FS
}

func (m mountedFS) selectFS(path string) vfs.FS {
	if path == "run" || m.PathDir(path) == "run" {
		return m.runtime
	}
	return m.FS
}

func (m mountedFS) MkdirAll(path string, mode os.FileMode) error {
	return m.selectFS(path).MkdirAll(path, mode)
}

func (m mountedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.selectFS(path).OpenReadWrite(path, category, options...)
}

func (s *testStore) buildOptions() Options {
	var probe runQueueProbe
	options := Options{
		StoreID: s.id, Directory: "log", RuntimeDirectory: "run", BootID: strconv.Itoa(s.bootCount),
		FS: mountedFS{FS: s.disk, runtime: s.runtimeDirectory}, SegmentSize: 64 << 10,
		Dialer: s, ElectionTimeout: 100 * time.Millisecond, PeerTimeout: testTimeout / 3, Logger: slog.New(slog.DiscardHandler),
		CanLead: func() bool { return !s.cannotLead.Load() }, IsLagging: s.isLagging.Load,
		HasApplyBacklog: s.hasApplyBacklog.Load,
		IsStarved: func() bool {
			s.tickCount.Add(1)
			return s.isStarved.Load() || probe.isStarved()
		},
		AuthorizeStore: func(ctx context.Context, storeID uint64) error {
			if identity := metadata.ValueFromIncomingContext(ctx, identityKey); !slices.Equal(identity, []string{formatStoreID(storeID)}) {
				return fmt.Errorf("the caller is %s", identity)
			}
			return nil
		},
		OpenStateMachine: func(replica *Replica) (StateMachine, error) {
			machine := openTestMachine(s.durable, replica.Group())
			s.machines.Store(replica.Group(), machine)
			return machine, nil
		},
	}
	if s.cluster.configure != nil {
		s.cluster.configure(&options)
	}
	return options
}

func (s *testStore) start() {
	host, err := Open(s.buildOptions())
	require.NoError(s.cluster.t, err)
	server, listener := grpc.NewServer(grpc.ForceServerCodecV2(codec.Codec{}), grpc.MaxRecvMsgSize(MaxMessageSize)), bufconn.Listen(1<<20)
	host.RegisterServices(server)
	runResult := make(chan error, 1)
	s.host, s.server, s.runResult = host, server, runResult
	s.listener.Store(listener)
	go func() { _ = server.Serve(listener) }()
	go func() { runResult <- host.Run(context.Background()) }()
}

// stop kills the process: the state machines lose what they have not synced.
func (s *testStore) stop() {
	if s.host == nil {
		return
	}
	s.server.Stop()
	require.NoError(s.cluster.t, s.host.Close())
	require.NoError(s.cluster.t, <-s.runResult)
	s.connections.Range(func(key, connection any) bool {
		s.connections.Delete(key)
		return connection.(*grpc.ClientConn).Close() == nil
	})
	s.host = nil
}

type diskImage struct {
	disk    *vfs.MemFS
	durable *durableStates
}

// copyDisk returns what a power loss would leave. The two parts are not copied at one instant, so
// the log must not be truncated meanwhile.
func (s *testStore) copyDisk() diskImage {
	return diskImage{disk: s.disk.CrashClone(vfs.CrashCloneCfg{}), durable: s.durable.clone()}
}

func (s *testStore) restoreDisk(image diskImage) {
	s.stop()
	s.disk, s.durable = image.disk, image.durable
}

// losePower cuts the network first, so that nothing written after the copy is acknowledged.
func (s *testStore) losePower() {
	s.isIsolated.Store(true)
	s.restoreDisk(s.copyDisk())
	s.isIsolated.Store(false)
	s.bootCount++
}

func (s *testStore) getReplica() *Replica { return s.host.Replica(testGroup) }

func (s *testStore) getMachine(group uint32) *testMachine {
	machine, _ := s.machines.Load(group)
	result, _ := machine.(*testMachine)
	return result
}

func (s *testStore) DialStore(storeID uint64, lane transport.Lane) (grpc.ClientConnInterface, error) {
	target := s.cluster.stores[storeID]
	if target == nil {
		return nil, fmt.Errorf("store_id=%d is unknown", storeID)
	}
	key := [2]uint64{storeID, uint64(lane)}
	connection, found := s.connections.Load(key)
	if !found {
		created, err := dialTestStore(target)
		if err != nil {
			return nil, err
		}
		if connection, found = s.connections.LoadOrStore(key, created); found {
			_ = created.Close()
		}
	}
	return testConnection{ClientConn: connection.(*grpc.ClientConn), from: s, to: target}, nil
}

func dialTestStore(target *testStore) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///store",
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{})),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1, MaxDelay: 10 * time.Millisecond}, MinConnectTimeout: testTimeout,
		}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if listener := target.listener.Load(); listener != nil {
				return listener.DialContext(ctx)
			}
			return nil, net.ErrClosed
		}))
}

// testConnection adds the caller's identity, and fails while either store is isolated or has no link to the other.
type testConnection struct {
	*grpc.ClientConn
	from, to *testStore
}

func (c testConnection) checkConnected() error {
	if c.from.isIsolated.Load() || c.to.isIsolated.Load() || c.from.unreachableID.Load() == c.to.id || c.to.unreachableID.Load() == c.from.id {
		return status.Error(codes.Unavailable, "isolated")
	}
	return nil
}

func (c testConnection) addIdentity(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, identityKey, formatStoreID(c.from.id))
}

func (c testConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if err := c.checkConnected(); err != nil {
		return err
	}
	if delay := time.Duration(c.to.callDelay.Load()); delay > 0 {
		wakeup.Sleep(ctx, delay)
		c.to.delayedCallCount.Add(1)
	}
	return c.ClientConn.Invoke(c.addIdentity(ctx), method, request, response, options...)
}

func (c testConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := c.ClientConn.NewStream(c.addIdentity(ctx), description, method, options...)
	return testStream{ClientStream: stream, connection: c}, err
}

type testStream struct {
	grpc.ClientStream
	connection testConnection
}

func (s testStream) SendMsg(message any) error {
	if err := s.connection.checkConnected(); err != nil {
		return err
	}
	batch, _ := message.(*nodepb.RaftBatch)
	for _, sent := range batch.GetMessages() {
		s.connection.to.receivedEntryCount.Add(int64(len(sent.Entries)))
	}
	if batch.GetPrecedesOffer() {
		s.connection.to.hasOfferNotice.Store(true)
	}
	if slices.ContainsFunc(batch.GetConfirmationRequests(), (*nodepb.ConfirmationRequest).GetIsDeferrable) {
		s.connection.to.hasDeferrableRequest.Store(true)
	}
	return s.ClientStream.SendMsg(message)
}

// findLeader returns the running, connected store that leads the highest term, or nil.
func (c *testCluster) findLeader(group uint32) (leader *testStore, term uint64) {
	for _, s := range c.stores {
		if s.host == nil || s.isIsolated.Load() || s.host.Replica(group) == nil {
			continue
		}
		if current := s.host.Replica(group).Status(); current.IsLeader && current.Term > term {
			leader, term = s, current.Term
		}
	}
	return leader, term
}

func (c *testCluster) waitForLeader(group uint32) (leader *testStore, term uint64) {
	c.t.Helper()
	waitUntil(c.t, "the group has a leader", func() bool {
		leader, term = c.findLeader(group)
		return leader != nil
	})
	return leader, term
}

// pinLeader stops every election timeout, so that the leader keeps its term however slow the machine is.
func (c *testCluster) pinLeader() (leader *testStore, term uint64) {
	c.t.Helper()
	waitUntil(c.t, "a leader has committed with the timeouts stopped", func() bool {
		c.setStarved(false)
		leader, term = c.waitForLeader(testGroup)
		c.setStarved(true)
		value := fmt.Sprint("pinned-", time.Now().UnixNano())
		if !leader.tryCommit(testGroup, term, value) {
			return false
		}
		// A store that was already a candidate would still end the term.
		for _, s := range c.stores {
			waitUntil(c.t, "the store follows or the term ends", func() bool {
				return s.getMachine(testGroup).hasValue(value) || !leader.getReplica().isLeading(term)
			})
		}
		return leader.getReplica().isLeading(term)
	})
	return leader, term
}

func (c *testCluster) setStarved(isStarved bool) {
	for _, s := range c.stores {
		s.isStarved.Store(isStarved)
	}
}

func (c *testCluster) moveLeader(group uint32, storeID uint64) (term uint64) {
	c.t.Helper()
	waitUntil(c.t, "the leader has moved", func() bool {
		var leader *testStore
		leader, term = c.waitForLeader(group)
		_ = leader.host.Replica(group).TransferLeadership(storeID) // It is retried.
		return leader.id == storeID
	})
	return term
}

// tryCommit proposes once, and reports whether the leader applied value before its term ended.
func (s *testStore) tryCommit(group uint32, term uint64, value string) bool {
	replica, machine := s.host.Replica(group), s.getMachine(group)
	if _, err := replica.Propose(term, []byte(value)); err != nil {
		return false
	}
	waitUntil(s.cluster.t, "the proposal is applied or its term ends", func() bool { return machine.hasValue(value) || !replica.isLeading(term) })
	return machine.hasValue(value)
}

// commit retries until value is applied on a leader; it may be applied more than once.
func (c *testCluster) commit(group uint32, value string) {
	c.t.Helper()
	waitUntil(c.t, "the value is committed", func() bool {
		leader, term := c.waitForLeader(group)
		return leader.tryCommit(group, term, value)
	})
}

// waitForConvergence commits a last value, and requires equal histories on the given stores.
func (c *testCluster) waitForConvergence(group uint32, storeIDs ...uint64) []string {
	c.t.Helper()
	marker := fmt.Sprint("marker-", time.Now().UnixNano())
	c.commit(group, marker)
	var expected []string
	for _, id := range storeIDs {
		s := c.stores[id]
		waitUntil(c.t, fmt.Sprintf("store %d has applied the last value", id), func() bool {
			return s.getMachine(group) != nil && s.getMachine(group).hasValue(marker)
		})
		values := s.getMachine(group).listValues()
		values = values[:slices.Index(values, marker)]
		if expected == nil {
			expected = values
		}
		require.True(c.t, slices.Equal(expected, values), "store %d has a different history", id)
	}
	return expected
}

func (c *testCluster) changeConfiguration(voters, learners []uint64) {
	c.t.Helper()
	waitUntil(c.t, "the configuration has changed", func() bool {
		leader, _ := c.waitForLeader(testGroup)
		return leader.getReplica().ChangeConfiguration(c.t.Context(), voters, learners) == nil
	})
}
