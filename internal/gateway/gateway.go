// Package gateway serves the public API. It answers checks from an in-memory index of every shard,
// which package freshness keeps from being stale, and forwards writes and record reads to the stores.
package gateway

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/readiness"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/checkpoint"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/gateway/workload"
	"github.com/tessaly/registry/internal/gateway/write"
	"github.com/tessaly/registry/internal/lastuse"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	tickInterval = write.TickInterval
	// minPauseDuration is the delay of a tick from which the process counts as having been paused.
	minPauseDuration = 100 * time.Millisecond
	// leaseReturnTimeout bounds how long a stopping gateway waits for the stores to read its returns.
	leaseReturnTimeout = 500 * time.Millisecond
)

// Dialer returns a connection to a store.
type Dialer interface {
	DialStore(storeID uint64, lane transport.Lane) (grpc.ClientConnInterface, error)
}

// Options configures a Gateway. Every field but the switches is required.
type Options struct {
	Name, Zone  string
	Topology    *topology.Cache
	Dialer      Dialer
	Clock       *clock.Clock
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	Credentials *pki.Credentials
	Checkpoints checkpoint.Directory
	// IssuerKeyDirectory has the keys of federation rules' issuers across restarts.
	IssuerKeyDirectory string
	// UnreportedUsesFile is lastuse.TrackerOptions.StateFile.
	UnreportedUsesFile string
	// MajorityTime decides expiry.
	MajorityTime *clock.Majority
	// HasStalledDisk must not block. A store for which it returns true is read last. It may be nil.
	HasStalledDisk func(storeID uint64) bool
	// LocalStore is nil if the process has no store.
	LocalStore LocalStore
	// Multiplexer runs the replies to writes. It may be nil.
	Multiplexer *transport.Multiplexer
	// IndexMemoryLimit is this gateway's own limit in bytes, or zero.
	IndexMemoryLimit int64

	// TrustSameHostCallers accepts send times from callers that do not prove that they run on another kernel, so that
	// they get the lease path. It is off because a hypervisor pause may stop their clock together with the gateway's.
	// Turn it on where processes stand for separate hosts. See journal/send-time.md.
	TrustSameHostCallers bool
	// TrustOwnClock gives the lease path to checks without a send time, which saves them two round trips.
	// It is off because a pause that stops the guest's clocks then allows a stale answer. Turn it on only
	// on hardware whose clock always runs. See journal/freshness.md.
	TrustOwnClock bool
	// DisableLeases makes every check take the barrier path. Writes then never wait for this gateway, and
	// no answer depends on a clock, at the cost of a quorum round per check. Where leases are enabled,
	// turn it on for a distant or unreliable gateway. See journal/freshness.md.
	DisableLeases bool
}

// Gateway is the gateway role of one process. It connects components that each own their state, and has no lock of its own.
type Gateway struct {
	router
	leaders   routing.Router
	admission admission
	writer    *write.Writer
	workloads *workload.Service
	uses      *lastuse.Tracker
	prober    prober

	metrics      *metrics
	health       *healthPublisher
	readiness    readiness.Tracker
	accessCache  accessCache
	checkLatency latencyHistogram
	// tickTime belongs to tick.
	tickTime time.Duration
	// streamContext is cancelled by endStreams, once stopped is closed.
	streamContext context.Context
	endStreams    context.CancelFunc
	// digestScanSlot has an element while a digestPass scans an index.
	digestScanSlot chan struct{}
}

// admission bounds writes, reads and checks.
type admission struct {
	*admit.Controller
	pacer   *overload.Pacer
	shedder overload.Shedder
}

// New returns a gateway that refuses every request until Run has loaded the index.
func New(options Options) *Gateway {
	gateway := &Gateway{
		router:         router{options: options, stopped: make(chan struct{})},
		health:         newHealthPublisher(),
		checkLatency:   newLatencyHistogram(options),
		admission:      admission{Controller: admit.NewController(), pacer: overload.NewPacer()},
		digestScanSlot: make(chan struct{}, 1),
	}
	gateway.streamContext, gateway.endStreams = context.WithCancel(context.Background())
	gateway.shards.Store(new([]*shard))
	gateway.sessions.Store(new(map[uint64]*session))
	gateway.prober.gateway = gateway
	gateway.admission.shedder.IsSaturated = gateway.isSaturated
	gateway.metrics = newMetrics(gateway)
	gateway.admission.RefusedRequests = gateway.metrics.refusedRequests
	gateway.leaders = routing.Router{FindLeader: gateway.findLeader, Stopped: gateway.stopped}
	gateway.writer, gateway.uses = gateway.newWriter(), gateway.newUseTracker()
	gateway.workloads = workload.NewService(workloadState{gateway}, options.Topology, options.IssuerKeyDirectory, options.Logger)
	gateway.publishHealth(false)
	return gateway
}

// RegisterServices registers the check, registry and restore services, health and reflection.
func (g *Gateway) RegisterServices(server reflection.GRPCServer) {
	checkService{gateway: g}.register(server)
	tessalyv1.RegisterRegistryServiceServer(server, registryService{gateway: g})
	tessalyv1.RegisterRestoreServiceServer(server, restoreService{gateway: g})
	healthpb.RegisterHealthServer(server, g.health)
	reflection.Register(server)
}

// GetServices returns the public services, for protocol adapters that call them in the same process.
func (g *Gateway) GetServices() (tessalyv1.CheckServiceServer, tessalyv1.RegistryServiceServer, tessalyv1.RestoreServiceServer) {
	return checkService{gateway: g}, registryService{gateway: g}, restoreService{gateway: g}
}

