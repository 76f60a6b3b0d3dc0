package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

const (
	// maxVaultNodes bounds the nodes whose reports a store keeps.
	maxVaultNodes = 1024
	// maxReportedBytes keeps sums of reported sizes from overflowing.
	maxReportedBytes = 1 << 60
	// A node's shard counts as following the log if its head has advanced within headStallTimeout, and is less than
	// maxFollowingLag behind. One that is stopped or refilling must delay no restore.
	headStallTimeout = 10 * time.Second
	maxFollowingLag  = time.Minute
)

// vaultNodeTable holds the space and the progress of the vault nodes that have called within copyContactTimeout. Times
// are monotonic readings. The zero value is ready to use, and it is safe for concurrent use.
type vaultNodeTable struct {
	mutex sync.Mutex
	nodes map[string]vaultNodeReport
}

type vaultNodeReport struct {
	copyName    string
	isOnlyCopy  bool
	contactTime time.Duration
	space       *nodepb.ArchiveSpace
	shards      map[uint32]shardProgress
}

type shardProgress struct {
	sequence   uint64
	commitTime int64
	// stallTime is when the head will have stood still for headStallTimeout.
	stallTime time.Duration
}

// archiveSpace is the storage of a vault copy's fullest node, in bytes of entries.
type archiveSpace struct{ usableBytes, totalBytesPerShard int64 }

func (t *vaultNodeTable) recordReport(now time.Duration, caller pki.Identity, request *nodepb.AcknowledgeArchiveRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes == nil {
		t.nodes = make(map[string]vaultNodeReport)
	}
	key := caller.Copy + "/" + caller.Name
	previous, isKnown := t.nodes[key]
	if !isKnown && len(t.nodes) >= maxVaultNodes {
		return
	}
	report := vaultNodeReport{
		copyName: caller.Copy, isOnlyCopy: request.GetOnlyCopy(), contactTime: now, space: request.GetSpace(), shards: map[uint32]shardProgress{},
	}
	for shard, head := range request.GetHeads() {
		progress := previous.shards[shard]
		if head.GetSequence() != progress.sequence {
			progress = shardProgress{sequence: head.GetSequence(), commitTime: head.GetCommitTime(), stallTime: now + headStallTimeout}
		}
		report.shards[shard] = progress
	}
	t.nodes[key] = report
}

func (t *vaultNodeTable) removeSilentNodes(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.nodes, func(_ string, report vaultNodeReport) bool { return now-report.contactTime >= copyContactTimeout })
}

// hasOnlyOneCopy reports whether some node has called, and none of them knows another copy.
func (t *vaultNodeTable) hasOnlyOneCopy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, report := range t.nodes {
		if !report.isOnlyCopy {
			return false
		}
	}
	return len(t.nodes) > 0
}

// findSpace returns the median space of the copies, and of two the larger, so that one small or faulty copy refuses no write.
func (t *vaultNodeTable) findSpace() (space archiveSpace, isReported bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byCopy := map[string]archiveSpace{}
	for _, report := range t.nodes {
		reported := archiveSpace{
			usableBytes:        int64(min(report.space.GetUsableBytes(), maxReportedBytes)),
			totalBytesPerShard: int64(min(report.space.GetTotalBytes(), maxReportedBytes)) / int64(max(len(report.shards), 1)),
		}
		if fullest, found := byCopy[report.copyName]; report.space != nil && (!found || reported.usableBytes < fullest.usableBytes) {
			byCopy[report.copyName] = reported
		}
	}
	if len(byCopy) == 0 {
		return archiveSpace{}, false
	}
	spaces := slices.SortedFunc(maps.Values(byCopy), func(left, right archiveSpace) int { return cmp.Compare(right.usableBytes, left.usableBytes) })
	return spaces[(len(spaces)-1)/2], true
}

// findSlowestSequence returns the lowest head among the nodes that follow the shard, or math.MaxUint64 if none does.
func (t *vaultNodeTable) findSlowestSequence(now time.Duration, shard uint32, committed *logentry.Position) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slowest := uint64(math.MaxUint64)
	for _, report := range t.nodes {
		progress, found := report.shards[shard]
		if found && now < progress.stallTime && time.Duration(committed.GetCommitTime()-progress.commitTime) < maxFollowingLag {
			slowest = min(slowest, progress.sequence)
		}
	}
	return slowest
}
