package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/spin"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/checkpoint"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

type (
	holder = freshness.Holder[*index.Change]
	query  = freshness.Query[*index.Change]
)

// shard is the gateway's copy of one shard's validity state, and its route to the shard's leader.
type shard struct {
	number uint32
	// reloadSignal asks the loader for a new snapshot.
	reloadSignal chan struct{}
	// leader is nil while none is known. It changes only under mutex.
	leader atomic.Pointer[leadership]
	prober *prober
	outage outageDetector
	// waitingSlots has the queries of submit.
	waitingSlots   *budget.Slots
	digestSearcher digestSearcher
	// localStore is nil if the process has no store.
	localStore freshness.LocalStore

	// callerMutex is taken before mutex. See updateHolderForCaller.
	callerMutex sync.Mutex

	mutex spin.RWMutex
	// epoch is the topology's. Leaders and snapshots of another epoch belong to another history.
	epoch    uint64
	observed observedHistory
	// index and holder are nil while no snapshot is loaded.
	index  *index.Index
	holder *holder
	// finalState is what the shard had when the gateway stopped.
	finalState checkpoint.State
	// receivedHash is the short hash of the holder's received sequence, or zero if its leader sent none.
	receivedHash uint64
	// hasDiverged is set from the discovery of another history at the leader until the next snapshot is installed.
	hasDiverged atomic.Bool
	// isSnapshotTooOld is set from when the leader's log cannot continue the snapshot, which is at snapshotSequence, until the next one.
	isSnapshotTooOld atomic.Bool
	snapshotSequence uint64
	// loadingBytes is the size of the index that is being loaded. isOversized is set from when it did not fit until it does.
	loadingBytes atomic.Int64
	isOversized  atomic.Bool
	// messageTime is the time at the last message. It keeps a check that waited, or
	// that arrived while the machine was frozen, from using the time of its arrival.
	messageTime clock.Interval
	// voters and outgoingVoters are those of the last probe reply. During a move they differ from the placement.
	voters, outgoingVoters []uint64
	// leaderFound is closed, and replaced, whenever leader is set.
	leaderFound chan struct{}
}

// leadership is one store's term as the shard's leader.
type leadership struct {
	session *session
	term    uint64

	// The remaining fields are guarded by the shard's mutex.
	route        *routing.Route
	isSubscribed bool
	acknowledged uint64
}

// abandonCalls ends the calls in progress. Later ones are not affected.
func (l *leadership) abandonCalls() {
	l.route.Abandon()
	l.route = routing.NewRoute(l.session.endpoint, l.term)
}

func newShard(number uint32, prober *prober) *shard {
	return &shard{
		number: number, prober: prober, waitingSlots: budget.NewSlots(freshness.MaxWaiters),
		reloadSignal: make(chan struct{}, 1), leaderFound: make(chan struct{}),
	}
}