// Run waits for a topology and the time, and then follows every shard. When ctx ends, it stops answering, returns its
// leases and ends the open check streams. The caller must then call SaveCheckpoints.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.writer.Close()
	current, err := g.options.Topology.Wait(ctx)
	if err != nil || g.options.MajorityTime.Wait(ctx) != nil {
		close(g.stopped)
		g.endStreams()
		return nil //nolint:nilerr // Wait fails only when ctx ends, which is the normal way to stop.
	}
	shards := make([]*shard, current.GetShardCount())
	for number := range shards {
		shards[number] = newShard(uint32(number), &g.prober)
		if local := g.options.LocalStore; local != nil {
			shards[number].localStore = shardLocalStore{local, uint32(number)}
		}
	}
	g.shards.Store(&shards)
	g.writer.Start(current.GetShardCount())

	// Sessions outlive ctx, so that they can deliver the lease returns.
	sessionContext, cancelSessions := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelSessions()
	var loaders, sessions sync.WaitGroup
	loaders.Go(func() { g.admission.CPU.Run(ctx, g.admission.pacer.ObserveDelay) })
	loaders.Go(func() { g.admission.pacer.Run(ctx) })
	loaders.Go(func() { g.prober.run(ctx) })
	loaders.Go(func() { g.workloads.Run(ctx) })
	loaders.Go(func() { g.runUsageReports(ctx) })
	// The tracker's last report must follow the last check.
	usesContext, stopUses := context.WithCancel(sessionContext)
	sessions.Go(func() { g.uses.Run(usesContext) })
	loaders.Go(func() { g.runEviction(ctx) })
	loader := &snapshotLoader{router: &g.router, slots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))), loadCount: g.metrics.snapshotLoads}
	for _, loaded := range shards {
		loaders.Go(func() { loader.keepLoaded(ctx, loaded) })
	}
	g.runMaintenance(ctx, func(started *session) {
		var runContext context.Context
		runContext, started.cancel = context.WithCancel(sessionContext)
		sessions.Go(func() { started.run(runContext) })
	})

	g.health.Shutdown()
	loaders.Wait()
	close(g.stopped)
	g.endStreams()
	stopUses()
	defer time.AfterFunc(leaseReturnTimeout, cancelSessions).Stop()
	sessions.Wait()
	return nil
}

// runMaintenance follows the topology and drives the timeouts until ctx ends.
func (g *Gateway) runMaintenance(ctx context.Context, startSession func(*session)) {
	ticker := clock.NewTicker(tickInterval)
	defer ticker.Stop()
	current, changed := g.options.Topology.Watch()
	g.updateEpochs(current)
	g.updateSessions(current, startSession)
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			current, changed = g.options.Topology.Watch()
			g.updateEpochs(current)
			g.updateSessions(current, startSession)
		case <-ticker.C:
			ticker.Advance()
			g.tick()
		}
	}
}

func (g *Gateway) updateEpochs(current *nodepb.Topology) {
	for number, placed := range current.GetShards() {
		g.getShards()[number].observeEpoch(placed.GetEpoch())
	}
}

// updateSessions keeps one session for each store of the topology.
func (g *Gateway) updateSessions(current *nodepb.Topology, startSession func(*session)) {
	previous, next := g.getSessions(), make(map[uint64]*session)
	for _, node := range current.GetNodes() {
		storeID := node.GetStoreId()
		if storeID == 0 {
			continue
		}
		if next[storeID] = previous[storeID]; next[storeID] == nil {
			next[storeID] = newSession(g, storeID, node.GetZone())
			startSession(next[storeID])
		}
	}
	g.sessions.Store(&next)
	g.prober.observeTopology(current)
	for storeID, removed := range previous {
		if next[storeID] == nil {
			removed.cancel()
		}
	}
}

func (g *Gateway) tick() {
	now := g.readClocks()
	if delay := now.Monotonic - g.tickTime - tickInterval; delay >= minPauseDuration && g.tickTime != 0 {
		g.observePause(now.Monotonic, delay)
	}
	g.tickTime = now.Monotonic
	g.prober.tick(now)
	g.writer.Tick()
	g.freeRevokedLists()
	g.unloadOversizedShard()

	_, previousCounts := g.readiness.GetState()
	reachesMedian := g.readiness.ReachesMedian(now.Monotonic)
	counts := readiness.ShardCounts{Total: uint32(len(g.getShards()))}
	for _, ticked := range g.getShards() {
		isLeaderless := false
		if ticked.tick(now) {
			counts.Served++
		} else if leader := ticked.leader.Load(); leader != nil && leader.session.isResponsive() {
			counts.Loading++
		} else {
			isLeaderless = true
		}
		ticked.outage.update(now.Monotonic, isLeaderless && previousCounts.Served > 0, reachesMedian)
	}
	g.readiness.RecordCounts(now.Monotonic, counts)
	isReady, _ := g.readiness.GetState()
	g.publishHealth(isReady)
}

func (g *Gateway) publishHealth(isReady bool) {
	for _, service := range []string{"", tessalyv1.CheckService_ServiceDesc.ServiceName, tessalyv1.RegistryService_ServiceDesc.ServiceName} {
		g.health.publishStatus(service, isReady)
	}
	g.health.publishStatus(tessalyv1.PreferenceHealthService, g.isPreferred())
}

// correctTime returns the bounds of the time at a reading of the clocks, and whether its wall time is right.
func (g *Gateway) correctTime(now freshness.Instant) (bounds clock.Interval, isConfirmed bool) {
	return g.options.MajorityTime.Correct(now.Wall, now.Monotonic)
}
