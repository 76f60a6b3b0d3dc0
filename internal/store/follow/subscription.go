package follow

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/nodepb"
)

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
	// backlog holds records that were read from the log because the tail starts after them.
	backlog      []record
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
		s.stream.wakeSender()
	}
}

// buildUpdate returns the next update and the size of its changes, or nil if there is nothing to send.
// The size exceeds maxBytes by less than one entry.
func (s *subscription) buildUpdate(maxBytes int) (update *nodepb.ShardUpdate, byteCount int) {
	publisher := s.publisher
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	if _, isActive := publisher.subscriptions[s]; !isActive {
		return nil, 0
	}
	update = &nodepb.ShardUpdate{Shard: publisher.term.Shard, AfterSequence: s.sent}
	for _, next := range s.findUnsentRecords() {
		if byteCount >= maxBytes {
			break
		}
		s.sent, update.CommitTime = next.sequence, next.commitTime
		if next.change != nil {
			update.Changes = append(update.Changes, next.change)
			byteCount += next.messageBytes
		}
	}
	update.ThroughSequence, update.ReleasedSequence = s.sent, min(publisher.released, s.sent)
	switch {
	case s.isLogMissing:
		update.SnapshotRequired = true
		delete(publisher.subscriptions, s)
	case s.sent == update.GetAfterSequence() && update.GetReleasedSequence() == s.sentReleased:
		return nil, 0
	case s.sent < publisher.committed:
		s.notify()
	}
	s.sentReleased = update.GetReleasedSequence()
	return update, byteCount
}

// findUnsentRecords returns the records after s.sent that are in memory. If they are only in the log, it
// starts to read them in the background, so that the disk never delays the stream's other shards.
func (s *subscription) findUnsentRecords() []record {
	if s.isReadingLog || s.isLogMissing {
		return nil
	}
	if records := findRecordsAfter(s.backlog, s.sent); records != nil {
		return records
	}
	s.backlog = nil
	records := findRecordsAfter(s.publisher.tail.records, s.sent)
	if records != nil || s.sent >= s.publisher.committed {
		s.readLog = nil
		return records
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
	}
	records := buildRecords(entries)
	s.publisher.mutex.Lock()
	defer s.publisher.mutex.Unlock()
	s.backlog, s.isReadingLog, s.isLogMissing = records, false, err != nil
	s.notify()
}