// observeLeadership consumes a store's announcement. A wrong guess costs time only: a deposed leader
// can neither commit nor grant.
func (s *shard) observeLeadership(source *session, announcement *nodepb.Leadership) {
	if !announcement.GetLeading() {
		s.forgetLeader(source)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if announcement.GetTerm() < s.epoch {
		return
	}
	if current := s.leader.Load(); current != nil {
		if current.term > announcement.GetTerm() {
			return
		}
		current.abandonCalls()
	}
	s.leader.Store(&leadership{session: source, term: announcement.GetTerm(), route: routing.NewRoute(source.endpoint, announcement.GetTerm())})
	close(s.leaderFound)
	s.leaderFound = make(chan struct{})
	source.schedule(s)
}

// observeEpoch drops the index and the leader of an earlier epoch. That index may have entries which the
// recovered history lacks, so no part of it is kept.
func (s *shard) observeEpoch(epoch uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch == s.epoch {
		return
	}
	if s.epoch = epoch; s.holder != nil {
		s.reloadLocked(false)
	}
	s.observed = observedHistory{}
	if current := s.leader.Load(); current != nil && current.term < epoch {
		current.abandonCalls()
		s.leader.Store(nil)
	}
}

// forgetLeader clears the leader if it is the session's store.
func (s *shard) forgetLeader(source *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.leader.Load(); current != nil && current.session == source {
		current.abandonCalls()
		s.leader.Store(nil)
	}
}

// updateHolder runs update under the shard's lock, and schedules the requests that it has made due. It returns false
// if no snapshot is loaded.
func (s *shard) updateHolder(update func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.holder
	if current == nil {
		return false
	}
	neededRequest := current.NeedsRequest()
	update()
	if !neededRequest && current.NeedsRequest() {
		s.scheduleMessage()
	}
	if current.NeedsProbe() {
		s.replaceProbe(current)
	}
	s.prober.waiting.update(s.number, current.AwaitsRound())
	return true
}

// replaceProbe makes the next round carry a new probe. It requires s.mutex.
func (s *shard) replaceProbe(current *holder) {
	if s.prober.outdated.update(s.number, true); current.AwaitsRound() {
		s.prober.barrier.RequestNext()
	}
}

// updateHolderForCaller is updateHolder for a caller's request. Those queue at a lock of their own, so a message from a store
// competes with one at a time. Behind all, a stream would become slower with each check that waits for it.
func (s *shard) updateHolderForCaller(update func()) bool {
	s.callerMutex.Lock()
	defer s.callerMutex.Unlock()
	return s.updateHolder(update)
}

// tick drives the holder's timeouts and renewals, and reports readiness.
func (s *shard) tick(now freshness.Instant) (isReady bool) {
	s.updateHolder(func() {
		if s.holder.Tick(now); s.holder.NeedsRound(now) {
			s.prober.barrier.Request(now.Monotonic)
		}
		isReady = s.holder.IsReady(now)
		if leader := s.leader.Load(); leader != nil && s.holder.IsCutOff(now) {
			leader.abandonCalls()
			// A deposed leader would have stepped down by now, so the terms have restarted in another history.
			if leader.term < s.holder.Term() && leader.session.isResponsive() {
				s.reloadLocked(true)
			}
		}
	})
	return isReady
}

// findLeader returns the route to the leader, if one is known, and a channel that is closed when the next
// leader is found.
func (s *shard) findLeader(now freshness.Instant) (found *routing.Route, leaderFound <-chan struct{}, isCutOff bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if leader := s.leader.Load(); leader != nil {
		found = leader.route
	}
	return found, s.leaderFound, s.holder != nil && s.holder.IsCutOff(now)
}

func (s *shard) observeTime(messageTime clock.Interval) {
	if replacesMessageTime(messageTime, s.messageTime) {
		s.messageTime = messageTime
	}
}

// replacesMessageTime keeps a later bound for a while, so that the responses to one round cannot hide each other's.
func replacesMessageTime(next, previous clock.Interval) bool {
	return next.Latest >= previous.Latest || time.Duration(next.Earliest-previous.Earliest).Abs() > clock.MaxSkew
}

// boundTime is boundTimeLocked under the shard's lock.
func (s *shard) boundTime(arrival clock.Interval) clock.Interval {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.boundTimeLocked(arrival)
}

// boundTimeLocked returns the time that decides expiry for a query: the later of its arrival and the last message.
func (s *shard) boundTimeLocked(arrival clock.Interval) clock.Interval {
	if responseTime := s.prober.responseTime.Load(); responseTime != nil {
		arrival = selectLaterBounds(arrival, *responseTime)
	}
	return selectLaterBounds(arrival, s.messageTime)
}

func selectLaterBounds(a, b clock.Interval) clock.Interval {
	return clock.Interval{Earliest: max(a.Earliest, b.Earliest), Latest: max(a.Latest, b.Latest)}
}

// tryAnswer is freshness.Holder.TryAnswer under the shard's lock.
func (s *shard) tryAnswer(now freshness.Instant, sendTime int64, attempt query) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tryAnswerLocked(now, sendTime, attempt)
}

