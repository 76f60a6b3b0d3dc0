package store

import (
	"bytes"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// minimumSequenceTimeout is how long a read waits for the applier before the gateway tries another replica.
	minimumSequenceTimeout = 100 * time.Millisecond
	// maxStaleness bounds the age of the state that a stale read sees.
	maxStaleness = 2 * time.Second
	// chunkBytes bounds the keys and values of a chunk of rows, apart from its last row.
	chunkBytes = 1 << 20
)

// readView calls read with a consistent view of a replica that may serve.
func (s *Store) readView(shard uint32, read func(view *statedb.View) error) error {
	if _, err := s.findReplica(shard); err != nil {
		return err
	}
	return s.readUnverifiedView(shard, read)
}

// readUnverifiedView is readView for a replica that need not be able to serve.
func (s *Store) readUnverifiedView(shard uint32, read func(view *statedb.View) error) error {
	if !s.openViews.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "store has reached max_open_views=%d", maxOpenViews)
	}
	defer s.openViews.Release(1)
	view, err := s.db.NewView(shard)
	if err == nil {
		defer view.Close()
		err = read(view)
	}
	return convertReadError(err)
}

// convertReadError reports a local failure as UNAVAILABLE, because another replica can answer.
func convertReadError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

func (s *Store) readRecords(ctx context.Context, request *nodepb.ReadRequest) (response *nodepb.ReadResponse, err error) {
	if err := s.checkHistoryComplete(request.GetShard()); err != nil {
		return nil, err
	}
	// No grant precedes a stale read, and the idle entries of a rolled-back shard make it look recent.
	if request.GetStale() {
		if err := s.checkColdStartEnded(request.GetShard()); err != nil {
			return nil, err
		}
	}
	if err := s.waitForSequence(ctx, request.GetShard(), request.GetMinimumSequence()); err != nil {
		return nil, err
	}
	err = s.readView(request.GetShard(), func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err != nil {
			return err
		}
		if err := s.checkReadPosition(request, state.GetPosition()); err != nil {
			return err
		}
		if response, err = registry.Read(view, request); err != nil {
			return err
		}
		response.Sequence = state.GetPosition().GetSequence()
		if size, limit := uint64(response.SizeVT()), request.GetMaxResponseSize(); limit > 0 && size > limit {
			response = &nodepb.ReadResponse{RequiredSize: size}
		}
		return nil
	})
	return response, err
}

// waitForSequence returns when the shard has applied sequence or minimumSequenceTimeout has passed.
func (s *Store) waitForSequence(ctx context.Context, shard uint32, sequence uint64) error {
	found, err := s.findReplica(shard)
	if err != nil {
		return err
	}
	isApplied := func(state *storepb.AppliedState) bool { return state.GetPosition().GetSequence() >= sequence }
	if isApplied(found.applier.applied.get()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, minimumSequenceTimeout)
	defer cancel()
	if err := found.applier.waitUntil(ctx, isApplied); errors.Is(err, context.Canceled) {
		return status.FromContextError(err).Err()
	}
	return nil
}

func (s *Store) checkReadPosition(request *nodepb.ReadRequest, position *logentry.Position) error {
	if position.GetSequence() < request.GetMinimumSequence() {
		return status.Errorf(codes.Unavailable, "shard=%d applied_sequence=%d is below minimum_sequence=%d",
			request.GetShard(), position.GetSequence(), request.GetMinimumSequence())
	}
	if age := time.Duration(s.options.MajorityTime.Read().Latest - position.GetCommitTime()); request.GetStale() && age > maxStaleness {
		return status.Errorf(codes.Unavailable, "shard=%d state has age=%s, expected at most %s", request.GetShard(), age, maxStaleness)
	}
	return nil
}

// streamRows sends the view's position and its rows below end, or all rows if end is empty.
func streamRows(view *statedb.View, end []byte, send func(chunk *nodepb.SnapshotChunk) error) error {
	state, err := view.ReadAppliedState()
	if err != nil {
		return err
	}
	builder := chunkBuilder{position: state.GetPosition()}
	var sendErr error
	var yielder nonblocking.Yielder
	err = view.Scan(nil, end, func(key, value []byte) bool {
		yielder.YieldIfDue()
		if len(builder.data) >= chunkBytes {
			sendErr = send(builder.takeChunk())
		}
		builder.addRow(key, value)
		return sendErr == nil
	})
	if err := errors.Join(err, sendErr); err != nil {
		return err
	}
	return send(builder.takeChunk())
}

// chunkBuilder builds a chunk with a fixed number of allocations, however many rows it has.
type chunkBuilder struct {
	position *logentry.Position
	data     []byte
	// ends holds the end offsets in data of each row's key and value.
	ends []int
}

func (b *chunkBuilder) addRow(key, value []byte) {
	b.data = append(append(b.data, key...), value...)
	b.ends = append(b.ends, len(b.data)-len(value), len(b.data))
}

// takeChunk returns the rows added since the last call.
func (b *chunkBuilder) takeChunk() *nodepb.SnapshotChunk {
	rows := make([]logentry.Row, len(b.ends)/2)
	chunk := &nodepb.SnapshotChunk{Position: b.position, Rows: make([]*logentry.Row, len(rows))}
	data, start := bytes.Clone(b.data), 0
	for index := range rows {
		keyEnd, valueEnd := b.ends[2*index], b.ends[2*index+1]
		rows[index].Key, rows[index].Value = data[start:keyEnd], data[keyEnd:valueEnd]
		chunk.Rows[index], start = &rows[index], valueEnd
	}
	b.position, b.data, b.ends = nil, b.data[:0], b.ends[:0]
	return chunk
}
