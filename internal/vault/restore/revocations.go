package restore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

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
	if !c.mayLackRevocations() {
		kinds = nil
	}
	return c.newRevocationComparer(find, expiredThrough).scanLostRevocations(ctx, kinds)
}

func (c *comparison) newRevocationComparer(find FindLeaderFunc, expiredThrough token.Expiry) *revocationComparer {
	return &revocationComparer{shard: c.shard, find: find, endSequence: c.liveSequence, minimumSequence: c.liveSequence, expiredThrough: expiredThrough}
}

// revocationComparer compares the archived revocations below endSequence with the live ones at or after minimumSequence.
type revocationComparer struct {
	shard                        *history.Shard
	find                         FindLeaderFunc
	endSequence, minimumSequence uint64
	expiredThrough               token.Expiry
}

// scanLostRevocations yields those that the live shard lacks.
func (c *revocationComparer) scanLostRevocations(ctx context.Context, kinds []logentry.Kind) iter.Seq2[history.Revocation, error] {
	return history.NewScan(func(emit func(history.Revocation) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, kind := range kinds {
			var live *liveRevocations
			for revocation, err := range c.shard.ScanRevocations(ctx, kind, c.endSequence, c.expiredThrough) {
				if err == nil && live == nil {
					live, err = c.openLiveRevocations(ctx, kind)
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
	// rows is nil for the kinds that are keyed by token ID.
	rows map[string]*logentry.RevocationRow
}

func (c *revocationComparer) openLiveRevocations(ctx context.Context, kind logentry.Kind) (*liveRevocations, error) {
	request := &nodepb.ReadLiveRowsRequest{Shard: c.shard.GetNumber(), Kind: uint32(kind), MinimumSequence: c.minimumSequence}
	if kind == logentry.KindTokenRevocation {
		request.Start = binary.BigEndian.AppendUint32(nil, uint32(c.expiredThrough)+1)
	}
	stream, err := openLiveStream(ctx, c.find, request)
	if err != nil {
		return nil, fmt.Errorf("compare revocations: %w", err)
	} else if kind == logentry.KindTokenRevocation || kind == logentry.KindSecretID {
		return &liveRevocations{stream: stream}, nil
	}
	live := &liveRevocations{rows: map[string]*logentry.RevocationRow{}}
	for ; err == nil && stream.row != nil; err = stream.advance() {
		var row logentry.RevocationRow
		if err := row.UnmarshalVT(stream.row.GetValue()); err != nil {
			return nil, fmt.Errorf("decode live revocation: key=%x: %w", stream.row.GetKey(), err)
		}
		live.rows[string(stream.row.GetKey())] = &row
	}
	return live, err
}

func (l *liveRevocations) covers(revocation history.Revocation) (bool, error) {
	if l.rows != nil {
		return l.rows[string(revocation.Key)].Includes(&logentry.RevocationRow{Sequence: revocation.Sequence, CommitTime: revocation.CommitTime}), nil
	}
	for l.stream.row != nil && bytes.Compare(l.stream.row.GetKey(), revocation.Key) < 0 {
		if err := l.stream.advance(); err != nil {
			return false, err
		}
	}
	if !bytes.Equal(l.stream.row.GetKey(), revocation.Key) {
		return false, nil
	}
	// A secret may have been imported again under another ID.
	if isSameValue := bytes.Equal(l.stream.row.GetValue(), revocation.Value); isSameValue || logentry.KindOf(revocation.Key) == logentry.KindSecretID {
		return isSameValue, nil
	}
	var live, archived logentry.RevocationRow
	if err := errors.Join(live.UnmarshalVT(l.stream.row.GetValue()), archived.UnmarshalVT(revocation.Value)); err != nil {
		return false, fmt.Errorf("decode revocation: key=%x: %w", revocation.Key, err)
	}
	_, isWider := logentry.MergeRevokerPrefixes(live.GetRevokerPrefixes(), archived.GetRevokerPrefixes())
	return !isWider, nil
}

// sendBatches passes the lost rows to send, each with its history.Revocation.ExtentEnd.
func (c *revocationComparer) sendBatches(ctx context.Context, kinds []logentry.Kind, send func(rows []*logentry.Row, extentEnds []*logentry.Position) error) error {
	var rows []*logentry.Row
	var extentEnds []*logentry.Position
	for revocation, err := range c.scanLostRevocations(ctx, kinds) {
		rows, extentEnds = append(rows, &logentry.Row{Key: revocation.Key, Value: revocation.Value}), append(extentEnds, revocation.ExtentEnd)
		if err == nil && len(rows) == registry.MaxRestoreBatchSteps {
			err = send(rows, extentEnds)
			rows, extentEnds = nil, nil
		}
		if err != nil {
			return err
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return send(rows, extentEnds)
}

// sendLostRevocations returns once the job's range has every revocation that this copy has. A step must not precede that,
// because it could make a revoked token valid.
func (t *transfer) sendLostRevocations(ctx context.Context) error {
	if !t.mayLackRevocations() {
		return nil
	}
	kinds := registry.RevocationKinds
	// Every recovery leaves a gap. Without one, the scan of all imported secrets is not needed.
	if len(t.shard.ListGaps()) > 0 {
		kinds = registry.LostRowKinds
	}
	return t.newRevocationComparer(t.find, t.watermark).sendBatches(ctx, kinds, func(rows []*logentry.Row, extentEnds []*logentry.Position) error {
		request := &nodepb.ApplyLostRevocationsRequest{Shard: t.shard.GetNumber(), JobId: t.jobID, Revocations: rows, LatestCommitTimes: make([]int64, len(rows))}
		for index, end := range extentEnds {
			// A job that returns to the revocation's own history may recreate any record that its sequence covers.
			if end.GetSequence() < t.targetSequence {
				request.LatestCommitTimes[index] = end.GetCommitTime()
			}
		}
		_, err := callLeader(ctx, t.find, nodepb.RestoreApplyServiceClient.ApplyLostRevocations, request)
		return err
	})
}
