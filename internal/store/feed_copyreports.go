package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// copyContactTimeout exceeds the time between two polls of a vault copy with the longest flush interval.
const copyContactTimeout = 7 * time.Second

// vaultReportTimeout exceeds a vault node's reconnection delay and two of its polls at the default flush interval.
const vaultReportTimeout = 2 * time.Second

// copyReports holds what the vault copies have told this process. It ignores copies beyond maxArchiveCopies.
type copyReports struct {
	// startTime is the monotonic time at which the store was opened.
	startTime time.Duration
	// isAwaited is the result of HasAwaitedVault. waitDeadline is the monotonic time at which that sets it, or zero.
	isAwaited    atomic.Bool
	waitDeadline atomic.Int64
	evidence     vaultEvidence

	mutex   sync.Mutex
	reports []*copyReport
}

type copyReport struct {
	name        string
	contactTime time.Duration
	heads       map[uint32]*logentry.Position
	// headTimes is keyed like heads, and has the contactTime of each. A copy's nodes report different shards.
	headTimes map[uint32]time.Duration
	// lastHeadTime is the latest of headTimes.
	lastHeadTime time.Duration
	// isInOtherEpoch is keyed like heads.
	isInOtherEpoch map[uint32]bool
	// awaitedReportCounts is keyed like heads, and set by expireHeads.
	awaitedReportCounts map[uint32]int
	// copyCount is zero if the copy has not said how many there are.
	copyCount int
}

// recordContact notes a call from a copy, with its acknowledgement, which may be nil.
func (c *copyReports) recordContact(name string, now time.Duration, request *nodepb.AcknowledgeArchiveRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.reports, func(report *copyReport) bool { return report.name == name })
	if index < 0 {
		if index = len(c.reports); index >= maxArchiveCopies {
			return
		}
		c.reports = append(c.reports, &copyReport{
			name: name, heads: map[uint32]*logentry.Position{}, headTimes: map[uint32]time.Duration{}, isInOtherEpoch: map[uint32]bool{},
			awaitedReportCounts: map[uint32]int{},
		})
	}
	report := c.reports[index]
	report.contactTime, report.copyCount = now, cmp.Or(int(request.GetCopyCount()), report.copyCount)
	for shard, head := range request.GetHeads() {
		// The decoded hash aliases the request.
		report.heads[shard] = &logentry.Position{Sequence: head.GetSequence(), CommitTime: head.GetCommitTime(), Hash: bytes.Clone(head.GetHash())}
		report.headTimes[shard], report.lastHeadTime = now, now
		report.isInOtherEpoch[shard] = slices.Contains(request.GetOtherEpochShards(), shard)
		if report.awaitedReportCounts[shard] > 0 {
			report.awaitedReportCounts[shard]--
		}
	}
}

// expireHeads makes listHeads ignore each head of the selected shards until it has been reported twice more. The next report may have
// been in transit.
func (c *copyReports) expireHeads(isSelected func(shard uint32) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range c.reports {
		for shard := range report.heads {
			if isSelected(shard) {
				report.awaitedReportCounts[shard] = 2
			}
		}
	}
}

// listHeads returns the head of each copy that has reported the shard to this process, or nil for one in another epoch.
// copyCount is the highest number of copies that one of them knows of, and at least 1.
func (c *copyReports) listHeads(shard uint32) (heads []*logentry.Position, copyCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copyCount = 1
	for _, report := range c.reports {
		if head, isReported := report.heads[shard]; isReported && report.awaitedReportCounts[shard] == 0 {
			if report.isInOtherEpoch[shard] {
				head = nil
			}
			heads, copyCount = append(heads, head), max(copyCount, cmp.Or(report.copyCount, math.MaxInt))
		}
	}
	return heads, copyCount
}

// getHead returns the last head of the shard that the copy has reported, or nil.
func (c *copyReports) getHead(name string, shard uint32) (head *logentry.Position, isInOtherEpoch bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range c.reports {
		if report.name == name {
			return report.heads[shard], report.isInOtherEpoch[shard]
		}
	}
	return nil, false
}

// hasRecentMajority reports whether a majority of the copies has reported the shard within copyContactTimeout.
func (c *copyReports) hasRecentMajority(shard uint32, now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recentCount, copyCount := 0, 1
	for _, report := range c.reports {
		copyCount = max(copyCount, report.copyCount)
		if headTime, isReported := report.headTimes[shard]; isReported && now-headTime < copyContactTimeout {
			recentCount++
		}
	}
	return recentCount > copyCount/2
}

// HasAwaitedVault is true for good once a vault node has compared its history with this store's, isUnneeded has held, or
// vaultReportTimeout has passed since the first call.
func (s *Store) HasAwaitedVault(isUnneeded func() bool) bool {
	c := &s.copyReports
	if !c.isAwaited.Load() {
		now := s.options.Clock.Monotonic()
		c.waitDeadline.CompareAndSwap(0, int64(now+vaultReportTimeout))
		if s.options.ArchiveCopyCount == 0 || now >= time.Duration(c.waitDeadline.Load()) || isUnneeded() {
			c.isAwaited.Store(true)
		}
	}
	return c.isAwaited.Load()
}

// ListReachableCopies returns the vault copies that have lately called this store. isComplete is false if the store has
// not run for long enough to have heard from all that can reach it.
func (s *Store) ListReachableCopies() (names []string, isComplete bool) {
	c, now := &s.copyReports, s.options.Clock.Monotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range c.reports {
		if now-report.contactTime < copyContactTimeout {
			names = append(names, report.name)
		}
	}
	slices.Sort(names)
	return names, now-c.startTime >= copyContactTimeout
}

// ListSilentCopies returns the vault copies that have lately reported other shards, but not this one. Its node is then unreachable.
func (s *Store) ListSilentCopies(shard uint32) []string {
	return s.copyReports.listSilentCopies(shard, s.options.Clock.Monotonic())
}

func (c *copyReports) listSilentCopies(shard uint32, now time.Duration) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range c.reports {
		headTime, isReported := report.headTimes[shard]
		if len(report.headTimes) > 0 && now-report.lastHeadTime < copyContactTimeout && (!isReported || now-headTime >= copyContactTimeout) {
			names = append(names, report.name)
		}
	}
	return names
}

// ListArchivedPositions returns the heads that vault copies have reported since the store started.
func (s *Store) ListArchivedPositions() (positions []*nodepb.WitnessedPosition) {
	s.copyReports.mutex.Lock()
	defer s.copyReports.mutex.Unlock()
	for _, report := range s.copyReports.reports {
		for shard, head := range report.heads {
			positions = append(positions, &nodepb.WitnessedPosition{Shard: shard, Witness: "vault:" + report.name, Position: head})
		}
	}
	return positions
}
