package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// backlogInterval replaces maintenanceInterval while some store's backlog has outgrown its Raft log.
	backlogInterval = 250 * time.Millisecond
	// Surplus copies are deleted above surplusPercent of the budget, and the entries that one vault copy has above singleCopyPercent.
	surplusPercent, singleCopyPercent = 50, 85
)

// backlogState is what a store shares of its backlog among its goroutines. The zero value is ready to use.
type backlogState struct {
	// report is the result of ReportBacklog.
	report   atomic.Pointer[nodepb.BacklogReport]
	discards discardTable
	// ranking belongs to runBacklog.
	ranking voterRanking
}

func (b *backlogState) getInterval() time.Duration {
	if b.report.Load() != nil {
		return backlogInterval
	}
	return maintenanceInterval
}

// runBacklog keeps the entries that the vault lacks, as far as the disk allows, until the store stops. See
// journal/backlog-across-voters.md.
func (s *Store) runBacklog() {
	if s.options.ArchiveCopyCount == 0 {
		s.removeSavedFiles(unlimitedBytes, func(savedFile) bool { return true })
		return
	}
	// A slow write must not delay the deletions.
	saving := make(chan struct{})
	go func() {
		defer close(saving)
		s.runBacklogSaving()
	}()
	for isRunning := true; isRunning; isRunning = s.waitForInterval(s.backlog.getInterval()) {
		// The report must follow the deletions that were decided under its topology.
		peers := s.collectPeerBacklogs()
		s.trimSavedLog(peers)
		s.shareBacklog(peers)
	}
	<-saving
}

// trimSavedLog deletes saved entries, those of the least value first, until the rest fits.
func (s *Store) trimSavedLog(peers *peerBacklogs) {
	buildArchiveFilter := func(copyCount int) func(savedFile) bool {
		archived := map[uint32]uint64{}
		for _, shard := range s.savedLog.listShards() {
			archived[shard] = s.archive.findArchivedSequence(shard, copyCount)
		}
		return func(file savedFile) bool { return file.lastSequence <= archived[file.shard] }
	}
	s.removeSavedFiles(unlimitedBytes, buildArchiveFilter(s.options.ArchiveCopyCount))
	s.updateBacklogBudget()
	if s.savedLog.countBytes() == 0 {
		return
	}
	s.removeSavedFiles(s.countBytesAbove(surplusPercent), peers.buildSurplusFilter(s.savedLog.listShards()))
	s.removeSavedFiles(s.countBytesAbove(singleCopyPercent), buildArchiveFilter(1))
	disk := s.updateBacklogBudget()
	s.discardNewestFiles(max(s.savedLog.countBytes()-s.getConfiguredBudget(), disk.countOverdrawnBytes()))
}

// countBytesAbove returns by how much the Raft log and the saved entries exceed a percentage of the budget.
func (s *Store) countBytesAbove(percent int64) int64 {
	return s.host.Status().LogBytes + s.savedLog.countBytes() - s.backlogBudgetBytes.Load()/100*percent
}

// removeSavedFiles deletes the files that isDispensable selects, oldest first in each shard, until they add up to byteCount.
func (s *Store) removeSavedFiles(byteCount int64, isDispensable func(savedFile) bool) {
	var err error
	for _, shard := range s.savedLog.listShards() {
		if byteCount <= 0 {
			break
		}
		err = errors.Join(err, s.savedLog.removeFiles(shard, func(file savedFile) bool {
			if byteCount <= 0 || !isDispensable(file) {
				return false
			}
			byteCount -= file.size
			return true
		}))
	}
	if err != nil {
		s.options.Logger.Error("saved entries were not removed", "error", err)
	}
}

// discardNewestFiles deletes byteCount of entries that the vault lacks, from the shards that have the most. The oldest ones stay, because only
// those continue the vault's history, and so can be restored.
func (s *Store) discardNewestFiles(byteCount int64) {
	if byteCount <= 0 {
		return
	}
	kept := map[uint32][]savedFile{}
	for _, shard := range s.savedLog.listShards() {
		kept[shard] = s.savedLog.listFiles(shard)
	}
	discarded := map[savedFile]bool{}
	for byteCount > 0 && len(kept) > 0 {
		shard := slices.MaxFunc(slices.Sorted(maps.Keys(kept)), func(left, right uint32) int { return cmp.Compare(len(kept[left]), len(kept[right])) })
		files := kept[shard]
		if len(files) == 0 {
			break
		}
		file := files[len(files)-1]
		kept[shard], discarded[file], byteCount = files[:len(files)-1], true, byteCount-file.size
		s.backlog.discards.recordRun(shard, file.getRun())
	}
	s.removeSavedFiles(unlimitedBytes, func(file savedFile) bool { return discarded[file] })
}
