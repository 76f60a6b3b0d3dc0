package store

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxArchiveDelay is the time within which the vault promises to have a committed entry.
const MaxArchiveDelay = 30 * time.Second

// Imports and restores slow down, and then pause, once a copy lacks one of their entries for this long. Their newest
// entry waits several times as long as their oldest, so both are far below MaxArchiveDelay.
const (
	bulkThrottleDelay = 3 * time.Second
	bulkPauseDelay    = 5 * time.Second
)

// archiveLag tells whether a replica has an entry that no vault copy has archived within MaxArchiveDelay. It uses the
// monotonic clock, so wrong commit times hide nothing.
type archiveLag struct {
	isOverdue atomic.Bool
	// samples is in time order, and only its first can be older than MaxArchiveDelay. Only Store.Run uses it.
	samples []commitSample
}

type commitSample struct {
	time     time.Duration
	sequence uint64
}

// update returns a lower bound for the age of the oldest entry that is not archived.
func (l *archiveLag) update(latest commitSample, archivedSequence uint64) (delay time.Duration) {
	now := latest.time
	l.samples = append(l.samples, latest)
	for len(l.samples) > 1 && now-l.samples[1].time >= MaxArchiveDelay {
		l.samples = l.samples[1:]
	}
	if index := slices.IndexFunc(l.samples, func(sample commitSample) bool { return archivedSequence < sample.sequence }); index >= 0 {
		delay = now - l.samples[index].time
	}
	l.isOverdue.Store(delay >= MaxArchiveDelay)
	return delay
}

// trackVault updates the lags, and the quota and the pacing that depend on them.
func (s *Store) trackVault(now time.Duration) {
	if s.options.ArchiveCopyCount == 0 {
		return
	}
	s.vaultNodes.removeSilentNodes(now)
	var bulkDelay time.Duration
	replicas := s.listReplicas()
	for _, replica := range replicas {
		state, committed, archived := &replica.retention, replica.committed.Load().GetPosition(), s.archive.findArchivedSequence(replica.shard, 1)
		latest := commitSample{time: now, sequence: committed.GetSequence()}
		state.lag.update(latest, archived)
		latest.sequence = min(latest.sequence, state.bulkSequence.Load())
		bulkDelay = max(bulkDelay, state.bulkLag.update(latest, s.vaultNodes.findSlowestSequence(now, replica.shard, committed)))
	}
	s.updateHistoryQuota(now, replicas)
	if err := s.history.saveRefusals(s.options.FS, s.options.DataDirectory); err != nil {
		s.options.Logger.Warn("the principals that fill the vault were not saved", "file", refusalsFileName, "error", err)
	}
	s.pacing.imports.SetThrottled(bulkDelay >= bulkThrottleDelay)
	s.pacing.restore.SetThrottled(bulkDelay >= bulkThrottleDelay)
	s.isBulkWorkPaused.Store(bulkDelay >= bulkPauseDelay)
}

// checkBulkLag refuses the tasks of an import or restore, whose caller repeats them, while a vault copy lags behind that work.
func (s *Store) checkBulkLag(tasks []Task) error {
	if tasks[0].Pacer == nil || tasks[0].Pacer == s.pacing.batches || !s.isBulkWorkPaused.Load() {
		return nil
	}
	pacedBytes := 0
	for _, task := range tasks {
		pacedBytes += task.PacedBytes
	}
	if tasks[0].Pacer == s.pacing.imports && s.pacing.pausedImports.AllowN(time.Now(), pacedBytes) {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted, "imports and restores wait for a vault copy that is at least %s behind them", bulkPauseDelay)
}

// ListUnarchivedShards returns the shards with an entry that no vault copy has acknowledged to this store within
// MaxArchiveDelay. There are none if the store expects no vault.
func (s *Store) ListUnarchivedShards() (shards []uint32) {
	for _, replica := range s.listReplicas() {
		if replica.retention.lag.isOverdue.Load() {
			shards = append(shards, replica.shard)
		}
	}
	return shards
}
