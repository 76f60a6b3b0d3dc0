package restore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// mayLackRevocations is false if one hash chain leads through the whole archive to the compared position. The cluster
// has then applied every archived entry, and no scan of the revocations on both sides is needed.
func (c *comparison) mayLackRevocations() bool {
	return c.usesLiveRows || len(c.shard.ListGaps()) > 0
}

// scanLostRevocations yields the archived revocations below the compared position that the live shard lacks, of all
// names, except those of tokens that expire at or before expiredThrough.
func (c *comparison) scanLostRevocations(ctx context.Context, find FindLeaderFunc, kinds []logentry.Kind, expiredThrough token.Expiry) iter.Seq2[history.Revocation, error] {
	return history.NewScan(func(emit func(history.Revocation) error) error {
		if !c.mayLackRevocations() {
			return nil
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, kind := range kinds {
			var live *liveRevocations
			for revocation, err := range c.shard.ScanRevocations(ctx, kind, c.liveSequence, expiredThrough) {
				if err == nil && live == nil {
					live, err = c.openLiveRevocations(ctx, find, kind, expiredThrough)
				}
				if err != nil {
					return err
				}
				isCovered, err := live.covers(revocation)
				if err == nil && !isCovered {
					err = emit(revocation)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// liveRevocations looks up the live revocations of one kind in the order of history.Shard.ScanRevocations. For
// token IDs, which have one length, that is the stream's order. Those of names are loaded into memory.
type liveRevocations struct {
	stream *liveStream
	// sequences is nil for the kinds that are keyed by token ID.
	sequences map[string]uint64
}

func (c *comparison) openLiveRevocations(ctx context.Context, find FindLeaderFunc, kind logentry.Kind, expiredThrough token.Expiry) (*liveRevocations, error) {
	request := &nodepb.ReadLiveRowsRequest{Shard: c.shard.GetNumber(), Kind: uint32(kind), MinimumSequence: c.liveSequence}
	if kind == logentry.KindTokenRevocation {
		request.Start = binary.BigEndian.AppendUint32(nil, uint32(expiredThrough)+1)
	}
	stream, err := openLiveStream(ctx, find, request)
	if err != nil {
		return nil, fmt.Errorf("compare revocations: %w", err)
	} else if kind == logentry.KindTokenRevocation || kind == logentry.KindSecretID {
		return &liveRevocations{stream: stream}, nil
	}
	live := &liveRevocations{sequences: map[string]uint64{}}
	for ; err == nil && stream.row != nil; err = stream.advance() {
		var row logentry.RevocationRow
		if err := row.UnmarshalVT(stream.row.GetValue()); err != nil {
			return nil, fmt.Errorf("decode live revocation: key=%x: %w", stream.row.GetKey(), err)
		}
		live.sequences[string(stream.row.GetKey())] = row.GetSequence()
	}
	return live, err
}

func (l *liveRevocations) covers(revocation history.Revocation) (bool, error) {
	if l.sequences != nil {
		return l.sequences[string(revocation.Key)] >= revocation.Sequence, nil
	}
	for l.stream.row != nil && bytes.Compare(l.stream.row.GetKey(), revocation.Key) < 0 {
		if err := l.stream.advance(); err != nil {
			return false, err
		}
	}
	return bytes.Equal(l.stream.row.GetKey(), revocation.Key), nil
}

// sendLostRevocations returns once the shard has every revocation that this copy has. A step must not precede that,
// because it could make a revoked token valid.
func (t *transfer) sendLostRevocations(ctx context.Context) error {
	var rows []*logentry.Row
	sendRows := func() error {
		request := &nodepb.ApplyLostRevocationsRequest{Shard: t.shard.GetNumber(), JobId: t.jobID, Revocations: rows}
		rows = nil
		_, err := callLeader(ctx, t.find, nodepb.RestoreApplyServiceClient.ApplyLostRevocations, request)
		return err
	}
	kinds := registry.RevocationKinds
	// Every recovery leaves a gap. Without one, the scan of all imported secrets is not needed.
	if len(t.shard.ListGaps()) > 0 {
		kinds = append(slices.Clip(kinds), logentry.KindSecretID)
	}
	for revocation, err := range t.scanLostRevocations(ctx, t.find, kinds, t.watermark) {
		if rows = append(rows, &logentry.Row{Key: revocation.Key, Value: revocation.Value}); err == nil && len(rows) == registry.MaxRestoreBatchSteps {
			err = sendRows()
		}
		if err != nil {
			return err
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return sendRows()
}