// tryAnswerLocked requires the shard's lock, at least for reading.
func (s *shard) tryAnswerLocked(now freshness.Instant, sendTime int64, attempt query) bool {
	return s.holder != nil && s.holder.TryAnswer(now, sendTime, attempt)
}

// readUnproven reads the query from the index, if one is loaded, however stale that is.
func (s *shard) readUnproven(attempt query) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.index != nil {
		attempt.Read()
	}
}

// submit is freshness.Holder.Submit under the shard's lock. It refuses a principal that has used up its share of the waiting queries.
func (s *shard) submit(principal string, arrival freshness.Instant, sendTime int64, submitted query) {
	if !s.waitingSlots.TryAcquire(principal) {
		submitted.Refuse()
		return
	}
	submitted = &countedQuery{query: submitted, shard: s, principal: principal}
	if !s.updateHolderForCaller(func() { s.submitLocked(arrival, sendTime, submitted) }) {
		submitted.Refuse()
	}
}

func (s *shard) submitLocked(arrival freshness.Instant, sendTime int64, submitted query) {
	// A response that Submit does not see must find the shard in this set.
	s.prober.waiting.update(s.number, true)
	if s.holder.Submit(arrival, sendTime, submitted); !s.holder.AwaitsRound() {
		return
	}
	if s.prober.requestLeaderRound(arrival.Monotonic); s.prober.barrier.IsFailing() {
		s.holder.RequestGrant(arrival)
	}
}

// submitBarrier is freshness.Holder.SubmitBarrier under the shard's lock.
func (s *shard) submitBarrier(arrival freshness.Instant, submitted query) {
	if !s.updateHolderForCaller(func() { s.holder.SubmitBarrier(arrival, submitted) }) {
		submitted.Refuse()
	}
}

// awaitRelease is freshness.Holder.AwaitRelease under the shard's lock.
func (s *shard) awaitRelease(now freshness.Instant, sequence uint64, submitted query) {
	isLoaded := s.updateHolderForCaller(func() {
		s.holder.AwaitRelease(now, sequence, submitted)
		// The leader may expect a round to fetch the release.
		if leader := s.leader.Load(); leader != nil && leader.session.defersUpdates.Load() && s.holder.AwaitsRelease() {
			s.prober.requestLeaderRound(now.Monotonic)
		}
	})
	if !isLoaded {
		submitted.Refuse()
	}
}

// install starts serving from an index that holds the state at position, which committed no later than commitTime.
func (s *shard) install(loaded *index.Index, id freshness.HolderID, position freshness.Position, commitTime int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loaded.GetEpoch() != s.epoch {
		return fmt.Errorf("snapshot has epoch=%d, expected %d", loaded.GetEpoch(), s.epoch)
	}
	s.index = loaded
	s.holder = freshness.NewHolder[*index.Change](id, loaded, position, s.localStore)
	s.receivedHash = s.holder.Base().Hash
	s.snapshotSequence = position.Sequence
	s.observed.latestCommitTime = commitTime
	s.hasDiverged.Store(false)
	s.isSnapshotTooOld.Store(false)
	s.loadingBytes.Store(0)
	s.isOversized.Store(false)
	if leader := s.leader.Load(); leader != nil {
		leader.isSubscribed = false
		leader.session.schedule(s)
	}
	return nil
}

// reloadLocked replaces the index with a new snapshot.
func (s *shard) reloadLocked(hasDiverged bool) {
	s.hasDiverged.Store(hasDiverged)
	s.unloadLocked()
	wakeup.Signal(s.reloadSignal)
}

// unloadLocked stops serving, then returns the lease so that writes need not wait for its end.
func (s *shard) unloadLocked() {
	if s.holder == nil {
		return
	}
	s.holder.Close()
	s.observed.sequence = s.holder.Base().Sequence
	if leader := s.leader.Load(); leader != nil {
		leader.session.returnLease(&nodepb.LeaseReturn{Shard: s.number, HolderId: uint64(s.holder.ID())})
	}
	if s.index != s.finalState.Index {
		s.index.Free()
	}
	s.index, s.holder = nil, nil
}
