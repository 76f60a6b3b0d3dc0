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
	// maxHoldDuration is the time for which a leader may hold a priority without a break, and not count as blocked.
	maxHoldDuration = 2 * time.Second
)

// applyLimit decides which priorities a leader holds back for the applier. It is not safe for concurrent use.
type applyLimit struct {
	// proposedSequences has the end of the last proposal with a job of each priority.
	proposedSequences [priorityCount]uint64
	isHeld            [priorityCount]bool
	// holdTimes has the start of each hold.
	holdTimes [priorityCount]time.Duration
}

// applyBacklog is the state of the appliers.
type applyBacklog struct {
	// storeBytes is the store's apply queue, and shardBytes the shard's entries after appliedSequence.
	storeBytes      int64
	shardBytes      int
	appliedSequence uint64
}

// update sets isHeld, and reports whether a hold has lasted for maxHoldDuration.
func (a *applyLimit) update(now time.Duration, backlog applyBacklog) (isStalled bool) {
	for _, priority := range [...]Priority{PriorityRevocationBatch, PriorityWrite, PriorityBatch} {
		isHeld := a.mustHold(priority, backlog)
		if !isHeld || !a.isHeld[priority] {
			a.holdTimes[priority] = now
		}
		a.isHeld[priority] = isHeld
		isStalled = isStalled || now-a.holdTimes[priority] >= maxHoldDuration
	}
	return isStalled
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
	isStalled = l.applyLimit.update(l.options.Clock.Monotonic(), backlog)
	if l.queue.isHeld = l.applyLimit.isHeld; l.queue.isHeld != [priorityCount]bool{} {
		wakeup.Signal(l.replica.applier.urgent)
	}
	return isStalled
}
