package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

type holder = freshness.Holder[*index.Change]

// shard is the gateway's copy of one shard's validity state, and its route to the shard's leader.
type shard struct {
	number uint32
	// reloadSignal asks the loader for a new snapshot.
	reloadSignal chan struct{}
	// leader is nil while none is known. It changes only under mutex.
	leader  atomic.Pointer[leadership]
	backlog *shardBacklog

	mutex sync.RWMutex
	// epoch is the topology's. Leaders and snapshots of another epoch belong to another history.
	epoch uint64
	// index and holder are nil while no snapshot is loaded.
	index  *index.Index
	holder *holder
	// receivedHash is the short hash of the holder's last entry, or zero if its leader sent none.
	receivedHash uint64
	// hasDiverged is set from the discovery of another history at the leader until the next snapshot is installed.
	hasDiverged atomic.Bool
	// messageTime is the time at the leader's last message. It keeps a check that waited, or
	// that arrived while the machine was frozen, from using the time of its arrival.
	messageTime clock.Interval
	// leaderFound is closed, and replaced, whenever leader is set.
	leaderFound chan struct{}
}

// leadership is one store's term as the shard's leader.
type leadership struct {
	session *session
	term    uint64

	// The remaining fields are guarded by the shard's mutex.
	route        *route
	isSubscribed bool
	acknowledged uint64
}

// abandonCalls ends the calls in progress. Later ones are not affected.
func (l *leadership) abandonCalls() {
	l.route.abandon()
	l.route = newRoute(l.session)
}

func newShard(number uint32) *shard {
	return &shard{number: number, backlog: newShardBacklog(), reloadSignal: make(chan struct{}, 1), leaderFound: make(chan struct{})}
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
	s.leader.Store(&leadership{session: source, term: announcement.GetTerm(), route: newRoute(source)})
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
		s.unloadLocked()
		sendSignal(s.reloadSignal)
	}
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

// receiveUpdate consumes a part of the validity stream.
func (s *shard) receiveUpdate(message *nodepb.ShardUpdate, messageTime clock.Interval) error {
	update, err := decodeUpdate(message)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		return err
	}
	s.messageTime = messageTime
	received := s.holder.Received()
	switch {
	case err != nil, message.GetSnapshotRequired() && update.After >= received:
		s.hasDiverged.Store(message.GetDiverged())
		s.unloadLocked()
		sendSignal(s.reloadSignal)
	case message.GetSnapshotRequired(), !s.holder.Receive(update):
		s.resubscribeLocked()
	case s.holder.Received() > received:
		s.receivedHash = message.GetThroughHash()
		s.scheduleMessage()
	}
	return err
}

func decodeUpdate(message *nodepb.ShardUpdate) (freshness.Update[*index.Change], error) {
	update := freshness.Update[*index.Change]{
		After:    message.GetAfterSequence(),
		Through:  message.GetThroughSequence(),
		Released: message.GetReleasedSequence(),
	}
	var entries nodepb.ValidityChanges
	if err := entries.UnmarshalVTUnsafe(message.GetChanges()); err != nil {
		return update, fmt.Errorf("decode validity changes: shard=%d after_sequence=%d: %w", message.GetShard(), update.After, err)
	}
	for _, entry := range entries.GetChanges() {
		changes := make([]index.Change, len(entry.GetMutations()))
		for position, mutation := range entry.GetMutations() {
			if err := changes[position].DecodeMutation(mutation); err != nil {
				return update, fmt.Errorf("shard=%d sequence=%d: %w", message.GetShard(), entry.GetSequence(), err)
			}
			update.Changes = append(update.Changes,
				freshness.SequencedChange[*index.Change]{Sequence: entry.GetSequence(), Change: &changes[position]})
		}
	}
	return update, nil
}

func (s *shard) receiveGrant(message *nodepb.Grant, messageTime clock.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder != nil {
		s.messageTime = messageTime
		s.holder.ReceiveGrant(decodeGrant(message), message.GetLeaderTime())
	}
}

// appendMessages adds what the shard has to tell its leader, if that is the target session's store. It
// returns true if it held back a grant request because mayRequest is false.
func (s *shard) appendMessages(message *nodepb.FollowRequest, target *session, now freshness.Instant, mayRequest, leaseRequested bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leader := s.leader.Load()
	if s.holder == nil || leader == nil || leader.session != target {
		return false
	}
	holderID, received := uint64(s.holder.ID()), s.holder.Received()
	isNewSubscription := !leader.isSubscribed
	if isNewSubscription {
		message.Subscriptions = append(message.Subscriptions,
			&nodepb.Subscription{Shard: s.number, HolderId: holderID, ReceivedSequence: received, ReceivedHash: s.receivedHash})
	} else if received > leader.acknowledged {
		message.Acknowledgements = append(message.Acknowledgements,
			&nodepb.Acknowledgement{Shard: s.number, HolderId: holderID, ReceivedSequence: received})
	}
	leader.isSubscribed, leader.acknowledged = true, received

	needsRequest := s.holder.NeedsRequest(now)
	if isNewSubscription || needsRequest && mayRequest {
		request := s.holder.CreateRequest(now, leaseRequested)
		message.GrantRequests = append(message.GrantRequests, &nodepb.GrantRequest{
			Shard: s.number, HolderId: holderID, RequestNumber: request.Number, LeaseRequested: request.LeaseRequested,
		})
		return false
	}
	return needsRequest
}

