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
}

// admitMessage reports whether to serve a message that was read at the monotonic time now.
func (b *checkBacklog) admitMessage(marker inputMarker, now time.Duration, checkCount int, isOverloaded bool) bool {
	if !isOverloaded {
		*b = checkBacklog{lastMessageTime: now}
		return true
	}
	b.lastMessageTime, b.age, b.checkCount = now, b.age+min(now-b.lastMessageTime, maxCountedGap), b.checkCount+checkCount
	if b.age < minMarkInterval || b.checkCount < minChecksPerMark {
		return true
	}
	if marker.AdvanceInputMark() {
		b.age, b.checkCount = 0, 0
	}
	return b.age <= maxCheckBacklogAge
}
