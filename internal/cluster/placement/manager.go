package placement

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

// stepInterval is the mean interval of each of the manager's periodic tasks.
const stepInterval = 500 * time.Millisecond

// Options configures a Manager.
type Options struct {
	// Self describes this node.
	Self *nodepb.Node
	// ConfiguredMembers are the sorted names of this node and its configured peers.
	ConfiguredMembers []string
	// Seeds is config.Node.Seeds.
	Seeds []string
	// ReplaceStoreAfter is how long a store must be unreachable before its replicas move. Zero never
	// moves them.
	ReplaceStoreAfter time.Duration

	// Host, CanLead, IsLowOnSpace, IsOutOfSpace and the Describe functions are nil if the node is not a store.
	Host *multiraft.Host
	// CanLead is the hook of the same name in multiraft.Options.
	CanLead func() bool
	// IsLowOnSpace reports whether the store's disk is using its reserve, and IsOutOfSpace whether it has used half.
	IsLowOnSpace, IsOutOfSpace func() bool
	// DescribeShards returns the state of the store's shard replicas by group.
	DescribeShards func() map[uint32]ShardState
	// DescribeBacklogs returns ProbeResponse.Backlogs.
	DescribeBacklogs func() map[uint32]*nodepb.ArchiveBacklog
	// DescribeComparedShards returns ProbeResponse.ComparedShards.
	DescribeComparedShards func(includesPositions bool) *nodepb.ComparedShards
	// ReportBacklog returns ProbeResponse.BacklogReport.
	ReportBacklog func() *nodepb.BacklogReport
	// ReportDisk returns ProbeResponse.Disk.
	ReportDisk func() *nodepb.DiskReport
	// CheckReplicaRedundant returns nil if one of storeIDs has the whole committed history of this store's replica of a shard's group.
	CheckReplicaRedundant func(ctx context.Context, group uint32, storeIDs []uint64) error
	// DescribeSpace returns ProbeResponse.Space.
	DescribeSpace func() *nodepb.StoreSpace

	Credentials *pki.Credentials
	Topology    *topology.Cache
	Pool        *transport.Pool
	Monitor     *peers.Monitor
	Clock       *clock.Clock
	Logger      *slog.Logger
}

// ShardState is what a store knows about a replica and the Raft host does not.
type ShardState struct {
	// AppliedIndex is the last Raft index that has reached the state database.
	AppliedIndex uint64
	// HasUnarchivedLog delays the removal of a replica that has moved until the vault has its entries.
	HasUnarchivedLog bool
	// IsTransferCheap means that the store leads the shard, and that a successor would wait for no lease.
	IsTransferCheap bool
}

// Manager performs one node's part of membership and placement.
type Manager struct {
	options Options

	balancingSuspended atomic.Bool
	// Only the balancing task uses transferBackoff and lagDetector. It publishes the latter's result in lagging.
	transferBackoff transferBackoff
	lagDetector     lagDetector
	lagging         atomic.Bool
	spaceShortage   atomic.Pointer[spaceShortage]
	// Only moveReplicas uses outages, and only announceTopology uses announcementCount.
	outages           outageTracker
	announcementCount int
	// gatewayContacts belongs to removeDeadGateways. It has the monotonic time of each restricted gateway's last answer.
	gatewayContacts map[string]time.Duration
	// proposalMutex lets one topology proposal be in flight at a time.
	proposalMutex sync.Mutex
}

// NewManager returns a manager that does nothing until Run.
func NewManager(options Options) *Manager {
	return &Manager{options: options, outages: outageTracker{}}
}

// RegisterServices adds MembershipService to the node listener's server.
func (m *Manager) RegisterServices(server grpc.ServiceRegistrar) {
	nodepb.RegisterMembershipServiceServer(server, &membershipService{manager: m})
}

// SuspendBalancing stops or resumes this store's voluntary leader transfers. It is a test hook.
func (m *Manager) SuspendBalancing(suspended bool) { m.balancingSuspended.Store(suspended) }

