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
	// selectedShards is that of the node that findSpace has last selected.
	selectedShards map[uint32]shardProgress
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

// findSpace selects each copy's fullest node, and of those the median, or of two the emptier, so that one small or faulty copy
// refuses no write. A node's space already excludes the entries through its heads. pendingBytes is the size of the later ones,
// which countBytesAfter supplies. Without a recent report, it is that of the node that was selected last.
func (t *vaultNodeTable) findSpace(countBytesAfter func(shard uint32, sequence uint64) int64) (space archiveSpace, pendingBytes int64, isReported bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	countPendingBytes := func(shards map[uint32]shardProgress) (byteCount int64) {
		for shard, head := range shards {
			byteCount += countBytesAfter(shard, head.sequence)
		}
		return byteCount
	}
	type candidate struct {
		report                    vaultNodeReport
		usableBytes, pendingBytes int64
	}
	compareRemaining := func(left, right candidate) int {
		return cmp.Compare(left.usableBytes-left.pendingBytes, right.usableBytes-right.pendingBytes)
	}
	byCopy := map[string]candidate{}
	for _, report := range t.nodes {
		node := candidate{report, int64(min(report.space.GetUsableBytes(), maxReportedBytes)), countPendingBytes(report.shards)}
		if fullest, found := byCopy[report.copyName]; report.space != nil && (!found || compareRemaining(node, fullest) < 0) {
			byCopy[report.copyName] = node
		}
	}
	if len(byCopy) == 0 {
		return archiveSpace{}, countPendingBytes(t.selectedShards), false
	}
	median := slices.SortedFunc(maps.Values(byCopy), compareRemaining)[len(byCopy)/2]
	t.selectedShards = median.report.shards
	totalBytes := int64(min(median.report.space.GetTotalBytes(), maxReportedBytes))
	return archiveSpace{median.usableBytes, totalBytes / int64(max(len(median.report.shards), 1))}, median.pendingBytes, true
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
