package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

var restorableKinds = [...]logentry.Kind{logentry.KindAccount, logentry.KindToken, logentry.KindAccountDocument, logentry.KindTokenDocument}

// liveComparer finds changes without any history after the target time, by merging the state at that time with
// the live rows. Documents are compared by digest, so neither side transfers one.
type liveComparer struct {
	shard                           *history.Shard
	find                            FindLeaderFunc
	targetSequence, minimumSequence uint64
}

// liveStream is the live rows of one kind. row is the current one, and nil at the end.
type liveStream struct {
	// reopen replaces stream with one that continues after row, and moves to its first row.
	reopen func() error
	// recordProgress is called for each chunk.
	recordProgress func()
	stream         nodepb.RestoreApplyService_ReadLiveRowsClient
	pending        []*logentry.Row
	row            *logentry.Row
	key            logentry.Key
}

// liveRows merges the streams of all restorable kinds.
type liveRows []*liveStream

// compareKeys is the order of a changeScanner.
func compareKeys(left, right *logentry.Key) int {
	return cmp.Or(bytes.Compare(left.Name, right.Name), cmp.Compare(left.Kind, right.Kind), compareOwnedKeys(left, right))
}

// compareOwnedKeys orders the rows of one name, ignoring their kind.
func compareOwnedKeys(left, right *logentry.Key) int {
	return cmp.Or(cmp.Compare(left.UID, right.UID), bytes.Compare(left.TokenID[:], right.TokenID[:]))
}

// scanChanges is a changeScanner.
func (l *liveComparer) scanChanges(ctx context.Context, names registry.NameRange) iter.Seq2[*rowChange, error] {
	return history.NewScan(func(emit func(*rowChange) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		rows, err := l.openRows(ctx, names)
		if err != nil {
			return err
		}
		for version, err := range l.shard.ScanState(ctx, convertNameRange(names), l.targetSequence) {
			if err == nil {
				err = rows.compareVersion(version, emit)
			}
			if err != nil {
				return err
			}
		}
		return rows.emitRowsBefore(nil, emit)
	})
}

func (l *liveComparer) openRows(ctx context.Context, names registry.NameRange) (_ liveRows, err error) {
	rows := make(liveRows, len(restorableKinds))
	for index, kind := range restorableKinds {
		rows[index], err = openLiveStream(ctx, l.find, &nodepb.ReadLiveRowsRequest{
			Shard: l.shard.GetNumber(), Kind: uint32(kind), Start: []byte(names.Start), End: []byte(names.End), MinimumSequence: l.minimumSequence,
		})
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// openLiveStream returns a stream at its first row, and waits for a change of leader, also between two rows. It ends with ctx.
func openLiveStream(ctx context.Context, find FindLeaderFunc, request *nodepb.ReadLiveRowsRequest) (*liveStream, error) {
	s := &liveStream{recordProgress: func() { watchdog.RecordProgress(ctx) }}
	s.reopen = func() error {
		// The stream outlives the context of the retries.
		return find.retry(ctx, request.GetShard(), jobCallTimeout, func(_ context.Context, client nodepb.RestoreApplyServiceClient) (err error) {
			if s.stream, err = client.ReadLiveRows(ctx, s.buildResumption(request)); err != nil {
				return err
			}
			return s.receiveRow()
		})
	}
	return s, s.reopen()
}

// buildResumption returns request with its start at the name or ID of the current row, if there is one.
func (s *liveStream) buildResumption(request *nodepb.ReadLiveRowsRequest) *nodepb.ReadLiveRowsRequest {
	if s.row == nil {
		return request
	}
	resumption := proto.CloneOf(request)
	if resumption.Start = s.key.Name; len(s.key.Name) == 0 {
		resumption.Start = s.row.GetKey()[1:]
	}
	return resumption
}

func (s *liveStream) advance() error {
	if err := s.receiveRow(); status.Code(err) != codes.Unavailable {
		return err
	}
	return s.reopen()
}

// receiveRow moves to the stream's first row above the current one.
func (s *liveStream) receiveRow() (err error) {
	for len(s.pending) == 0 {
		chunk, err := s.stream.Recv()
		if errors.Is(err, io.EOF) {
			s.row = nil
			return nil
		} else if err != nil {
			return fmt.Errorf("read live rows: %w", err)
		}
		s.recordProgress()
		s.pending = slices.DeleteFunc(chunk.GetRows(), func(row *logentry.Row) bool { return bytes.Compare(row.GetKey(), s.row.GetKey()) <= 0 })
	}
	s.row, s.pending = s.pending[0], s.pending[1:]
	s.key, err = logentry.ParseKey(s.row.GetKey())
	return err
}

// findFirst returns the stream with the lowest current row, or nil if all have ended.
func (r liveRows) findFirst() (first *liveStream) {
	for _, stream := range r {
		if stream.row != nil && (first == nil || compareKeys(&stream.key, &first.key) < 0) {
			first = stream
		}
	}
	return first
}

// emitRowsBefore emits the live rows below bound, or all if it is nil, as absent at the target time.
func (r liveRows) emitRowsBefore(bound *logentry.Key, emit func(*rowChange) error) error {
	for first := r.findFirst(); first != nil && (bound == nil || compareKeys(&first.key, bound) < 0); first = r.findFirst() {
		if err := emit(&rowChange{key: first.key, isLive: true, liveValue: first.row.GetValue(), differs: true}); err != nil {
			return err
		}
		if err := first.advance(); err != nil {
			return err
		}
	}
	return nil
}

// compareVersion emits the changes up to and including a row of the target time.
func (r liveRows) compareVersion(version *history.Version, emit func(*rowChange) error) error {
	key, err := logentry.ParseKey(version.Key)
	if err != nil {
		return err
	}
	if err := r.emitRowsBefore(&key, emit); err != nil {
		return err
	}
	first := r.findFirst()
	if first == nil || compareKeys(&first.key, &key) > 0 {
		return emit(&rowChange{key: key, target: version, differs: true})
	}
	expected := version.Value
	if logentry.IsDocument(key.Kind) {
		digest := version.GetDigest()
		expected = digest[:]
	}
	if !bytes.Equal(first.row.GetValue(), expected) {
		if err := emit(&rowChange{key: key, target: version, isLive: true, liveValue: first.row.GetValue(), differs: true}); err != nil {
			return err
		}
	}
	return first.advance()
}
