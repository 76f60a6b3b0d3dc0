// Package multiraft hosts the Raft groups of one store on etcd raft. The groups share one log, one
// ticker and two streams per peer. docs/replication.md describes the design.
//
// A group has no event loop. Whichever goroutine has an input for it (a proposer, a stream's
// receiver, the log's writer, the ticker) locks it, steps Raft and stages the outputs, which it then
// starts with Flush. That lock is never held during I/O or a call to the state machine.
package multiraft

import (
	"cmp"
	"context"
	"errors"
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
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

const (
	electionTicks  = 10
	heartbeatTicks = 2
	// maxQueuedLogBytes of unsynced writes make the store refuse proposals and drop appends.
	maxQueuedLogBytes = 256 << 20
)

// Host runs the Raft groups of one store. It is safe for concurrent use.
type Host struct {
	options      Options
	logger       *slog.Logger
	tickInterval time.Duration
	processID    uint64
	log          *raftlog.Log
	mark         *highWaterMark
	incarnations *incarnations
	metrics      *metrics
	confirmer    *confirmer
	output       stagedOutput
	applyWorkers applyWorkers

	// ctx ends with cause ErrStopped on Close, or with the error that stopped the host.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	started   chan struct{}
	closeOnce func() error
	// isOrderlyStop is set once the context of Run has ended.
	isOrderlyStop atomic.Bool
	// tasksMutex orders tasks.Add before the Wait that follows the end of ctx.
	tasksMutex sync.Mutex
	tasks      sync.WaitGroup

	// lifecycleMutex serializes the creation and removal of replicas, which replace the map.
	lifecycleMutex sync.Mutex
	replicas       atomic.Pointer[map[uint32]*Replica]
	contacts       chan leaderContact
	replacement    stateReplacement

	peersMutex sync.RWMutex
	peers      map[uint64]*peer
	health     atomic.Pointer[storeHealth]
	// blocking belongs to runTicker.
	blocking blockingState

	verifierSignal                       chan struct{}
	outgoingSnapshots, incomingSnapshots *snapshotLimits
	tickCount                            atomic.Int64
	// handoverCount rotates the successors of this store's leaders.
	handoverCount atomic.Uint64
}

// Open recovers the log and opens the state machine of each existing replica. No entry is applied and
// no message is sent before Run. An error that matches ErrCorrupt means that the disk is lost.
func Open(options Options) (*Host, error) {
	if err := options.normalize(); err != nil {
		return nil, fmt.Errorf("open raft host: %w", err)
	}
	h := &Host{
		options:           options,
		logger:            options.Logger,
		tickInterval:      options.ElectionTimeout / electionTicks,
		processID:         rand.Uint64(),
		mark:              &highWaterMark{},
		started:           make(chan struct{}),
		contacts:          make(chan leaderContact, maxQueuedContacts),
		peers:             map[uint64]*peer{},
		verifierSignal:    make(chan struct{}, 1),
		outgoingSnapshots: newSnapshotLimits(options.SnapshotBytesPerSecond),
		incomingSnapshots: newSnapshotLimits(options.SnapshotBytesPerSecond),
	}
	h.output.signal = make(chan struct{}, 1)
	h.applyWorkers.host = h
	var err error
	h.log, err = raftlog.Open(raftlog.Options{
		FS: options.FS, Directory: options.Directory, SegmentSize: options.SegmentSize, WaitForSpace: options.WaitForSpace,
		AfterSync: h.mark.advance, ObserveSync: options.ObserveSync, AfterCallbacks: h.Flush, Metrics: options.Metrics,
	})
	if err != nil {
		return nil, err
	}
	h.output.spareTimer = nonblocking.NewTimer(h.flushLog)
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	h.closeOnce = sync.OnceValue(h.shutDown)
	h.replicas.Store(&map[uint32]*Replica{})
	h.health.Store(&storeHealth{canLead: true})
	h.confirmer = newConfirmer(h)
	h.metrics = newMetrics(h)
	if err = h.openIncarnations(); err == nil {
		err = h.recoverReplicas()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft host: %w", err), h.Close())
	}
	return h, nil
}

// Run operates the groups until ctx ends or Close is called, and then returns nil, or until the disk
// or a state machine fails. It closes the host before it returns, and may be called once. Only the end of ctx writes seals.
func (h *Host) Run(ctx context.Context) error {
	for _, loop := range []func(){h.runTicker, h.runMaintenance, h.runVerifier, h.runReplicaCreator, h.runFlusher, h.confirmer.runExpiry} {
		h.startTask(loop)
	}
	close(h.started)
	h.Flush()
	select {
	case <-ctx.Done():
		h.isOrderlyStop.Store(true)
	case <-h.ctx.Done():
	case <-h.log.Done():
		h.fail(h.log.Err())
	}
	closeErr := h.Close()
	return errors.Join(h.Err(), closeErr)
}

// Close stops the host and closes the state machines and the log. It is idempotent.
func (h *Host) Close() error { return h.closeOnce() }

func (h *Host) shutDown() error {
	h.tasksMutex.Lock()
	h.cancel(ErrStopped)
	h.tasksMutex.Unlock()
	// A removal may hold lifecycleMutex while it waits for apply tasks, for which no tick starts a worker any more.
	h.applyWorkers.startWork()
	h.lifecycleMutex.Lock()
	replicas := h.Replicas()
	h.lifecycleMutex.Unlock()

	for _, r := range replicas {
		r.stop()
	}
	var errs []error
	if h.isOrderlyStop.Load() && h.Err() == nil {
		errs = append(errs, h.sealReplicas(replicas))
	}
	h.output.spareTimer.Close()
	errs = append(errs, h.log.Close())
	h.tasks.Wait()
	h.confirmer.expireRounds(true)
	for _, r := range replicas {
		r.tasks.Wait()
		errs = append(errs, r.machine.Close())
	}
	return errors.Join(append(errs, h.mark.close())...)
}

// fail makes Run return err, unless the host is already stopping.
func (h *Host) fail(err error) { h.cancel(err) }

// Done is closed when the host begins to stop. Run returns only once the disk has finished its writes.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Err returns the failure that has stopped the host, or nil.
func (h *Host) Err() error {
	if cause := context.Cause(h.ctx); cause != nil && !errors.Is(cause, ErrStopped) {
		return fmt.Errorf("run raft host: %w", cause)
	}
	return nil
}

// startTask runs task on a goroutine that Close waits for, unless the host is stopping.
func (h *Host) startTask(task func()) {
	h.tasksMutex.Lock()
	defer h.tasksMutex.Unlock()
	if h.ctx.Err() == nil {
		h.tasks.Go(task)
	}
}

func (h *Host) hasStarted() bool {
	select {
	case <-h.started:
		return true
	default:
		return false
	}
}

// waitUntilStarted reports whether Run was called before ctx ended.
func (h *Host) waitUntilStarted(ctx context.Context) bool {
	select {
	case <-h.started:
		return true
	case <-ctx.Done():
		return false
	}
}

// RegisterServices adds RaftService to the node listener's server.
func (h *Host) RegisterServices(server grpc.ServiceRegistrar) {
	nodepb.RegisterRaftServiceServer(server, &service{host: h})
}

// Replica returns the store's replica of group, or nil.
func (h *Host) Replica(group uint32) *Replica { return h.getReplicaMap()[group] }

// Replicas returns all replicas in group order.
func (h *Host) Replicas() []*Replica {
	return slices.SortedFunc(maps.Values(h.getReplicaMap()), func(a, b *Replica) int { return cmp.Compare(a.group, b.group) })
}

// getReplicaMap returns an immutable map.
func (h *Host) getReplicaMap() map[uint32]*Replica { return *h.replicas.Load() }

// SetSyncDelay adds delay to each log fsync. It is a fault injection hook.
func (h *Host) SetSyncDelay(delay time.Duration) { h.log.SetSyncDelay(delay) }

// repeatTask calls task after each interval, and after each signal, until the host stops.
func (h *Host) repeatTask(interval time.Duration, signal <-chan struct{}, task func()) {
	ticker := clock.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-ticker.C:
			ticker.Advance()
		case <-signal:
		}
		task()
	}
}

func (h *Host) runTicker() {
	h.repeatTask(h.tickInterval, nil, func() {
		h.measureHealth()
		tickCount := h.tickCount.Add(1)
		if tickCount%healthReportTicks == 0 {
			h.broadcastHealth()
			h.Flush() // The reports are heartbeats, and must not wait for a replica's lock.
			h.findBlockedGroups()
		}
		isStarved := h.options.IsStarved()
		for _, r := range h.getReplicaMap() {
			if !isStarved {
				r.tick()
			} else if tickCount%heartbeatTicks == 0 {
				r.sendHeartbeats()
			}
		}
		h.output.requireLogWrite()
		h.Flush()
	})
}

func formatStoreID(storeID uint64) string { return fmt.Sprintf("%016x", storeID) }
