// Package peers probes the other nodes, to learn the newest topology, which stores are reachable, what
// they lead, and the time by the majority's clocks.
package peers

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	probeTimeout      = time.Second
	saveRetryInterval = 5 * time.Second
)

// Dialer is implemented by transport.Pool.
type Dialer interface {
	DialNode(name string, lane transport.Lane) (grpc.ClientConnInterface, error)
}

// Options configures a Monitor. Every field but the directories, Credentials and NeedsPositions is required.
type Options struct {
	// Name and Zone are this node's.
	Name, Zone string
	// ConfiguredPeers are probed in addition to the stores of the topology, which may include this node.
	ConfiguredPeers []string
	Topology        *topology.Cache
	Dialer          Dialer
	Clock           *clock.Clock
	Logger          *slog.Logger
	// RuntimeDirectory and DataDirectory keep the agreed time across a restart.
	RuntimeDirectory, DataDirectory string
	// Credentials get the peers' deny lists.
	Credentials *pki.Credentials
	// NeedsPositions returns ProbeRequest.DescribePositions.
	NeedsPositions func() bool
}

// Peer is the outcome of the probes of one node.
type Peer struct {
	// Report is the last probe's response, or nil if that probe failed. It must not be modified.
	Report *nodepb.ProbeResponse
	// Since is when the probes began to succeed or to fail, on the monotonic clock.
	Since time.Duration
	// ProbedAt is when the last probe was sent, on the monotonic clock.
	ProbedAt time.Duration

	clockSample clockSample
	// checkedAt is when the last successful probe, or the first of the last two failed ones, was sent. One
	// failure is no evidence: the first call after a pause can fail on a connection that the peer has closed.
	checkedAt time.Duration
	// probedOrigin and checkedOrigin are the origins of this node's wall clock at ProbedAt and checkedAt.
	probedOrigin, checkedOrigin int64
}

// Monitor probes peers while it runs. It is safe for concurrent use.
type Monitor struct {
	options  Options
	majority *clock.Majority
	// estimatedOrigin is the origin by this node's own samples, or nil.
	estimatedOrigin atomic.Pointer[clock.Interval]
	schedule        atomic.Pointer[schedule]
	// agreement is nil until this node has seen or adopted one. It is replaced under mutex.
	agreement atomic.Pointer[agreement]
	// checkedThrough is the oldest checkedAt among the stores, or zero until each has one.
	checkedThrough atomic.Int64
	// stalledStores has the ID of each store whose last report had a stalled disk.
	stalledStores sync.Map

	mutex sync.Mutex
	peers map[string]Peer
	// minOrigin is the lowest origin that an earlier process's agreement allows, or zero.
	minOrigin int64
	// isDisputed is set while a clock that the majority outvotes may be the correct one.
	isDisputed bool
}

// NewMonitor returns a monitor that has probed no peer yet.
func NewMonitor(options Options) *Monitor {
	m := &Monitor{options: options, majority: clock.NewMajority(options.Clock), peers: map[string]Peer{}}
	m.schedule.Store(&schedule{})
	return m
}

// Peers returns a copy of the state of every peer that has been probed, by name.
func (m *Monitor) Peers() map[string]Peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.peers)
}

// GetPeer returns the zero value for a peer that has not been probed.
func (m *Monitor) GetPeer(name string) Peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers[name]
}

// HasStalledDisk reports whether the store's last report said so. It does not block.
func (m *Monitor) HasStalledDisk(storeID uint64) bool {
	_, isStalled := m.stalledStores.Load(storeID)
	return isStalled
}

