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

// readTombstones returns at least the tombstones from between the job's target time and its fences. An earlier one has
// either revoked the token's ID, or is not that of a native token.
func (r *runner) readTombstones(ctx context.Context) (tombstones tombstoneList, err error) {
	for number, fenceSequence := range r.approval.GetFenceSequences() {
		targetSequence := r.findTargetSequence(ctx, uint32(number))
		err := r.scanTombstones(ctx, uint32(number), fenceSequence, func(key, value []byte) {
			var row logentry.RevocationRow
			isEarlier := row.UnmarshalVT(value) == nil && row.GetSequence() <= targetSequence
			if parsed, err := logentry.ParseKey(key); err == nil && parsed.TokenID.IsDigestID() && !isEarlier {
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

// findTargetSequence returns zero if this node cannot resolve the job's target time on the shard.
func (r *runner) findTargetSequence(ctx context.Context, number uint32) uint64 {
	if shard, err := r.manager.options.Archive.GetShard(number); err == nil {
		if sequence, err := shard.ResolveTime(ctx, r.approval.GetSpecification().GetTargetTime().AsTime().UnixNano()); err == nil {
			return sequence
		}
	}
	return 0
}

// scanTombstones needs the shard's leader only if this node has not archived the shard through fenceSequence.
func (r *runner) scanTombstones(ctx context.Context, number uint32, fenceSequence uint64, visit func(key, value []byte)) error {
	if shard, err := r.manager.options.Archive.GetShard(number); err == nil && shard.IsRestorable(fenceSequence) {
		for revocation, err := range shard.ScanRevocations(ctx, logentry.KindTokenRevocation, math.MaxUint64, token.NoExpiry) {
			if err != nil {
				return err
			}
			visit(revocation.Key, revocation.Value)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := token.Digest{}.ID()
	stream, err := openLiveStream(ctx, r.manager.options.FindLeader,
		&nodepb.ReadLiveRowsRequest{Shard: number, Kind: uint32(logentry.KindTokenRevocation), Start: first[:], MinimumSequence: fenceSequence})
	for ; err == nil && stream.row != nil; err = stream.advance() {
		visit(stream.row.GetKey(), stream.row.GetValue())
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
