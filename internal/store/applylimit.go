package store

import (
	"runtime"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// A write is acknowledged before it is applied, so only these limits slow its caller down to the speed of the state database. A full
// apply queue would stop every commit, and with them revocations and checks. See journal/batch-admission.md.
const (
	// From batchBacklogBytesPerCore in a store's apply queue, up to applyBacklogBytes, a shard has one unapplied proposal of batches
	// at a time. That keeps the lag, for which reads wait, at a few hundred milliseconds.
	batchBacklogBytesPerCore = 16 << 20
	// maxBatchInFlightBytes of one shard have the same effect, which leaves single writes a part of maxInFlightBytes.
	maxBatchInFlightBytes = 16 << 20
	// writeBacklogBytes in the store's queue have that effect on single writes.
	writeBacklogBytes = maxApplyQueueBytes / 2
	// From maxBatchBacklogBytes on, a store proposes no batch. The entries of the shards that it follows can cause that.
	maxBatchBacklogBytes = maxApplyQueueBytes * 5 / 8
	// maxApplyPause outlasts the write stalls of Pebble, which a flood causes.
	maxApplyPause = 2 * time.Second
)

// applyLimit decides which priorities a leader holds back for the applier. It is not safe for concurrent use.
type applyLimit struct {
	// proposedSequences has the end of the last proposal with a job of each priority.
	proposedSequences [priorityCount]uint64
	isHeld            [priorityCount]bool
	// lastBacklog is the argument of the last update.
	lastBacklog applyBacklog
	// progressTime is when the shard last applied an entry, or had none to apply.
	progressTime time.Duration
	// openTime is when the store last took batches.
	openTime time.Duration
}

// applyBacklog is the state of the appliers.
type applyBacklog struct {
	// storeBytes is the store's apply queue, and shardBytes the shard's entries after appliedSequence.
	storeBytes      int64
	shardBytes      int
	appliedSequence uint64
	// isFull is set if the shard takes no write at all.
	isFull bool
}

// update sets isHeld, and reports whether requests would wait for an applier that has stalled. One that is only slower than
// a flood has not, and would be as slow under any leader.
func (a *applyLimit) update(now time.Duration, backlog applyBacklog) (isStalled bool) {
	if a.lastBacklog.shardBytes == 0 || backlog.appliedSequence != a.lastBacklog.appliedSequence {
		a.progressTime = now
	}
	if min(backlog.storeBytes, a.lastBacklog.storeBytes) < maxBatchBacklogBytes {
		a.openTime = now
	}
	a.lastBacklog = backlog
	for _, priority := range [...]Priority{PriorityRevocationBatch, PriorityWrite, PriorityBatch} {
		a.isHeld[priority] = a.mustHold(priority, backlog)
	}
	return (backlog.isFull || a.isHeld != [priorityCount]bool{}) && now-min(a.progressTime, a.openTime) >= maxApplyPause
}

func (a *applyLimit) mustHold(priority Priority, backlog applyBacklog) bool {
	hasUnappliedProposal := backlog.appliedSequence < a.proposedSequences[priority]
	if priority == PriorityWrite {
		return hasUnappliedProposal && backlog.storeBytes >= writeBacklogBytes
	}
	// The first comparison spares the usual proposal a lock of the runtime.
	isStoreBehind := backlog.storeBytes >= batchBacklogBytesPerCore && backlog.storeBytes >= computeBatchBacklogBytes()
	return backlog.storeBytes >= maxBatchBacklogBytes || hasUnappliedProposal && (isStoreBehind || backlog.shardBytes >= maxBatchInFlightBytes)
}

func computeBatchBacklogBytes() int64 {
	return min(int64(runtime.GOMAXPROCS(0))*batchBacklogBytesPerCore, applyBacklogBytes)
}

// updateHolds reports whether the applier has stalled the leader. It requires l.mutex.
func (l *leader) updateHolds() (isStalled bool) {
	backlog := applyBacklog{storeBytes: l.replica.store.unappliedBytes.Load(), shardBytes: l.overlay.ByteCount(), appliedSequence: l.appliedSequence}
	backlog.isFull = backlog.shardBytes >= maxInFlightBytes[PriorityWrite]
	isStalled = l.applyLimit.update(l.options.Clock.Monotonic(), backlog)
	if l.queue.isHeld = l.applyLimit.isHeld; l.queue.isHeld != [priorityCount]bool{} {
		wakeup.Signal(l.replica.applier.urgent)
	}
	return isStalled
}
