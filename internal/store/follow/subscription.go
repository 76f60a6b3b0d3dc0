package follow

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/nodepb"
)

// emptyLogReadDelay follows a read of entries that are published, but that the leader's disk has not synced yet.
const emptyLogReadDelay = 10 * time.Millisecond

// subscription is one stream's position in one term of one shard.
type subscription struct {
	publisher *Publisher
	stream    *stream
	holder    freshness.HolderID
	// isDirty is set when buildUpdate may have something to send.
	isDirty atomic.Bool

	// The publisher's mutex guards the remaining fields.
	sent         uint64
	sentReleased uint64
	// backlog holds entries that were read from the log because the tail starts after them.
	backlog      *chunk
	readLog      LogReader
	isReadingLog bool
	isLogMissing bool
}

// subscribe starts updates after receivedSequence, which it acknowledges.
func (p *Publisher) subscribe(stream *stream, holder freshness.HolderID, receivedSequence uint64) *subscription {
	subscriber := &subscription{publisher: p, stream: stream, holder: holder, sent: receivedSequence}
	p.updateLeader(func(now time.Duration) {
		p.subscriptions[subscriber] = struct{}{}
		p.leader.Acknowledge(now, holder, receivedSequence)
	})
	return subscriber
}

func (s *subscription) cancel() {
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	delete(s.publisher.subscriptions, s)
}

func (s *subscription) notify() {
	if !s.isDirty.Swap(true) {
		s.stream.scheduleResponse()
	}
}

// buildUpdate returns the next update, or nil if there is nothing to send. Its changes exceed maxBytes by
// less than one entry.
func (s *subscription) buildUpdate(maxBytes int) *nodepb.ShardUpdate {
	publisher := s.publisher
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	if _, isActive := publisher.subscriptions[s]; !isActive {
		return nil
	}
	update := &nodepb.ShardUpdate{Shard: publisher.term.Shard, AfterSequence: s.sent, ThroughSequence: s.sent}
	if unsent := s.findUnsentChunk(); unsent != nil {
		unsent.fillUpdate(update, maxBytes)
	}
	s.sent = update.GetThroughSequence()
	update.ReleasedSequence = min(publisher.released, s.sent)
	switch {
	case s.isLogMissing:
		update.SnapshotRequired = true
		delete(publisher.subscriptions, s)
	case s.sent == update.GetAfterSequence() && update.GetReleasedSequence() == s.sentReleased:
		return nil
	case s.sent < publisher.committed:
		s.notify()
	}
	s.sentReleased = update.GetReleasedSequence()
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
	if s.sent >= s.publisher.committed {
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
	entries, err := readLog()
	if err != nil {
		s.publisher.hub.options.Logger.Info("gateway must load a snapshot", "shard", s.publisher.term.Shard, "error", err)
	} else if len(entries) == 0 {
		time.Sleep(emptyLogReadDelay)
	}
	backlog := new(chunk)
	for _, entry := range entries {
		backlog.append(entry)
	}
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	s.backlog, s.isReadingLog, s.isLogMissing = backlog, false, err != nil
	s.notify()
}
