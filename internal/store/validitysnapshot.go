package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

const (
	// maxChunkScanCount ends a chunk of which few rows are sent, so that the gateway sees progress and other scans get their turn.
	maxChunkScanCount = 32 << 10
	// yieldCheckInterval is in rows, each of which costs only a few readings of the clock.
	yieldCheckInterval = 64
	// minSeekRunLength is the number of expired tokens in a row from which a seek is cheaper than a scan of the account's others.
	minSeekRunLength = 32
)

// newSnapshotScanSlots leaves a third of the processors to Raft, probes and writes, however many gateways start at once.
func newSnapshotScanSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)*2/3, 1)))
}

func (s *shardService) ReadValiditySnapshot(request *nodepb.SnapshotRequest, stream nodepb.ShardService_ReadValiditySnapshotServer) error {
	return s.store.readView(request.GetShard(), func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err != nil {
			return err
		}
		chunk := &nodepb.SnapshotChunk{Position: state.GetPosition()}
		if chunk.Discontinuities, err = readDiscontinuities(view); err != nil {
			return err
		}
		source := s.store.getReplica(request.GetShard())
		// Digest IDs and wildcard IDs have a later expiry than NoExpiry, and are always sent.
		scan := validityScan{view: view, expiredThrough: min(token.Expiry(request.GetExpiredThrough()), token.NoExpiry), hasMore: true}
		for ; err == nil && scan.hasMore; chunk = new(nodepb.SnapshotChunk) {
			if err = scan.fillChunk(stream.Context(), s.snapshotScanSlots, chunk); err != nil {
				return err
			}
			// The gateway continues from the snapshot's position. The usual retention outlasts a small one.
			if source != nil && scan.hasMore {
				source.raft.PinLog(state.GetIndex())
			}
			err = stream.Send(chunk)
		}
		return err
	})
}

// validityScan packs a view's validity rows, apart from the tokens and the revocations of IDs that expire through expiredThrough.
type validityScan struct {
	view           *statedb.View
	expiredThrough token.Expiry
	// nextKey is where the scan continues if hasMore is set.
	nextKey []byte
	hasMore bool

	packer  logentry.RowPacker
	packed  []byte
	yielder nonblocking.Yielder
}

// fillChunk holds a slot only while it scans, so a gateway that stops reading delays no other.
func (s *validityScan) fillChunk(ctx context.Context, slots *semaphore.Weighted, chunk *nodepb.SnapshotChunk) (err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	s.packed = s.packed[:0]
	scanCount, runLength := 0, 0
	isFull := func() bool { return len(s.packed) >= chunkBytes || scanCount >= maxChunkScanCount }
	visitRow := func(key, value []byte) bool {
		if isFull() {
			s.nextKey, s.hasMore = bytes.Clone(key), true
			return false
		}
		if scanCount++; scanCount%yieldCheckInterval == 0 {
			s.yielder.YieldIfDue()
		}
		if !s.isExpired(key) {
			s.packed, runLength = s.packer.AppendRow(s.packed, key, value), 0
			return true
		}
		chunk.OmitsExpiredRows = true
		if runLength++; runLength == minSeekRunLength {
			// An ID starts with its expiry.
			s.nextKey = binary.BigEndian.AppendUint32(bytes.Clone(key[:len(key)-token.IDSize]), uint32(s.expiredThrough)+1)
			s.hasMore, runLength = true, 0
		}
		return !s.hasMore
	}
	for err == nil && s.hasMore && !isFull() {
		s.hasMore = false
		err = s.view.Scan(s.nextKey, logentry.SingletonKey(logentry.FirstNonValidityKind), visitRow)
	}
	chunk.PackedRows = bytes.Clone(s.packed)
	return err
}

func (s *validityScan) isExpired(key []byte) bool {
	kind := logentry.KindOf(key)
	if s.expiredThrough == 0 || kind != logentry.KindToken && kind != logentry.KindTokenRevocation || len(key) <= token.IDSize {
		return false
	}
	return token.ID(key[len(key)-token.IDSize:]).Expiry() <= s.expiredThrough
}
