package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// The bounds of PullEntriesRequest.poll_interval. Polling batches entries, and keeps the vault off the commit path.
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// maxUnpacedLag is the lag beyond which a feed is catching up.
	maxUnpacedLag = 2 * time.Second
	// minCatchUpSpeed is the seconds of history that a feed may always send per second. At that speed a backlog of
	// ten minutes is gone in 100 s, whatever the write rate.
	minCatchUpSpeed = 7
	// maxCatchUpDelay keeps the pause between two batches well below the vault's timeout for a silent stream.
	maxCatchUpDelay = time.Second
	// feedEntryCostBytes is the work for an entry apart from its bytes.
	feedEntryCostBytes = 1 << 10
)

// feedStream is one PullEntries call.
type feedStream struct {
	cursor logCursor
	stream nodepb.FeedService_PullEntriesServer
	caller pki.Identity
	// sentCommitTime is that of the last entry sent, or zero.
	sentCommitTime int64
	// sendTime is when the last batch left the pacer.
	sendTime time.Time
}

func (s *feedService) PullEntries(request *nodepb.PullEntriesRequest, stream nodepb.FeedService_PullEntriesServer) error {
	if request.GetFirstSequence() == 0 {
		return status.Error(codes.InvalidArgument, "first_sequence=0, expected at least 1")
	}
	if s.store.getReplica(request.GetShard()) == nil && s.store.savedLog.getLastSequence(request.GetShard()) > 0 {
		return s.store.sendSavedEntries(request, stream)
	}
	replica, err := s.store.findReplica(request.GetShard())
	if err != nil {
		return err
	}
	feed := &feedStream{cursor: logCursor{replica: replica, sequence: request.GetFirstSequence()}, stream: stream}
	feed.caller, _ = s.store.options.IdentifyCaller(stream.Context()) // The server has authenticated it.
	if required := request.GetRequiredSequence(); required != 0 {
		start, err := replica.findRunStart(required)
		if err != nil {
			return convertReadError(err)
		} else if start > required {
			return status.Errorf(codes.OutOfRange, "shard=%d lacks required_sequence=%d", replica.shard, required)
		}
		feed.cursor.sequence = max(feed.cursor.sequence, start)
	} else if request.GetSkipsMissingEntries() {
		logStart, err := replica.findFirstSequence()
		if err != nil {
			return convertReadError(err)
		}
		feed.cursor.sequence = min(max(feed.cursor.sequence, logStart), s.store.savedLog.findNextSequence(replica.shard, feed.cursor.sequence))
	}
	pollInterval := min(max(time.Duration(request.GetPollInterval()), minPollInterval), maxPollInterval)
	for {
		err := feed.sendCommittedEntries()
		switch {
		case replica.applier.running.Err() != nil:
			return status.Errorf(codes.Unavailable, "shard=%d replica has stopped", replica.shard)
		case stream.Context().Err() != nil:
			return status.FromContextError(stream.Context().Err()).Err()
		case errors.Is(err, errTruncated):
			return status.Error(codes.OutOfRange, err.Error())
		case err != nil:
			return convertReadError(err)
		}
		// The streams of all shards start together. The jitter keeps them from polling together.
		delay := pollInterval - rand.N(pollInterval/2)
		select {
		case <-time.After(clock.AlignDelay(cmp.Or(delay.Round(clock.WakeInterval), delay))):
		case <-stream.Context().Done():
		}
	}
}

// sendCommittedEntries sends the entries that had committed when it was called, and possibly more, unless they are withheld.
func (f *feedStream) sendCommittedEntries() error {
	for last := f.cursor.replica.committed.Load().GetPosition().GetSequence(); f.cursor.sequence <= last && !f.cursor.replica.isWithheldFrom(f.caller); {
		entries, err := f.cursor.readNextOrSaved()
		if err == nil && len(entries) > 0 {
			err = f.paceCatchUp(f.stream.Context(), entries)
		}
		if err == nil {
			err = transport.SendEntries(f.stream, entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// paceCatchUp delays a batch of old entries as the pacer says, but never below minCatchUpSpeed.
func (f *feedStream) paceCatchUp(ctx context.Context, entries [][]byte) error {
	last, err := logentry.Decode(entries[len(entries)-1])
	if err != nil {
		return err
	}
	replica, previousCommitTime := f.cursor.replica, f.sentCommitTime
	f.sentCommitTime = last.GetCommitTime()
	if lag := time.Duration(replica.committed.Load().GetPosition().GetCommitTime() - f.sentCommitTime); lag > maxUnpacedLag {
		cost := len(entries) * feedEntryCostBytes
		for _, entry := range entries {
			cost += len(entry)
		}
		maxDelay := min(time.Duration(f.sentCommitTime-previousCommitTime)/minCatchUpSpeed, maxCatchUpDelay)
		if previousCommitTime == 0 {
			// The jitter spreads the batches of the shards.
			f.sendTime, maxDelay = time.Now(), rand.N(maxDelay/4+1)
		}
		err = replica.store.pacing.catchUp.Wait(ctx, cost, maxDelay-time.Since(f.sendTime))
	}
	f.sendTime = time.Now()
	return err
}
