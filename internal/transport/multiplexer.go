package transport

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	// maxCorkDuration bounds how long a message waits for Cork.Release, so a blocked holder delays nobody for longer.
	maxCorkDuration = 400 * time.Microsecond
	// maxStallDuration is how long a handler or task may keep its goroutine from other streams and tasks.
	maxStallDuration = time.Millisecond
)

// Multiplexer carries the small messages of all direct streams between this node and a peer on one shared link in each
// direction, which usually are one connection. Messages that are sent together then cost one system call and one wake-up at the peer, whose reader runs their
// handlers in turn. Each stream keeps its own connection for its authorization, status, failure detection and large
// messages, and its order across both. See journal/shared-links.md.
//
// A nil Multiplexer shares nothing. It is safe for concurrent use. Lock order: outboundLink.writeMutex, mutex,
// inboundLink.mutex, inboxMutex or inbox.mutex.
type Multiplexer struct {
	pool *Pool
	// id tells this process from the node's earlier ones.
	id uint64
	// isServing is set once the node listener accepts links.
	isServing atomic.Bool

	inboxMutex  sync.RWMutex
	inboxes     map[uint64]*inbox
	lastInboxID uint64

	mutex         sync.Mutex
	outboundLinks map[linkKey]*outboundLink
	inboundLinks  []*inboundLink
	// stagedLinks are those with unsent messages. timer expires at timerDeadline, which is at or before
	// their deadlines and that of the tasks, or never if that is zero.
	stagedLinks   []*outboundLink
	timer         nonblocking.Timer
	timerDeadline time.Time
	// corkCount counts the unreleased corks of corkGeneration, which all end at corkDeadline.
	corkCount      int
	corkGeneration uint64
	corkDeadline   time.Time
	// runnerCount counts the goroutines of runnerGeneration, each of which will look at tasks again.
	tasks            []task
	runnerCount      int
	runnerGeneration uint64
	runnerStartTime  time.Time
	// nextStallCheck is when the inbound links are next examined.
	nextStallCheck time.Time
}

func newMultiplexer(pool *Pool) *Multiplexer {
	m := &Multiplexer{pool: pool, id: rand.Uint64(), inboxes: map[uint64]*inbox{}, outboundLinks: map[linkKey]*outboundLink{}}
	m.timer = nonblocking.NewTimer(m.handleTimer)
	return m
}

// RegisterService makes server accept the peers' links, and so turns sharing on. It must precede Serve.
func (m *Multiplexer) RegisterService(server *NodeServer) {
	server.multiplexer, server.directHandlers[linkMethod] = m, m.serveLink
	m.isServing.Store(true)
}

// Cork is one holder's request to delay the node's shared links. The zero value is released.
type Cork struct {
	multiplexer *Multiplexer
	generation  uint64
}

// Cork holds back the messages on shared links until every holder has called Release, for at most maxCorkDuration.
func (m *Multiplexer) Cork() Cork {
	if m == nil {
		return Cork{}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); !m.isCorked(now) {
		m.corkCount, m.corkGeneration, m.corkDeadline = 0, m.corkGeneration+1, now.Add(maxCorkDuration)
	}
	m.corkCount++
	return Cork{m, m.corkGeneration}
}

// isCorked requires m.mutex.
func (m *Multiplexer) isCorked(now time.Time) bool {
	return m.corkCount > 0 && now.Before(m.corkDeadline)
}

// Release is called once. It may write to sockets, but waits for no peer.
func (c Cork) Release() {
	m := c.multiplexer
	if m == nil {
		return
	}
	m.mutex.Lock()
	if c.generation == m.corkGeneration {
		if m.corkCount--; m.corkCount == 0 {
			m.flushAndUnlock(func(link *outboundLink) bool { return link.isDue })
			return
		}
	}
	m.mutex.Unlock()
}

// scheduleAndUnlock has the link's staged messages sent within maxDelay, or as soon as no cork is held if that is zero.
func (m *Multiplexer) scheduleAndUnlock(link *outboundLink, now time.Time, maxDelay time.Duration) {
	deadline := now.Add(maxDelay)
	if maxDelay == 0 {
		link.isDue, deadline = true, m.corkDeadline
	}
	if link.deadline.IsZero() {
		link.deadline, m.stagedLinks = now.Add(time.Hour), append(m.stagedLinks, link)
	}
	if maxDelay == 0 && !m.isCorked(now) {
		m.flushLinkAndUnlock(link)
		return
	}
	if deadline.Before(link.deadline) {
		link.deadline = deadline
		m.updateTimer()
	}
	m.mutex.Unlock()
}

func (m *Multiplexer) handleTimer() {
	m.mutex.Lock()
	now := time.Now()
	m.timerDeadline = time.Time{}
	m.flushAndUnlock(func(link *outboundLink) bool { return !now.Before(link.deadline) })
}

func (m *Multiplexer) flushLinkAndUnlock(target *outboundLink) {
	m.flushAndUnlock(func(link *outboundLink) bool { return link == target })
}

// flushAndUnlock sends the messages of the selected staged links.
func (m *Multiplexer) flushAndUnlock(isSelected func(*outboundLink) bool) {
	selected := make([]*outboundLink, 0, 8)
	m.stagedLinks = slices.DeleteFunc(m.stagedLinks, func(link *outboundLink) bool {
		if !isSelected(link) {
			return false
		}
		link.isDue, link.deadline, selected = false, time.Time{}, append(selected, link)
		return true
	})
	m.replaceStalledRunners()
	m.updateTimer()
	m.mutex.Unlock()
	for _, link := range selected {
		link.writeFrame()
	}
}

// updateTimer requires m.mutex.
func (m *Multiplexer) updateTimer() {
	earliest := m.getTaskDeadline()
	for _, link := range m.stagedLinks {
		if earliest.IsZero() || link.deadline.Before(earliest) {
			earliest = link.deadline
		}
	}
	switch {
	case earliest.IsZero() && !m.timerDeadline.IsZero():
		m.timer.Stop()
	case !earliest.IsZero() && (m.timerDeadline.IsZero() || earliest.Before(m.timerDeadline) || earliest.Sub(m.timerDeadline) > maxStallDuration/2):
		m.timer.Reset(time.Until(earliest))
	default:
		return // A timer that is slightly early will probably be stopped first.
	}
	m.timerDeadline = earliest
}
