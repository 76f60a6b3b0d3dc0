package follow

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
)

// emptyLogReadDelay follows a read of entries that are published, but that the leader's disk has not synced yet.
const emptyLogReadDelay = 10 * time.Millisecond

// subscription is one stream's position in one term of one shard.
type subscription struct {
	publisher *Publisher
	stream    *stream
	holder    freshness.HolderID
	// isDirty is set when appendMessages may have something to send.
	isDirty atomic.Bool

	// The publisher's mutex guards the remaining fields.
	sent         uint64
	sentReleased freshness.Position
	// unverifiedHash is the gateway's hash of sent until this store's history is known to have the same, and then zero.
	unverifiedHash uint64
	// hasOtherHash is set if that comparison has failed, and hasDiverged once a confirmation shows that this store is not
	// merely a deposed leader.
	hasOtherHash, hasDiverged bool
	// unsentGrant is the newest grant. It covers every query that an earlier one would.
	unsentGrant *nodepb.Grant
	// backlog holds entries that were read from the log because the tail starts after them.
	backlog      *chunk
	readLog      LogReader
	isReadingLog bool
	isLogMissing bool
}

// subscribe starts updates after the gateway's last entry, which it acknowledges once it is verified.
func (p *Publisher) subscribe(stream *stream, request *nodepb.Subscription) *subscription {
	subscriber := &subscription{
		publisher: p, stream: stream, holder: freshness.HolderID(request.GetHolderId()),
		sent: request.GetReceivedSequence(), unverifiedHash: request.GetReceivedHash(),
	}
	p.updateLeader(func(now time.Duration) {
		p.subscriptions[subscriber] = struct{}{}
		subscriber.verifyHistory(now)
	})
	return subscriber
}

// verifyHistory compares the gateway's last entry with this store's, as soon as that is in memory. An operator's
// command can give a shard another history with the same sequences, and a gateway must never continue one with the
// other. It requires the publisher's mutex.
func (s *subscription) verifyHistory(now time.Duration) {
	if s.unverifiedHash != 0 {
		hash, isFound := s.publisher.tail.findHash(s.sent)
		if !isFound {
			unsent := s.findUnsentChunk()
			if unsent == nil {
				return
			}
			hash = unsent.getHash(s.sent)
		}
		if s.hasOtherHash = hash != s.unverifiedHash; s.hasOtherHash {
			return
		}
	}
	s.unverifiedHash = 0
	s.publisher.leader.Acknowledge(now, s.holder, s.sent)
}

func (s *subscription) acknowledge(sequence uint64) {
	s.publisher.updateLeader(func(now time.Duration) {
		if s.unverifiedHash == 0 {
			s.publisher.leader.Acknowledge(now, s.holder, sequence)
		}
	})
}

// grant answers a request whose leadership confirmation has succeeded, unless the term has ended. isComparison is that of
// the confirmed claim.
func (s *subscription) grant(request *nodepb.GrantRequest, arrival requestArrival, isComparison bool) {
	p := s.publisher
	isInColdStartWait := isComparison || p.hub.options.IsInColdStartWait(p.term.Shard)
	p.updateLeader(func(now time.Duration) {
		// A confirmed leader has every entry that was committed before the request.
		s.hasDiverged = s.hasDiverged || s.sent > p.getProposedSequence()
		if isInColdStartWait {
			// A gateway that has outlived the stores may know of lost writes that no vault copy has.
			s.hasDiverged = s.hasDiverged || s.hasOtherHash
			s.notify()
			return
		}
		grant := p.leader.Grant(now, arrival.monotonic, freshness.GrantRequest{
			Holder: s.holder, Number: request.GetRequestNumber(), LeaseRequested: request.GetLeaseRequested() && arrival.isLeaseAllowed,
		})
		if grant.Number > s.unsentGrant.GetRequestNumber() {
			s.unsentGrant = &nodepb.Grant{
				Shard: p.term.Shard, HolderId: uint64(grant.Holder), RequestNumber: grant.Number,
				Sequence: grant.Sequence, LeaseDuration: int64(grant.LeaseDuration), LeaderTime: arrival.unixNano,
			}
		}
		if !arrival.isRenewal {
			s.stream.hasAwaitedGrant.Store(true)
		}
		s.notify()
	})
}