// CountLeaderTargets returns the number of other stores that the balancer may now hand a shard to.
func (m *Manager) CountLeaderTargets() (count int) {
	if m.options.Topology.Get() == nil {
		return 0
	}
	for storeID, store := range m.buildView().stores {
		if storeID != m.options.Self.StoreId && store.stable && store.acceptsLeaders {
			count++
		}
	}
	return count
}

// Run works until ctx ends. It returns an error only if a replica cannot be created.
func (m *Manager) Run(ctx context.Context) error {
	defer m.leaveCluster(context.WithoutCancel(ctx))
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()

	tasks.Go(func() { m.askSeeds(ctx) })
	if _, err := m.options.Topology.Wait(ctx); err != nil {
		return nil
	}
	tasks.Go(func() { m.repeatStep(ctx, "update own membership", m.updateOwnMembership) })
	if m.options.Host != nil {
		if err := m.createInitialReplicas(ctx); err != nil {
			return err
		}
		tasks.Go(func() { m.repeatStep(ctx, "balance leaders", m.balanceLeaders) })
		tasks.Go(func() { m.repeatStep(ctx, "track disk space", m.trackDiskSpace) })
		tasks.Go(func() { m.repeatStep(ctx, "reconfigure groups", m.reconfigureGroups) })
		tasks.Go(func() { m.repeatStep(ctx, "remove moved replicas", m.removeMovedReplicas) })
		tasks.Go(func() { m.repeatStep(ctx, "move replicas", m.moveReplicas) })
		tasks.Go(func() { m.repeatStep(ctx, "announce topology", m.announceTopology) })
		tasks.Go(func() { m.repeatStep(ctx, "remove dead gateways", m.removeDeadGateways) })
	}
	<-ctx.Done()
	return nil
}

// repeatStep calls step until ctx ends, and logs an error once for as long as it repeats. The jitter
// keeps two stores from acting on the same outdated reports in every round.
func (m *Manager) repeatStep(ctx context.Context, task string, step func(context.Context, *clusterView) error) {
	var loggedError string
	for wakeup.Sleep(ctx, stepInterval*3/4+rand.N(stepInterval/2)) {
		err := step(ctx, m.buildView())
		if err == nil {
			loggedError = ""
		} else if err.Error() != loggedError && ctx.Err() == nil {
			loggedError = err.Error()
			m.options.Logger.Warn("placement task failed and will be retried", "task", task, "error", err)
		}
	}
}

func (m *Manager) buildView() *clusterView {
	monitor := m.options.Monitor
	return newClusterView(m.options.Topology.Get(), monitor.Peers(), m.options.Clock.Monotonic(), monitor.GetProbeInterval())
}

// listLedReplicas returns the status of the replicas that lead their groups.
func (m *Manager) listLedReplicas() []multiraft.Status {
	if m.options.Host == nil {
		return nil
	}
	var statuses []multiraft.Status
	for _, replica := range m.options.Host.Replicas() {
		if !replica.IsLeader() {
			continue
		}
		if status := replica.Status(); status.IsLeader {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (m *Manager) listReplicas() []multiraft.Status {
	if m.options.Host == nil {
		return nil
	}
	var statuses []multiraft.Status
	for _, replica := range m.options.Host.Replicas() {
		statuses = append(statuses, replica.Status())
	}
	return statuses
}

// updateOwnMembership reports new addresses, roles or a new data directory of a member, and adds a restricted gateway.
func (m *Manager) updateOwnMembership(ctx context.Context, view *clusterView) error {
	m.options.Pool.CloseRemovedNodes()
	member := findNode(view.topology, m.options.Self.Name)
	if member == nil && m.options.Self.Restricted {
		_, err := m.submitChange(ctx, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: m.options.Self}})
		return err
	} else if member == nil || isDescribedBy(member, m.options.Self) {
		return nil
	}
	if err := m.CheckNotReplaced(); err != nil {
		return err
	}
	_, err := m.submitChange(ctx, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: m.options.Self}})
	return err
}
