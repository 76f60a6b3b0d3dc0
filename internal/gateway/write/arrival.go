package write

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
)

// commitTimeResolution is how far a shard's entry in shardCommitTimes may be behind, which bounds the rate of copies.
const commitTimeResolution = 5 * time.Second

// shardCommitTimes holds a recent commit time of each shard, however far it is ahead of the clocks. The zero value
// is ready to use, and it is safe for concurrent use.
type shardCommitTimes struct {
	// current is indexed by shard number. The slice is replaced, never modified, so that a write can keep it.
	current atomic.Pointer[commitTimeList]
}

type commitTimeList []int64

// countShards returns a bound on the numbers of the shards with a commit time. l may be nil.
func (l *commitTimeList) countShards() int {
	if l == nil {
		return 0
	}
	return len(*l)
}

// getTime returns zero for a shard without a commit time. l may be nil.
func (l *commitTimeList) getTime(shard uint32) int64 {
	if int(shard) >= l.countShards() {
		return 0
	}
	return (*l)[shard]
}

func (t *shardCommitTimes) recordTime(shard uint32, commitTime int64) {
	t.replaceTime(shard, commitTime, func(previous int64) bool { return commitTime-previous >= int64(commitTimeResolution) })
}

// lowerTime takes the commit time of a leader's update, or zero. A recovery may have lost later ones that were ahead of the clocks.
func (t *shardCommitTimes) lowerTime(shard uint32, commitTime int64) {
	t.replaceTime(shard, commitTime, func(previous int64) bool { return registry.CheckWriteDelay(commitTime, previous) != nil })
}

func (t *shardCommitTimes) replaceTime(shard uint32, commitTime int64, isOutdated func(previous int64) bool) {
	for previous := t.current.Load(); isOutdated(previous.getTime(shard)); previous = t.current.Load() {
		var next commitTimeList
		if previous != nil {
			next = append(next, *previous...)
		}
		next = append(next, make(commitTimeList, max(int(shard)+1-len(next), 0))...)
		next[shard] = commitTime
		t.current.CompareAndSwap(previous, &next)
	}
}

// writeArrival is what the gateway knew of the time when a write reached it. Its integer times are Unix nanoseconds.
//
// A shard's leader compares the arrival time with the commit time. A gateway whose clocks have stopped may therefore
// accept a late attempt, but then its arrival time is as old, and the leader refuses it. See journal/delayed-writes.md.
type writeArrival struct {
	// attemptTime is the caller's, or zero.
	attemptTime int64
	// clockTime and latestClockTime are the most likely and the latest time that the clocks allow.
	clockTime, latestClockTime int64
	commitTimes                *commitTimeList
	monotonicTime              time.Time
	// topologyVersion is below the epoch of every later recovery.
	topologyVersion uint64
}

// writeClock dates the arrival of writes. It is safe for concurrent use.
type writeClock struct {
	majorityTime *clock.Majority
	// observedCommitTime is the highest plausible commit time that the gateway has seen.
	observedCommitTime atomic.Int64
	commitTimes        shardCommitTimes
	pauses             pauseDetector
}

// stampWrite must precede every wait of the write.
func (w *Writer) stampWrite(attemptTime int64) writeArrival {
	now := w.majorityTime.ReadForWrites()
	return writeArrival{
		attemptTime: attemptTime, clockTime: now.Earliest, latestClockTime: now.Latest, commitTimes: w.commitTimes.current.Load(),
		monotonicTime: time.Now(), topologyVersion: w.options.Topology.Get().GetVersion(),
	}
}

// stampUnaryWrite is stampWrite for the attempt time in a call's metadata.
func (w *Writer) stampUnaryWrite(ctx context.Context) (writeArrival, error) {
	attemptTime, err := requestid.ReadAttemptTime(ctx)
	return w.stampWrite(attemptTime), err
}

// CheckCallDelay refuses a unary call that may have left its caller too long ago. It is for the changes that are not writes.
func (w *Writer) CheckCallDelay(ctx context.Context) error {
	arrival, err := w.stampUnaryWrite(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(registry.CheckAttemptTime(arrival.attemptTime, arrival.clockTime), w.checkConnectionAge(ctx, arrival))
}

// computeTime returns the arrival time for one shard. After the clocks have stepped back, the commit times are ahead of
// them, but only in the shards that committed before the step.
func (a writeArrival) computeTime(shard uint32) int64 {
	return max(a.clockTime, a.commitTimes.getTime(shard))
}

// computeTopologyVersion returns a version below the epoch of every recovery since the attempt left its caller, which may
// be long before its arrival if this process was paused. An epoch is a time in microseconds; one in the future says nothing.
func (a writeArrival) computeTopologyVersion() uint64 {
	if a.attemptTime <= 0 || a.topologyVersion > uint64(a.latestClockTime/int64(time.Microsecond)) {
		return a.topologyVersion
	}
	return min(a.topologyVersion, uint64(a.attemptTime/int64(time.Microsecond)+clock.MaxSkew.Microseconds()))
}

// checkAttemptTime refuses a write that left its caller too long before its arrival time for any of its parts.
func (a writeArrival) checkAttemptTime(parts []*writePart) error {
	for _, part := range parts {
		if err := registry.CheckAttemptTime(a.attemptTime, a.computeTime(part.shard.number)); err != nil {
			return err
		}
	}
	return nil
}

// readWriteTime returns the time for writes. Commit times follow the same.
func (c *writeClock) readWriteTime() time.Time {
	return time.Unix(0, c.majorityTime.ReadForWrites().Earliest)
}

// GetObservedCommitTime returns a time that the commit time of every later write should exceed.
func (w *Writer) GetObservedCommitTime() int64 { return w.observedCommitTime.Load() }

// ObserveUpdate takes the commit time of a leader's update, and the latest time that the clocks allowed at its receipt.
func (w *Writer) ObserveUpdate(shard uint32, commitTime, now int64) {
	w.observeCommitTime(shard, commitTime, now)
	w.commitTimes.lowerTime(shard, commitTime)
}

// observeCommitTime raises the commit times that the gateway passes with writes. observedCommitTime ignores one beyond
// the allowed skew, which no leader would adopt and which would hide every valid one.
func (c *writeClock) observeCommitTime(shard uint32, commitTime, now int64) {
	c.commitTimes.recordTime(shard, commitTime)
	if commitTime <= now+2*int64(clock.MaxSkew) {
		storeMaximum(&c.observedCommitTime, commitTime)
	}
}

func storeMaximum(target *atomic.Int64, value int64) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
