package freshness

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Link is the gateway's end of one ordered stream of rounds to one store. The store answers each round, and lists only
// the shards whose reply has changed. A response therefore repeats the last reply of every other shard (rule 19).
// A Link is safe for concurrent use.
type Link struct {
	set   *LinkSet
	voter uint64
	// answeredTime is the monotonic send time of the last round that the store has answered.
	answeredTime atomic.Int64
	isSuperseded atomic.Bool
	// incarnationTime is answeredTime at the last change of any incarnation. A replaced reply until then may be a superseded process's.
	incarnationTime atomic.Int64
	// incarnations has the store's own incarnation, and the highest that it knows of each other store. set.mutex guards it.
	incarnations map[uint64]uint64

	mutex sync.Mutex
	// unanswered has the send times of the rounds in progress, oldest first.
	unanswered []time.Duration
}

// LinkSet holds a gateway's newest Link to each store. The zero value is ready, and it is safe for concurrent use.
type LinkSet struct {
	mutex   sync.Mutex
	byVoter map[uint64]*Link
}

// Open returns the Link of a new stream, on which the store knows no probe yet.
func (s *LinkSet) Open(voter uint64) *Link {
	opened := &Link{set: s, voter: voter}
	opened.answeredTime.Store(math.MinInt64)
	s.Remove(voter)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byVoter == nil {
		s.byVoter = make(map[uint64]*Link)
	}
	s.byVoter[voter] = opened
	return opened
}

// Remove stops counting the voter's Link, and forgets the incarnations that it has named.
func (s *LinkSet) Remove(voter uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed := s.byVoter[voter]; removed != nil {
		removed.isSuperseded.Store(true)
		delete(s.byVoter, voter)
	}
}

// recordIncarnations marks each link for which another store knows a later process, whose log may be longer (rule 14).
func (s *LinkSet) recordIncarnations(source *Link, incarnations map[uint64]uint64, mayUnmark bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source.incarnations = incarnations
	for voter, link := range s.byVoter {
		link.incarnationTime.Store(max(link.answeredTime.Load(), 0))
		own, isSuperseded := link.incarnations[voter], !mayUnmark && link.isSuperseded.Load()
		for _, other := range s.byVoter {
			isSuperseded = isSuperseded || own != 0 && other.incarnations[voter] > own
		}
		link.isSuperseded.Store(isSuperseded)
	}
}

// GetAnsweredTime returns the monotonic send time of the last round that the store has answered.
func (l *Link) GetAnsweredTime() time.Duration { return time.Duration(l.answeredTime.Load()) }

// hasAnsweredSince implements rule 1. A stopped clock gives equal readings, which prove no order.
func (l *Link) hasAnsweredSince(arrival time.Duration) bool { return l.GetAnsweredTime() > arrival }

// StartRound records a round that the caller sends after it has read now. It returns false if the link is congested, and the
// caller must then send nothing.
func (l *Link) StartRound(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := len(l.unanswered)
	if count >= maxOutstandingRequests || count > 0 && !isSpaced(now, l.unanswered[0], l.unanswered[count-1]) {
		return false
	}
	l.unanswered = append(l.unanswered, now)
	return true
}

// MeasureOldestRound returns the age of the oldest round in progress, or zero.
func (l *Link) MeasureOldestRound(now time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unanswered) == 0 {
		return 0
	}
	return now - l.unanswered[0]
}

// ReceiveResponse consumes the response to the oldest round in progress, or returns false if there is none. incarnations is
// empty unless it has changed. deliverReplies passes the replies to their holders, and reports whether the response has
// every changed one. Calls must not overlap.
func (l *Link) ReceiveResponse(incarnations map[uint64]uint64, deliverReplies func() (isComplete bool)) bool {
	sendTime, found := l.takeOldestRound()
	if !found {
		return false
	}
	if len(incarnations) > 0 {
		// Queries run meanwhile. None may count a new reply without these marks, or an old reply whose mark they remove.
		l.set.recordIncarnations(l, incarnations, false)
		defer l.set.recordIncarnations(l, incarnations, true)
	}
	// Rule 19: the round counts only once the holders have the replies that changed.
	if deliverReplies() {
		l.answeredTime.Store(int64(sendTime))
	}
	return true
}

func (l *Link) takeOldestRound() (sendTime time.Duration, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unanswered) == 0 {
		return 0, false
	}
	sendTime = l.unanswered[0]
	l.unanswered = l.unanswered[:copy(l.unanswered, l.unanswered[1:])]
	return sendTime, true
}
