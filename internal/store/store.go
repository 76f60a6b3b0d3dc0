// Package store holds a node's shard replicas. It is the state machine of their Raft groups, evaluates
// writes for the shards that it leads, and serves gateways and the vault. docs/storage.md describes it.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/follow"
	"github.com/tessaly/registry/internal/store/ratelimit"
	"github.com/tessaly/registry/internal/store/statedb"
)

const (
	// maxOpenViews bounds the concurrent reads, validity snapshots and images of a store.
	maxOpenViews = 2048
	// maintenanceInterval is the period of flush checks, truncation limits and bucket eviction.
	maintenanceInterval = time.Second
	// scrubPeriod is the longest time of one pass over the state database's files, and scrubPause separates two passes.
	scrubPeriod = 24 * time.Hour
	scrubPause  = time.Hour
)

var errStopped = errors.New("store is shutting down")

// MetadataGroup is the Raft group that holds the cluster's membership.
const MetadataGroup = 0

// GetGroup returns the Raft group of a shard.
func GetGroup(shard uint32) uint32 { return shard + 1 }

// Store is safe for concurrent use.
type Store struct {
	options Options
	id      uint64
	db      *statedb.DB
	host    *multiraft.Host
	hub     *follow.Hub
	// changeCounts is follow.Options.ChangeCounts.
	changeCounts follow.ChangeCounts
	metrics      *metrics
	rounds       *roundScheduler

	archive             archiveAcknowledgements
	copyReports         copyReports
	timeGaps            timeGapDetector
	vaultNodes          vaultNodeTable
	history             historyQuota
	isBulkWorkPaused    atomic.Bool
	savedLog            *savedLog
	backlog             backlogState
	rateLimiter         *ratelimit.Limiter
	principals          principalTable
	authorizationFences authorizationFences
	ledShardCount       atomic.Int32
	// completedMergeCount is the result of GetCompletedMergeCount.
	completedMergeCount atomic.Uint64
	// backlogBudgetBytes is the configured budget, lowered to fit the free disk space.
	backlogBudgetBytes atomic.Int64
	// logRoomBytes is the disk space that the state, the saved entries and the margin leave to the Raft log.
	logRoomBytes atomic.Int64
	// freeBytes is the free space of the disk at the last maintenance step, or math.MaxInt64 if unknown.
	freeBytes atomic.Int64
	// unreservedBytes is the result of GetUnreservedBytes.
	unreservedBytes atomic.Int64
	credit          diskCredit
	fullDisk        fullDiskState
	// admittedBytes is the size of the requests that wait for evaluation or release, over all shards.
	admittedBytes atomic.Int64
	// applyQueueBytes bounds the committed entries that wait for the state database, over all shards.
	applyQueueBytes *semaphore.Weighted
	// unappliedBytes is the acquired part of applyQueueBytes.
	unappliedBytes atomic.Int64
	openViews      *semaphore.Weighted
	applyDelay     observable[time.Duration]
	pacing         backgroundPacing

	// running ends when the store shuts down or fails. stop gives the cause.
	running context.Context
	stop    context.CancelCauseFunc

	mutex    sync.RWMutex
	replicas map[uint32]*replica
}