// Run probes each peer on a goroutine of its own until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var probers sync.WaitGroup
	defer probers.Wait()
	m.loadAgreement()
	probers.Go(func() { m.saveAgreementRepeatedly(ctx) })
	probers.Go(func() { m.saveAdoptedTopologies(ctx) })
	cancels := map[string]context.CancelFunc{}
	for {
		current, replaced := m.options.Topology.Watch()
		names := m.listTargets(current)
		m.schedule.Store(planSchedule(current, m.options.Name, len(m.options.ConfiguredPeers)))
		for name := range names {
			if cancels[name] == nil {
				proberContext, cancel := context.WithCancel(ctx)
				cancels[name] = cancel
				probers.Go(func() { m.probeRepeatedly(proberContext, name) })
			}
		}
		for name, cancel := range cancels {
			if !names[name] {
				cancel()
				delete(cancels, name)
			}
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

// saveAdoptedTopologies does the probes' disk writes, so that a stalled disk delays none of them. It saves once more when ctx ends.
func (m *Monitor) saveAdoptedTopologies(ctx context.Context) {
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil
		_, replaced := m.options.Topology.Watch()
		var retry <-chan time.Time
		if err := m.options.Topology.Save(); err != nil {
			m.options.Logger.Warn("the topology was not saved", "error", err)
			retry = time.After(saveRetryInterval)
		}
		select {
		case <-replaced:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// GetProbeInterval returns the longest pause between two probes of one peer. It grows with the number of peers.
func (m *Monitor) GetProbeInterval() time.Duration { return m.schedule.Load().interval }

func (m *Monitor) listTargets(current *nodepb.Topology) map[string]bool {
	names := map[string]bool{}
	for _, name := range m.options.ConfiguredPeers {
		names[name] = true
	}
	for _, node := range current.GetNodes() {
		if node.StoreId != 0 {
			names[node.Name] = true
		}
	}
	return names
}

// probeRepeatedly probes at once, because a store cannot lead until it has probed every other. It shortens the first
// pause at random, so that the later probes of a large cluster do not arrive in bursts.
func (m *Monitor) probeRepeatedly(ctx context.Context, name string) {
	// previous is the topology that this node held at the last probe. A peer that can reach a store usually has it by the next one.
	var previous *nodepb.Topology
	for pause := rand.N(m.schedule.Load().getInterval(name)); ctx.Err() == nil; pause = m.schedule.Load().getInterval(name) {
		sent, sentOrigin := m.options.Clock.Monotonic(), m.options.Clock.ReadOrigin()
		report, err := m.Probe(ctx, name)
		// This follows the probe, because the peer may have been added again while this node was down.
		if _, isFinal := m.options.Topology.FindRemoval(name); isFinal && name != m.options.Name {
			report, err = nil, fmt.Errorf("node %q was removed from the cluster; delete it from [peers]", name)
		}
		// The provisional evidence of an unreachable store ends, since the vault reports it to the others too.
		_ = m.options.Topology.RecordContradictions(name, report.GetContradictions()) // The next probe repeats a failed write.
		if err == nil {
			// A gateway answers nothing before it knows the time, so this precedes recordProbe.
			m.recordDenyList(name, report.DenyList)
		} else if m.isSilentAlone(name) {
			m.recordDenyList(name, new(nodepb.DenyList))
		}
		if ctx.Err() == nil {
			m.recordProbe(name, sent, sentOrigin, report, err)
		}
		if err == nil && report.TopologyVersion < previous.GetVersion() {
			m.sendTopology(ctx, name, report)
		}
		previous = m.options.Topology.Get()
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	_ = m.options.Topology.RecordContradictions(name, nil) // It adds nothing to write.
	m.recordDenyList(name, new(nodepb.DenyList))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peers, name)
}

// Probe probes the named node once, and adopts its topology if that is newer.
func (m *Monitor) Probe(ctx context.Context, name string) (*nodepb.ProbeResponse, error) {
	if name != m.options.Name && m.options.Topology.IsRestricted(name) {
		return nil, fmt.Errorf("node %q has a gateway certificate, so its topology and clock do not count", name)
	}
	connection, err := m.options.Dialer.DialNode(name, transport.LaneControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &nodepb.ProbeRequest{TopologyVersion: m.options.Topology.Get().GetVersion(), Contradictions: m.options.Topology.ListFinalContradictions()}
	request.DescribePositions = m.options.NeedsPositions != nil && m.options.NeedsPositions()
	if m.options.Credentials != nil {
		request.DenyListHash = m.options.Credentials.GetPeerDenyListHash(name)
	}
	report, err := nodepb.NewMembershipServiceClient(connection).Probe(ctx, request)
	if err != nil {
		return nil, err
	}
	return report, m.options.Topology.Adopt(report.Topology)
}

// sendTopology updates a store that may know none of the current stores, and so cannot ask them. A gateway or a replaced
// store takes part only if the peer has missed a recovery, and may be serving an abandoned history.
// The store ID shows that the peer's data directory belongs to this cluster, and not to a later one with its name.
func (m *Monitor) sendTopology(ctx context.Context, name string, report *nodepb.ProbeResponse) {
	cache := m.options.Topology
	self, _ := cache.NodeByName(m.options.Name)
	peer, _ := cache.NodeByStoreID(report.Node.GetStoreId())
	isMember, isFormer := peer.GetName() == name, slices.Contains(cache.Get().GetFormerStoreIds(), report.Node.GetStoreId())
	hasMissedRecovery := report.TopologyVersion < cache.Get().GetMetadata().GetEpoch()
	if isDue := isMember && self.GetStoreId() != 0 || (isMember || isFormer) && hasMissedRecovery; !isDue {
		return
	}
	connection, err := m.options.Dialer.DialNode(name, transport.LaneControl)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &nodepb.ReplaceTopologyRequest{ExpectedVersion: report.TopologyVersion, Topology: cache.Get()}
	_, _ = nodepb.NewRecoveryPeerServiceClient(connection).ReplaceTopology(ctx, request) // The next probe repeats a failed call.
}

func (m *Monitor) recordProbe(name string, sent time.Duration, sentOrigin int64, report *nodepb.ProbeResponse, err error) {
	now := m.options.Clock.Monotonic()
	m.mutex.Lock()
	peer, known := m.peers[name]
	changed := !known || (peer.Report == nil) != (err != nil)
	if changed {
		peer.Since = now
	}
	peer.Report, peer.checkedAt, peer.ProbedAt = nil, peer.ProbedAt, sent
	peer.checkedOrigin, peer.probedOrigin = peer.probedOrigin, sentOrigin
	if err == nil {
		peer.Report, peer.checkedAt, peer.checkedOrigin = report, sent, sentOrigin
		peer.clockSample.observe(report, sent, now)
		if report.DiskStalled {
			m.stalledStores.Store(report.Node.GetStoreId(), true)
		} else {
			m.stalledStores.Delete(report.Node.GetStoreId())
		}
	} else if changed && m.isOutvoted(&peer.clockSample, now) {
		peer.clockSample = clockSample{}
	}
	m.peers[name] = peer
	m.updateMajority(now)
	m.updateComparedOrigin()
	m.updateCheckedThrough(now)
	m.mutex.Unlock()

	switch {
	case changed && err != nil:
		m.options.Logger.Warn("peer is unreachable", "peer", name, "error", err)
	case changed && known:
		m.options.Logger.Info("peer is reachable", "peer", name)
	}
}

// IsTopologyRecent reports whether this node has lately asked every store for a newer topology, successfully or
// not. It is false after a start or a long pause, during which a recovery may have replaced this node's replicas.
func (m *Monitor) IsTopologyRecent() bool {
	checkedThrough := time.Duration(m.checkedThrough.Load())
	return checkedThrough != 0 && m.options.Clock.Monotonic()-checkedThrough < m.GetMaxTopologyAge()
}

// GetMaxTopologyAge returns how long IsTopologyRecent stays true without a probe. While every probe of a store times
// out, the age reaches three timeouts and two intervals, which leaves one timeout for scheduling delays.
func (m *Monitor) GetMaxTopologyAge() time.Duration {
	return 4*probeTimeout + 2*m.GetProbeInterval()
}

// updateCheckedThrough requires m.mutex. A store that has just joined does not lower the result.
func (m *Monitor) updateCheckedThrough(now time.Duration) {
	oldest := now
	for _, node := range m.options.Topology.Get().GetNodes() {
		if node.StoreId != 0 {
			oldest = min(oldest, m.peers[node.Name].checkedAt)
		}
	}
	m.checkedThrough.Store(max(m.checkedThrough.Load(), int64(oldest)))
}
