package gateway

import (
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

const (
	// maxCheckBacklogAge is how long a stream may take to reach its input mark. A check that is served has then queued for
	// at most twice that.
	maxCheckBacklogAge = freshness.QueryTimeout / 2
	// maxCountedGap is the most that the time between two messages adds to that age, since either process may have been paused.
	maxCountedGap = maxCheckBacklogAge / 4
	// targetCheckBacklogAge is how long a stream whose excess is being refused should take to reach its mark.
	targetCheckBacklogAge = maxCheckBacklogAge * 3 / 4
	// A mark costs a PING, so it is advanced only after both minMarkInterval and minChecksPerMark.
	minMarkInterval  = 100 * time.Millisecond
	minChecksPerMark = 256
)

// inputMarker is implemented by grpcserver.Call.
type inputMarker interface {
	AdvanceInputMark() bool
}

// checkBacklog selects the messages of one stream that an overloaded gateway refuses. A stream is read in order, so a caller
// that sends more than it is served would otherwise get every answer after its timeout. See journal/bug-overloaded-stream-answers-late.md.
type checkBacklog struct {
	lastMessageTime time.Duration
	// age and checkCount are counted from the last advance of the mark.
	age        time.Duration
	checkCount int
	// refusalTime is the part of maxCheckBacklogAge that is reserved for refusing the rest of the backlog. What the caller
	// sends meanwhile waits too, and would otherwise be served late.
	refusalTime time.Duration
	isRefusing  bool
}

// admitMessage reports whether to serve a message that was read at the monotonic time now.
func (b *checkBacklog) admitMessage(marker inputMarker, now time.Duration, checkCount int, isOverloaded bool) bool {
	if !isOverloaded {
		*b = checkBacklog{lastMessageTime: now}
		return true
	}
	b.addGap(now, maxCountedGap)
	b.checkCount += checkCount
	if !b.isRefusing && (b.age < minMarkInterval || b.refusalTime == 0 && b.checkCount < minChecksPerMark) {
		return true
	}
	if marker.AdvanceInputMark() {
		*b = checkBacklog{lastMessageTime: now, refusalTime: maxCheckBacklogAge - b.computeNextServingTime()}
	}
	b.isRefusing = b.age >= maxCheckBacklogAge-b.refusalTime
	return !b.isRefusing
}

// countPacingDelay follows a message's wait in the pacer, which among thousands of streams exceeds maxCountedGap without any pause.
// runningTime is the part of that wait in which the gateway was not paused.
func (b *checkBacklog) countPacingDelay(now, runningTime time.Duration) {
	b.addGap(now, runningTime+maxCountedGap)
}

// addGap takes the time since lastMessageTime for a pause if it exceeds maxGap.
func (b *checkBacklog) addGap(now, maxGap time.Duration) {
	gap := now - b.lastMessageTime
	if gap > maxGap {
		gap, b.refusalTime = maxGap, 0
	}
	b.lastMessageTime, b.age = now, b.age+gap
}

// computeNextServingTime returns how long to serve after a mark. The oldest message that follows the mark has waited for b.age.
func (b *checkBacklog) computeNextServingTime() time.Duration {
	servingTime := maxCheckBacklogAge - b.refusalTime
	switch {
	case !b.isRefusing:
		return min(2*servingTime, maxCheckBacklogAge)
	case b.refusalTime > 0 && b.age > maxCheckBacklogAge:
		return 0
	default:
		servedFraction := float64(servingTime) / float64(max(b.age, servingTime, 1))
		return max(time.Duration(servedFraction*float64(targetCheckBacklogAge)), minMarkInterval)
	}
}