// Open opens or creates the data directory, which it locks, and recovers the replicas in it. See IsCorrupt.
func Open(options Options) (*Store, error) {
	if err := options.normalize(); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	// Unknown free space is no reason to refuse.
	startBytes := computeStartBytes(options.ReserveBytes)
	if usage, err := options.FS.GetDiskUsage(options.DataDirectory); err == nil && usage.AvailBytes < uint64(startBytes) {
		return nil, fmt.Errorf("open store: data_directory=%s has free_bytes=%d, expected at least %d: %w",
			options.DataDirectory, usage.AvailBytes, startBytes, syscall.ENOSPC)
	}
	s := &Store{
		rateLimiter:     ratelimit.NewLimiter(),
		options:         options,
		metrics:         newMetrics(options.Metrics),
		pacing:          newBackgroundPacing(&options),
		applyQueueBytes: semaphore.NewWeighted(maxApplyQueueBytes),
		openViews:       semaphore.NewWeighted(maxOpenViews),
		copyReports:     copyReports{startTime: options.Clock.Monotonic()},
		replicas:        make(map[uint32]*replica),
	}
	s.freeBytes.Store(math.MaxInt64)
	s.unreservedBytes.Store(math.MaxInt64)
	s.running, s.stop = context.WithCancelCause(context.Background())
	db, err := statedb.Open(statedb.Options{
		Directory:     options.FS.PathJoin(options.DataDirectory, stateDirectoryName),
		FS:            options.FS,
		CacheBytes:    options.CacheBytes,
		MemTableBytes: options.MemTableBytes,
		ReserveBytes:  options.ReserveBytes,
		Logger:        options.Logger,
		WaitForSpace:  s.waitForSpace,
	})
	if err != nil {
		s.stop(err)
		return nil, err
	}
	s.db = db
	if err := s.openHost(); err != nil {
		s.stop(err)
		return nil, errors.Join(fmt.Errorf("open store: data_directory=%s: %w", options.DataDirectory, err), db.Close())
	}
	// The first probes must not report a low disk as free.
	s.updateBacklogBudget()
	s.hub = follow.NewHub(follow.Options{
		Lease:             options.Lease,
		Clock:             options.Clock,
		MajorityTime:      options.MajorityTime,
		Logger:            options.Logger,
		Multiplexer:       options.Raft.Multiplexer,
		ConfirmLeadership: s.confirmLeadership,
		ReadLog:           s.readLog,
		IsInColdStartWait: s.isInColdStartWait,
		ChangeCounts:      &s.changeCounts,

		ReadConditionVersion: s.readConditionVersion,
		GetKnownIncarnations: s.host.GetKnownIncarnations,
	})
	s.rounds = newRoundScheduler(options.Raft.Multiplexer, s.host, s.hub)
	if options.Metrics != nil {
		options.Metrics.MustRegister(statusCollector{s})
	}
	return s, nil
}

// IsCorrupt reports whether an error of Open or Run means that the data directory must be replaced with an
// empty one.
func IsCorrupt(err error) bool {
	return errors.Is(err, multiraft.ErrCorrupt) || errors.Is(err, statedb.ErrCorrupt)
}

func (s *Store) openHost() (err error) {
	options := s.options.Raft
	if s.id, options.IsNewStore, err = loadStoreID(s.options.FS, s.options.DataDirectory); err != nil {
		return err
	}
	s.loadHistoryRefusals()
	options.ObserveSync = s.pacing.controller.RecordSync
	if s.savedLog, err = openSavedLog(s.options.FS, s.options.DataDirectory); err != nil {
		return err
	}
	options.StoreID, options.OpenStateMachine = s.id, s.openStateMachine
	options.FS, options.Directory = s.options.FS, s.options.FS.PathJoin(s.options.DataDirectory, raftDirectoryName)
	options.Logger, options.Metrics = s.options.Logger, s.options.Metrics
	options.HasApplyBacklog = func() bool { return s.unappliedBytes.Load() >= applyBacklogBytes }
	options.IsLagging = func() bool { return s.MeasureApplyLag() > maxApplyLag }
	// The margin unpins the log before it could stop writes.
	options.IsLowOnSpace = func() bool { return s.GetUnreservedBytes() < s.options.ReserveBytes+s.options.ReserveBytes/4 }
	options.IsDiskFull, options.DeferCatchUp, options.WaitForSpace = s.IsDiskFull, s.deferCatchUp, s.waitForLogSpace
	options.GetMaxHeldLogBytes = s.getMaxHeldLogBytes
	options.IsInColdStartWait = func(group uint32) bool { return group != MetadataGroup && s.isInColdStartWait(group-GetGroup(0)) }
	options.HasColdStarts = func(group uint32) bool { return group != MetadataGroup && s.options.ArchiveCopyCount > 0 }
	options.WithdrawComparison = s.withdrawComparison
	options.ValidateVoters = s.validateVoters
	s.host, err = multiraft.Open(options)
	return err
}