// scheduleMessage makes the leader's session call appendMessages soon.
func (s *shard) scheduleMessage() {
	if leader := s.leader.Load(); leader != nil {
		leader.session.schedule(s)
	}
}

func (s *shard) resubscribeLocked() {
	if leader := s.leader.Load(); leader != nil {
		leader.isSubscribed = false
		leader.session.schedule(s)
	}
}

// tick refuses the queries that have timed out, schedules the renewal and reports readiness.
func (s *shard) tick(now freshness.Instant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		return false
	}
	s.holder.Tick(now)
	if s.holder.NeedsRequest(now) {
		s.holder.MarkRequestDue(now)
		s.scheduleMessage()
	}
	if leader := s.leader.Load(); leader != nil && s.holder.IsCutOff(now) {
		leader.abandonCalls()
	}
	return s.holder.IsReady(now)
}

// findLeader returns the route to the leader, if one is known, and a channel that is closed when the next
// leader is found.
func (s *shard) findLeader(now freshness.Instant) (found *route, leaderFound <-chan struct{}, isCutOff bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if leader := s.leader.Load(); leader != nil {
		found = leader.route
	}
	return found, s.leaderFound, s.holder != nil && s.holder.IsCutOff(now)
}

// boundTime is boundTimeLocked under the shard's lock.
func (s *shard) boundTime(arrival clock.Interval) clock.Interval {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.boundTimeLocked(arrival)
}

// boundTimeLocked returns the time that decides expiry for a query: the later of its arrival and the last message.
func (s *shard) boundTimeLocked(arrival clock.Interval) clock.Interval {
	return clock.Interval{Earliest: max(arrival.Earliest, s.messageTime.Earliest), Latest: max(arrival.Latest, s.messageTime.Latest)}
}

// tryLease is freshness.Holder.TryLease under the shard's lock.
func (s *shard) tryLease(now freshness.Instant, sendTime int64, query freshness.Query) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.holder != nil && s.holder.TryLease(now, sendTime, query)
}

// readUnproven reads the query from the index, if one is loaded, however stale that is.
func (s *shard) readUnproven(query freshness.Query) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.index != nil {
		query.Read()
	}
}

// submit is freshness.Holder.Submit under the shard's lock.
func (s *shard) submit(now freshness.Instant, sendTime int64, query freshness.Query) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		query.Refuse()
		return
	}
	wasNeeded := s.holder.NeedsRequest(now)
	s.holder.Submit(now, sendTime, query)
	s.scheduleNewRequest(now, wasNeeded)
}

// prefetchGrant is freshness.Holder.PrefetchGrant under the shard's lock.
func (s *shard) prefetchGrant(arrival freshness.Instant, sendTime int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder != nil {
		wasNeeded := s.holder.NeedsRequest(arrival)
		s.holder.PrefetchGrant(arrival, sendTime)
		s.scheduleNewRequest(arrival, wasNeeded)
	}
}

// scheduleNewRequest wakes the session only for the first query that needs the next request.
func (s *shard) scheduleNewRequest(now freshness.Instant, wasNeeded bool) {
	if !wasNeeded && s.holder.NeedsRequest(now) {
		s.scheduleMessage()
	}
}

// awaitRelease is freshness.Holder.AwaitRelease under the shard's lock.
func (s *shard) awaitRelease(now freshness.Instant, sequence uint64, query freshness.Query) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil {
		query.Refuse()
		return
	}
	s.holder.AwaitRelease(now, sequence, query)
}

// install starts serving from an index that holds the state at position.
func (s *shard) install(loaded *index.Index, id freshness.HolderID, position *logentry.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if loaded.GetEpoch() != s.epoch {
		return fmt.Errorf("snapshot has epoch=%d, expected %d", loaded.GetEpoch(), s.epoch)
	}
	s.index, s.holder = loaded, freshness.NewHolder[*index.Change](id, loaded, position.GetSequence())
	s.receivedHash = logentry.ShortenHash(position.GetHash())
	s.hasDiverged.Store(false)
	s.resubscribeLocked()
	return nil
}

func (s *shard) unload() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unloadLocked()
}

// unloadLocked stops serving, then returns the lease so that writes need not wait for its end.
func (s *shard) unloadLocked() {
	if s.holder == nil {
		return
	}
	s.holder.Close()
	if leader := s.leader.Load(); leader != nil {
		leader.session.returnLease(&nodepb.LeaseReturn{Shard: s.number, HolderId: uint64(s.holder.ID())})
	}
	s.index.Free()
	s.index, s.holder = nil, nil
}

// sendSignal wakes the receiver of a channel with capacity one, without blocking.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
