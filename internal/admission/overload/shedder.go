package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An overload begins once checks have been older than standingAge for a whole interval, which no short burst causes.
	standingAge = 250 * time.Millisecond
	interval    = 100 * time.Millisecond
	// During an overload, checks older than targetAge are refused. It ends after recoveryTime without one.
	targetAge    = 25 * time.Millisecond
	recoveryTime = 500 * time.Millisecond
	// checksPerTurn of each connection are always served. Reading and answering them costs more than the checks do, so
	// refusing them would lower the goodput and not shorten the queue.
	checksPerTurn = 8
	// A principal is always served 1/guaranteedShareDivisor of an equal share, however long the others make the queue.
	guaranteedShareDivisor = 2
	// A refusal costs about a tenth of an answer, so without a bound a large enough flood would leave no goodput. Each served
	// check permits refusalsPerCheck, saved up to maxRefusalCredit. The rest of the excess then waits in its callers' flow
	// control, where a Go client refuses it at no cost. Checks older than maxAge need no credit.
	refusalsPerCheck = 5
	maxRefusalCredit = 1 << 20
	maxAge           = time.Second
)

// Message is a request, or a stream's message, that has left the queue.
type Message struct {
	// Age is the time for which it has waited.
	Age        time.Duration
	CheckCount int
	// TurnCheckCount adds the earlier checks that the connection's present turn has read.
	TurnCheckCount int
}

// Shedder selects the checks that an overloaded gateway refuses, so that the others are answered in time. The zero value is
// ready. It is safe for concurrent use.
type Shedder struct {
	// IsSaturated reports whether the gateway lacks processors. If not, a queue is that of a caller which pipelines its checks,
	// and only maxAge starts an overload. Nil always reports true.
	IsSaturated func() bool

	isOverloaded atomic.Bool

	mutex sync.Mutex
	pause pauseAllowance
	// Checks above the present limit on their age have been seen from firstLateTime to lastLateTime, less than recoveryTime
	// apart. Large messages are read in bursts, between which the gateway serves them.
	firstLateTime, lastLateTime time.Duration
	// servedCounts has each principal's checks since intervalTime.
	servedCounts map[string]int
	intervalTime time.Duration
	// guaranteedCount follows from the previous interval.
	guaranteedCount int
	refusalCredit   int
}

// Admit reports whether to serve a message at the monotonic time now. getPrincipal is called only during an overload.
func (s *Shedder) Admit(now time.Duration, message Message, getPrincipal func() string) bool {
	if !s.isOverloaded.Load() && message.Age < standingAge {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message.Age = s.pause.subtractPause(now, message.Age)
	if !s.observeAge(now, message.Age) {
		return true
	}
	if now-s.intervalTime >= interval {
		s.startInterval(now)
	}
	principal := getPrincipal()
	servedCount := s.servedCounts[principal] + message.CheckCount
	isLate := message.Age >= maxAge || message.Age >= targetAge && s.refusalCredit > 0
	if isLate && message.TurnCheckCount > checksPerTurn && servedCount > s.guaranteedCount {
		s.refusalCredit = max(s.refusalCredit-message.CheckCount, 0)
		return false
	}
	s.refusalCredit = min(s.refusalCredit+refusalsPerCheck*message.CheckCount, maxRefusalCredit)
	s.servedCounts[principal] = servedCount
	return true
}

// ObservePause takes a time in which the process did not run, and which has just ended.
func (s *Shedder) ObservePause(now, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pause.recordPause(now, duration)
}

// isStanding requires the mutex.
func (s *Shedder) isStanding(now, age time.Duration) bool {
	return age >= maxAge || age >= s.pause.getStandingAge(now) && (s.IsSaturated == nil || s.IsSaturated())
}

// observeAge requires the mutex.
func (s *Shedder) observeAge(now, age time.Duration) (isOverloaded bool) {
	isOverloaded = s.isOverloaded.Load() && now-s.lastLateTime < recoveryTime
	if isOverloaded && age >= targetAge || s.isStanding(now, age) {
		if now-s.lastLateTime >= recoveryTime {
			s.firstLateTime = now
		}
		s.lastLateTime = max(s.lastLateTime, now)
		isOverloaded = isOverloaded || now-s.firstLateTime >= interval
	}
	if isOverloaded != s.isOverloaded.Load() {
		s.isOverloaded.Store(isOverloaded)
		s.servedCounts, s.intervalTime, s.refusalCredit = nil, now-interval, maxRefusalCredit
	}
	return isOverloaded
}

// startInterval requires the mutex.
func (s *Shedder) startInterval(now time.Duration) {
	total := 0
	for _, count := range s.servedCounts {
		total += count
	}
	s.guaranteedCount = total / max(len(s.servedCounts), 1) / guaranteedShareDivisor
	s.servedCounts, s.intervalTime = make(map[string]int, len(s.servedCounts)), now
}