func (s *Store) openStateMachine(raft *multiraft.Replica) (multiraft.StateMachine, error) {
	if raft.Group() == MetadataGroup {
		machine, err := s.options.OpenMetadataStateMachine(raft)
		return waitingStateMachine{machine, s.waitForSpace}, err
	}
	shard := raft.Group() - GetGroup(0)
	if shard >= token.MaxShardCount {
		return nil, fmt.Errorf("open state machine: group=%d, expected at most %d", raft.Group(), GetGroup(token.MaxShardCount-1))
	}
	raft.CountChanges(&s.changeCounts[shard])
	opened, err := openReplica(s, shard, raft)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[shard] = opened
	s.changeCounts[shard].Add(1)
	opened.startColdStartWait(causeStart)
	return opened, nil
}

// ID returns the random ID of the data directory, which is the store's Raft ID in every group.
func (s *Store) ID() uint64 { return s.id }

// GetIncarnation returns this store's incarnation, or the highest one that it knows of another store.
func (s *Store) GetIncarnation(storeID uint64) uint64 {
	return s.host.GetKnownIncarnations().ByStoreID[storeID]
}

// ConfirmTerm is ReadConfirmableTerm for a gateway that accepts a lease, which the next leader must then assume.
func (s *Store) ConfirmTerm(shard uint32) uint64 {
	return s.hideTermDuringWait(shard, s.host.ConfirmTerm(GetGroup(shard)))
}

// ReadReleasedFloor is follow.Hub.ReadReleasedFloor.
func (s *Store) ReadReleasedFloor(shard uint32, term uint64) uint64 {
	return s.hub.ReadReleasedFloor(shard, term)
}

// ReadConfirmableTerm returns the store's Raft term in a shard, or zero if it has no verified replica whose cold-start wait has ended.
func (s *Store) ReadConfirmableTerm(shard uint32) uint64 {
	return s.hideTermDuringWait(shard, s.host.ReadConfirmableTerm(GetGroup(shard)))
}

// Host returns the Raft host, for creating and moving replicas. The store runs and closes it.
func (s *Store) Host() *multiraft.Host { return s.host }

// RegisterServices adds the Raft, shard, feed and restore services to the node listener's server, which
// authorizes their callers.
func (s *Store) RegisterServices(server grpc.ServiceRegistrar) {
	s.host.RegisterServices(server)
	nodepb.RegisterShardServiceServer(server, &shardService{store: s, snapshotScanSlots: newSnapshotScanSlots()})
	nodepb.RegisterFeedServiceServer(server, &feedService{store: s})
	s.registerRestoreServices(server)
}

// Run operates the replicas until ctx ends (nil) or the store fails. It is called once.
func (s *Store) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { s.stop(errStopped) })()
	var group sync.WaitGroup
	group.Go(func() { s.stop(cmp.Or(s.host.Run(s.running), errStopped)) })
	group.Go(func() { s.hub.Run(s.running) })
	group.Go(func() { s.pacing.controller.Run(s.running, s.host.IsOverloaded, s.options.HasRecentChecks) })
	group.Go(func() { s.stop(s.runMaintenance()) })
	group.Go(s.runTicker)
	group.Go(s.runTimeGapChecks)
	group.Go(s.runDebtReports)
	group.Go(s.runScrub)
	group.Go(s.runReclamation)
	group.Go(s.runIdleCompactions)
	group.Go(s.runBacklog)
	group.Go(s.runDiskSampling)
	// Maintenance cannot watch the database, because its flush can block behind a stalled write.
	select {
	case <-s.db.Failed():
		s.stop(s.db.Err())
	case <-s.host.Done():
		s.stop(cmp.Or(s.host.Err(), errStopped))
	case <-s.running.Done():
	}
	group.Wait()
	return s.WaitForStop()
}

// WaitForStop returns the result of Run as soon as the store begins to stop. Run itself waits for the writes to the
// state database, which Pebble blocks for as long as it cannot flush.
func (s *Store) WaitForStop() error {
	<-s.running.Done()
	if cause := context.Cause(s.running); !errors.Is(cause, errStopped) {
		return cause
	}
	return nil
}