func (s *subscription) cancel() {
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	delete(s.publisher.subscriptions, s)
}

func (s *subscription) notify() {
	s.isDirty.Store(true)
	s.stream.scheduleResponse()
}

// appendMessages adds what the gateway lacks to the response, and returns the size of its changes, which exceeds
// maxBytes by less than one entry.
func (s *subscription) appendMessages(response *nodepb.FollowResponse, maxBytes int) (byteCount int) {
	p := s.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isActive := p.subscriptions[s]; !isActive {
		return 0
	}
	if s.unverifiedHash != 0 && !s.hasOtherHash {
		now := p.hub.options.Clock.Monotonic()
		s.verifyHistory(now)
		p.release(now)
	}
	if s.hasDiverged = s.hasDiverged || s.hasOtherHash && s.unsentGrant != nil; s.isLogMissing || s.hasDiverged {
		response.Updates = append(response.Updates, &nodepb.ShardUpdate{
			Shard: p.term.Shard, AfterSequence: s.sent, ThroughSequence: s.sent, SnapshotRequired: true, Diverged: s.hasDiverged,
		})
		delete(p.subscriptions, s)
		return 0
	}
	if s.unverifiedHash != 0 {
		return 0
	}
	if s.unsentGrant != nil {
		response.Grants, s.unsentGrant = append(response.Grants, s.unsentGrant), nil
	}
	update := s.buildUpdate(maxBytes)
	if update != nil {
		response.Updates = append(response.Updates, update)
	}
	return len(update.GetChanges())
}

// buildUpdate returns the next update, or nil if there is nothing to send.
func (s *subscription) buildUpdate(maxBytes int) *nodepb.ShardUpdate {
	publisher := s.publisher
	update := &nodepb.ShardUpdate{Shard: publisher.term.Shard, AfterSequence: s.sent, ThroughSequence: s.sent}
	unsent := s.findUnsentChunk()
	if unsent != nil {
		unsent.fillUpdate(update, s.publisher.tail.last.Sequence, maxBytes)
	}
	s.sent = update.GetThroughSequence()
	// A release is reported only with its hash, which the tail has unless the gateway or a lease holder is far behind.
	previous, released := s.sentReleased, min(publisher.released, s.sent)
	if hash, isFound := publisher.tail.findHash(released); isFound {
		s.sentReleased = freshness.Position{Sequence: released, Hash: hash}
	} else if unsent.contains(released) {
		s.sentReleased = freshness.Position{Sequence: released, Hash: unsent.getHash(released)}
	}
	update.ReleasedSequence, update.ReleasedHash = s.sentReleased.Sequence, s.sentReleased.Hash
	switch {
	case s.sent == update.GetAfterSequence() && s.sentReleased.Sequence == previous.Sequence:
		return nil
	case s.sent < s.publisher.tail.last.Sequence:
		s.notify()
	}
	return update
}

// findUnsentChunk returns the chunk with the entry after s.sent, or nil. If that entry is only in the log, it
// starts to read it in the background, so that the disk never delays the stream's other shards.
func (s *subscription) findUnsentChunk() *chunk {
	if s.isReadingLog || s.isLogMissing {
		return nil
	}
	if s.backlog.contains(s.sent + 1) {
		return s.backlog
	}
	s.backlog = nil
	if s.sent >= s.publisher.tail.last.Sequence {
		s.readLog = nil
		return nil
	}
	if unsent := s.publisher.tail.findChunk(s.sent + 1); unsent != nil {
		s.readLog = nil
		return unsent
	}
	if s.readLog == nil {
		s.readLog = s.publisher.term.NewLogReader(s.sent + 1)
	}
	s.isReadingLog = true
	go s.loadBacklog(s.readLog)
	return nil
}

func (s *subscription) loadBacklog(readLog LogReader) {
	entries, lastHash, err := readLog()
	if err != nil {
		s.publisher.hub.options.Logger.Info("gateway must load a snapshot", "shard", s.publisher.term.Shard, "error", err)
	} else if len(entries) == 0 {
		time.Sleep(emptyLogReadDelay)
	}
	backlog := new(chunk)
	backlog.append(entries, lastHash)
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	s.backlog, s.isReadingLog, s.isLogMissing = backlog, false, err != nil
	s.notify()
}
