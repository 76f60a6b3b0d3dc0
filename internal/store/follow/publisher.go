package follow

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// ErrNotReleased reports that an entry will not be released in this term. It may still commit.
var ErrNotReleased = errors.New("leadership ended before the entry was released")

// After a proposal with over maxDeferredProposalBytes of changes, no update is deferred for bulkDuration. The replies to probes omit
// such amounts, and checks then wait for the stream.
const (
	maxDeferredProposalBytes = maxReplyBytes / 8
	bulkDuration             = 100 * time.Millisecond
)

// Term describes one shard and Raft term that this store leads.
type Term struct {
	Shard uint32
	Claim multiraft.Claim
	// ConfirmationTime is a monotonic time after which no earlier leader was confirmed.
	ConfirmationTime time.Duration
	// Inherited and Roster are the state after every entry of earlier terms.
	Inherited *logentry.Position
	Roster    freshness.Roster
	// LogTail is the replica's.
	LogTail *LogTail
	// NewLogReader returns a reader of the shard's committed entries from firstSequence on.
	NewLogReader func(firstSequence uint64) LogReader
}

// LogReader returns the next consecutive committed entries on each call, and the hash of the last one, or none if the
// log lacks them yet. It may block on the disk.
type LogReader func() (entries []*logentry.Entry, lastHash []byte, err error)

// Publisher connects one term's freshness.Leader to the shard's commits, writers and subscribers. It is
// safe for concurrent use, and none of its methods waits for a disk or the network.
type Publisher struct {
	hub  *Hub
	term Term
	// releasedFloor is stored before any reply reveals the release.
	releasedFloor atomic.Uint64
	// releasedEntry follows released. It is nil until the tail has a released entry.
	releasedEntry atomic.Pointer[releasedEntry]

	mutex     sync.Mutex
	leader    *freshness.Leader
	isStopped bool
	committed uint64
	released  uint64
	// tail ends with the last proposal that has entered the log.
	tail          tail
	subscriptions map[*subscription]struct{}
	// waiters is in sequence order, and its first committedWaiterCount elements have committed.
	waiters              []waiter
	committedWaiterCount int
	releaseTimer         *time.Timer
	releaseDeadline      time.Duration
	// No update is deferred before bulkEndTime.
	bulkEndTime time.Duration
}

type releasedEntry struct {
	sequence uint64
	record
}

type waiter struct {
	position *logentry.Position
	notify   func(error)
}

// Watch calls notify once: with nil when the entry at position has been released, or with
// ErrNotReleased. It must be called before the entry is proposed, in sequence order, and position must
// be the last of its Commit call. notify must not block or call the Publisher.
func (p *Publisher) Watch(position *logentry.Position, notify func(error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		notify(ErrNotReleased)
		return
	}
	p.waiters = append(p.waiters, waiter{position, notify})
}

// Unwatch withdraws the last Watch, whose entry never entered the log, and notifies it with cause.
func (p *Publisher) Unwatch(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failWaitersFrom(max(len(p.waiters)-1, p.committedWaiterCount), cause)
}

func (p *Publisher) failWaitersFrom(index int, cause error) {
	for _, failed := range p.waiters[index:] {
		failed.notify(cause)
	}
	clear(p.waiters[index:])
	p.waiters = p.waiters[:index]
	p.committedWaiterCount = min(p.committedWaiterCount, index)
}

// Stream sends the gateways the next entries, which have entered the log and end at position. Their acknowledgements then
// travel at the same time as the followers'.
func (p *Publisher) Stream(entries []*logentry.Entry, position *logentry.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopped {
		p.extendTail(entries, position)
	}
}

// extendTail ignores entries that it has, since their commit can overtake the call of Stream.
func (p *Publisher) extendTail(entries []*logentry.Entry, position *logentry.Position) {
	if position.GetSequence() > p.tail.last.Sequence {
		now := p.hub.options.Clock.Monotonic()
		if p.tail.append(entries, position.GetHash()) > maxDeferredProposalBytes {
			p.bulkEndTime = now + bulkDuration
		}
		p.notifySubscribers(now)
	}
}

// Commit records the next committed entries of this term, which end at position.
func (p *Publisher) Commit(entries []*logentry.Entry, position *logentry.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return
	}
	now := p.hub.options.Clock.Monotonic()
	p.committed = position.GetSequence()
	p.leader.Commit(now, p.committed)
	p.extendTail(entries, position)
	for _, entry := range entries {
		if isRosterEntry(entry) {
			p.leader.CommitRoster()
		}
	}
	if index := p.committedWaiterCount; index < len(p.waiters) && p.waiters[index].position.GetSequence() <= p.committed {
		if bytes.Equal(p.waiters[index].position.GetHash(), position.GetHash()) {
			p.committedWaiterCount++
		} else {
			p.failWaitersFrom(index, ErrNotReleased)
		}
	}
	p.release(now)
}

