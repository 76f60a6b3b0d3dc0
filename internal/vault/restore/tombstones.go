package restore

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// tombstoneList has, in order, the digests that were revoked as secrets. The revocation of a digest cannot find a native token that
// is deleted, and that token's shard does not have the tombstone.
type tombstoneList []token.Digest

func compareDigests(left, right token.Digest) int { return bytes.Compare(left[:], right[:]) }

// readTombstones returns at least the tombstones from before the job's fences.
func (r *runner) readTombstones(ctx context.Context) (tombstones tombstoneList, err error) {
	for number, fenceSequence := range r.approval.GetFenceSequences() {
		err := r.scanTombstones(ctx, uint32(number), fenceSequence, func(key []byte) {
			if parsed, err := logentry.ParseKey(key); err == nil && parsed.TokenID.IsDigestID() {
				tombstones = append(tombstones, parsed.TokenID.Digest())
			}
		})
		if err != nil {
			return nil, fmt.Errorf("read tombstones: shard=%d: %w", number, err)
		}
	}
	slices.SortFunc(tombstones, compareDigests)
	return tombstones, nil
}

// scanTombstones needs the shard's leader only if this node has not archived the shard through fenceSequence.
func (r *runner) scanTombstones(ctx context.Context, number uint32, fenceSequence uint64, visit func(key []byte)) error {
	if shard, err := r.manager.options.Archive.GetShard(number); err == nil && shard.IsRestorable(fenceSequence) {
		for revocation, err := range shard.ScanRevocations(ctx, logentry.KindTokenRevocation, math.MaxUint64, token.NoExpiry) {
			if err != nil {
				return err
			}
			visit(revocation.Key)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := token.Digest{}.ID()
	stream, err := openLiveStream(ctx, r.manager.options.FindLeader,
		&nodepb.ReadLiveRowsRequest{Shard: number, Kind: uint32(logentry.KindTokenRevocation), Start: first[:], MinimumSequence: fenceSequence})
	for ; err == nil && stream.row != nil; err = stream.advance() {
		visit(stream.row.GetKey())
	}
	return err
}

// isRevokedByDigest reports whether a step would recreate a native token whose digest has a tombstone.
func (t *transfer) isRevokedByDigest(s step) (bool, error) {
	restoration := s.message.GetRestoreToken()
	if restoration == nil || s.isLiveToken || restoration.GetRow().GetImported() {
		return false, nil
	}
	tombstones, err := t.readTombstones()
	_, found := slices.BinarySearchFunc(tombstones, token.ID(restoration.GetTokenId()).Digest(), compareDigests)
	return found, err
}