// runMaintenance flushes the state database and advances the log truncation limits.
func (s *Store) runMaintenance() error {
	ticker := time.NewTicker(min(maintenanceInterval, s.options.FlushInterval))
	defer ticker.Stop()
	schedule := flushSchedule{interval: s.options.FlushInterval, pollTime: s.options.Clock.Monotonic()}
	for schedule.flushTime = schedule.pollTime; ; {
		select {
		case <-s.running.Done():
			return errStopped
		case <-ticker.C:
		}
		now := s.options.Clock.Monotonic()
		if schedule.isDue(now, s.db.CountFlushes()) {
			if err := s.db.Flush(); err != nil {
				return err
			}
			schedule.flushTime, schedule.flushCount = now, s.db.CountFlushes()
		}
		s.advanceTruncationLimits()
		s.trackVault(s.options.Clock.Monotonic())
		s.rateLimiter.RemoveEndedDebts(now)
		s.principals.evictIdlePrincipals()
	}
}

// runScrub verifies the state database's files until the store stops. Damage fails the database.
func (s *Store) runScrub() {
	for isRunning := true; isRunning; isRunning = s.waitForInterval(scrubPause) {
		if err := s.db.Scrub(s.running, scrubPeriod); err != nil && s.running.Err() == nil {
			s.options.Logger.Error("state database was not scrubbed", "error", err)
		}
	}
}

// waitForInterval returns false if the store stops first.
func (s *Store) waitForInterval(interval time.Duration) bool {
	select {
	case <-s.running.Done():
		return false
	case <-time.After(interval):
		return true
	}
}

// Close flushes and closes the store. It is called once, after Run has returned, if Run was called. It
// waits for the calls that stream rows, so the gRPC server must be stopped first.
func (s *Store) Close() error {
	s.stop(errStopped)
	s.rounds.timer.Close()
	return errors.Join(s.host.Close(), s.openViews.Acquire(context.Background(), maxOpenViews), s.db.Close())
}

// SetApplyDelay makes committed entries reach the state database delay after their commit. Replication,
// votes and the validity stream are not delayed. It is a fault injection hook.
func (s *Store) SetApplyDelay(delay time.Duration) { s.applyDelay.set(delay) }

func (s *Store) listReplicas() []*replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	replicas := make([]*replica, 0, len(s.replicas))
	for _, shard := range slices.Sorted(maps.Keys(s.replicas)) {
		replicas = append(replicas, s.replicas[shard])
	}
	return replicas
}

func (s *Store) removeReplica(shard uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.replicas, shard)
	s.changeCounts[shard].Add(1)
}

// getReplica returns nil if the store has no replica of the shard.
func (s *Store) getReplica(shard uint32) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[shard]
}

// findReplica returns the shard's replica if it may serve, and otherwise an UNAVAILABLE error.
func (s *Store) findReplica(shard uint32) (*replica, error) {
	found := s.getReplica(shard)
	if found == nil || !found.canServe() {
		return nil, status.Errorf(codes.Unavailable, "shard=%d has no initialized and verified replica on this store", shard)
	}
	return found, nil
}

// readLog is follow.Options.ReadLog.
func (s *Store) readLog(shard uint32) (multiraft.UnappliedLog, *follow.LogTail) {
	if found := s.getReplica(shard); found != nil && !found.isInColdStartWait() {
		if log, isComplete := found.raft.ReadUnappliedLog(); isComplete && s.isTermCurrent(shard, log.AppliedTerm) {
			return log, found.logTail
		}
	}
	return multiraft.UnappliedLog{}, nil
}

// readConditionVersion is follow.Options.ReadConditionVersion, for the conditions of isTermCurrent.
func (s *Store) readConditionVersion() uint64 {
	if s.options.Topology.HasContradictions() || !s.options.IsTopologyRecent() || s.hasTimeGap() {
		return 0
	}
	return s.options.Topology.Get().GetVersion()
}

// findLeader returns the shard's running leader, or an UNAVAILABLE error.
func (s *Store) findLeader(shard uint32) (*leader, error) {
	if found := s.getReplica(shard); found != nil {
		if running := found.leader.Load(); running != nil && s.isTermCurrent(shard, running.term) {
			return running, nil
		}
	}
	return nil, buildNotLeaderError(shard)
}

func buildNotLeaderError(shard uint32) error {
	return status.Errorf(codes.Unavailable, "shard=%d is not led by this store", shard)
}