// notifySubscribers follows a proposal or a release, which the replies to probes carry too.
func (p *Publisher) notifySubscribers(now time.Duration) {
	for subscriber := range p.subscriptions {
		if subscriber.stream.defersUpdates.Load() && now >= p.bulkEndTime {
			subscriber.isDirty.Store(true)
		} else {
			subscriber.notify()
		}
	}
}

// release follows every other call of the freshness.Leader, under the same lock.
func (p *Publisher) release(now time.Duration) {
	released, deadline := p.leader.Release(now)
	// Rule 19: probes must see the floor before anything reveals the release, as the reply to another probe does.
	if floor := p.leader.GetReleasedFloor(); p.releasedFloor.Swap(floor) != floor {
		p.hub.options.ChangeCounts[p.term.Shard].Add(1)
	}
	if released != p.released {
		p.publishRelease(released)
	}
	if deadline < p.releaseDeadline {
		// A timer that has become too early is left to fire, which is cheaper than moving it on each call.
		p.releaseDeadline = deadline
		p.releaseTimer.Reset(deadline - now)
	}
	if released == p.released {
		return
	}
	p.released = released
	p.notifySubscribers(now)
	for p.committedWaiterCount > 0 && p.waiters[0].position.GetSequence() <= released {
		p.waiters[0].notify(nil)
		p.waiters[0] = waiter{}
		p.waiters = p.waiters[1:]
		p.committedWaiterCount--
	}
}

// publishRelease lets probes report the release. Its floor must be stored and counted already (rule 22).
func (p *Publisher) publishRelease(sequence uint64) {
	if found := p.tail.findChunk(sequence); found != nil {
		p.releasedEntry.Store(&releasedEntry{sequence, found.records[sequence-found.firstSequence]})
		p.hub.options.ChangeCounts[p.term.Shard].Add(1)
	}
}

// updateLeader runs update and then release, unless the term has ended.
func (p *Publisher) updateLeader(update func(now time.Duration)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopped {
		now := p.hub.options.Clock.Monotonic()
		update(now)
		p.release(now)
	}
}

func (p *Publisher) handleReleaseDeadline() {
	p.updateLeader(func(time.Duration) { p.releaseDeadline = freshness.Never })
}

func (p *Publisher) returnLease(holder freshness.HolderID) {
	p.updateLeader(func(now time.Duration) { p.leader.ReturnLease(now, holder) })
}

// ProposeRoster returns the mutation that the caller must propose as an entry of its own, or nil if the
// roster needs no change. If the entry does not enter the log, the caller calls AbandonRoster.
func (p *Publisher) ProposeRoster() (mutation *logentry.Mutation) {
	p.updateLeader(func(now time.Duration) {
		if roster, isChanged := p.leader.ProposeRoster(now); isChanged {
			mutation = encodeRoster(roster)
		}
	})
	return mutation
}

// AbandonRoster records that the mutation from ProposeRoster never entered the log.
func (p *Publisher) AbandonRoster() {
	p.updateLeader(func(time.Duration) { p.leader.AbandonRoster() })
}

// GetReleasedSequence returns the newest released sequence of this term.
func (p *Publisher) GetReleasedSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.released
}

// HasUnresponsiveHolder is the method of the same name of freshness.Leader.
func (p *Publisher) HasUnresponsiveHolder() (hasHolder bool) {
	p.updateLeader(func(now time.Duration) { hasHolder = p.leader.HasUnresponsiveHolder(now) })
	return hasHolder
}

// Stop ends the term: it fails the waiters, ends the subscriptions and tells the gateways.
func (p *Publisher) Stop() {
	p.mutex.Lock()
	p.isStopped = true
	p.releaseTimer.Stop()
	p.failWaitersFrom(0, ErrNotReleased)
	// Streams may refer to the publisher for a long time after its term.
	p.tail = tail{}
	clear(p.subscriptions)
	p.mutex.Unlock()
	p.hub.removePublisher(p)
}

func (p *Publisher) getProposedSequence() uint64 {
	if len(p.waiters) == 0 {
		return p.committed
	}
	return max(p.committed, p.waiters[len(p.waiters)-1].position.GetSequence())
}
