package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// maxSourceTailBytes bounds the entries between the archive and a recovery's source, whose rows are held in memory.
	maxSourceTailBytes = 128 << 20
	// The search for a shared position looks back by firstTailLength entries, and then by tailGrowthFactor times as many.
	firstTailLength  = 64
	tailGrowthFactor = 4
)

// epochSource is the state that a recovery continues from: an archived one, and the writes after it that the archive lacks.
type epochSource struct {
	sequence uint64
	// writes has the last mutation of each row, by key.
	writes map[string]*logentry.Mutation
}

// findArchivedSource returns nil unless the archive has the state that a recovery continues from.
func (f *follower) findArchivedSource(ctx context.Context, recovery *logentry.RecoveryRow) *epochSource {
	if source := recovery.GetSourceEnd().GetPosition(); f.hasState(ctx, source) {
		return &epochSource{sequence: source.GetSequence()}
	}
	return nil
}

func (f *follower) hasState(ctx context.Context, position *logentry.Position) bool {
	return position != nil && f.shard.IsRestorable(position.GetSequence()) && f.shard.CheckPosition(ctx, position) == nil
}

// findSource is findArchivedSource that also covers a source whose last entries differ from the archived ones, as a former
// leader's uncommitted entries do. The stores have saved those, and the source's hash vouches for them.
func (f *follower) findSource(ctx context.Context, recovery *logentry.RecoveryRow) *epochSource {
	end := recovery.GetSourceEnd().GetPosition()
	if source := f.findArchivedSource(ctx, recovery); source != nil || end == nil {
		return source
	}
	intervals := slices.DeleteFunc(f.shard.ListIntervals(), func(interval history.Interval) bool {
		return interval.FirstSequence >= end.GetSequence() || interval.LastSequence < end.GetSequence() && f.shard.CheckFork() == nil
	})
	sources, _ := f.listSources()
	for _, store := range sources {
		if store.isPeer || len(intervals) == 0 {
			break
		}
		source, err := f.readSourceTail(ctx, store, intervals[len(intervals)-1], end)
		if err == nil {
			return source
		} else if !isOutOfRange(err) {
			f.options.Logger.Warn("the end of a recovery's source was not read", "shard", f.shard.GetNumber(), "store", store.name, "error", err)
		}
	}
	return nil
}

// readSourceTail returns the writes of the store's entries from a state in interval through end.
func (f *follower) readSourceTail(ctx context.Context, store entrySource, interval history.Interval, end *logentry.Position) (*epochSource, error) {
	position, err := f.findSharedState(ctx, store, interval, end.GetSequence())
	if err != nil {
		return nil, err
	}
	source, byteCount := &epochSource{sequence: position.GetSequence(), writes: map[string]*logentry.Mutation{}}, 0
	err = visitEntries(ctx, store, f.shard.GetNumber(), position.GetSequence()+1, end.GetSequence(), func(encoded []byte) error {
		if byteCount += len(encoded); byteCount > maxSourceTailBytes {
			return fmt.Errorf("the entries after sequence=%d exceed max_bytes=%d", source.sequence, maxSourceTailBytes)
		}
		entry, err := logentry.Decode(encoded)
		if err == nil {
			position, err = position.Advance(entry, encoded)
		}
		for _, mutation := range entry.GetMutations() {
			// Range deletes remove no indexed kind.
			if mutation.GetType() != logentry.MutationType_MUTATION_TYPE_DELETE_RANGE {
				source.writes[string(mutation.GetKey())] = mutation
			}
		}
		return err
	})
	if err == nil && !bytes.Equal(position.GetHash(), end.GetHash()) {
		err = fmt.Errorf("its entries lead to sequence=%d hash=%x, expected hash=%x", position.GetSequence(), position.GetHash(), end.GetHash())
	}
	return source, err
}

// findSharedState returns a restorable position in interval from which the store has every entry through last.
func (f *follower) findSharedState(ctx context.Context, store entrySource, interval history.Interval, last uint64) (*logentry.Position, error) {
	newest := min(last-1, interval.LastSequence)
	for length := uint64(firstTailLength); ; length *= tailGrowthFactor {
		sequence := newest - min(length, newest-interval.FirstSequence)
		position, err := findStreamStart(ctx, store, &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: sequence + 1, RequiredSequence: last})
		if err != nil || f.hasState(ctx, position) {
			return position, err
		} else if position.GetSequence() != sequence || sequence == interval.FirstSequence {
			return nil, errors.New("its entries follow no archived state")
		}
	}
}

// readEpochImage returns the first state of the last of recoveries: the rows of its source, with its recovery row.
// Later entries repeat the row's acceptance and merges.
func (f *follower) readEpochImage(ctx context.Context, source *epochSource, recoveries []*logentry.RecoveryRow) history.ImageContent {
	first := proto.CloneOf(recoveries[len(recoveries)-1])
	first.AcceptedBy, first.Trusted, first.EarlierRecoveries = "", false, recoveries[:len(recoveries)-1]
	first.VaultCopies, first.MergedCopies, first.ReplacedCopies = nil, nil, nil
	recoveryKey := logentry.SingletonKey(logentry.KindRecovery)
	isReplaced := func(row *logentry.Row) bool {
		return bytes.Equal(row.GetKey(), recoveryKey) || source.writes[string(row.GetKey())] != nil
	}
	rows := history.NewScan(func(emit func([]*logentry.Row) error) error {
		for rows, err := range f.shard.ReadAllRows(ctx, source.sequence) {
			if err == nil {
				err = emit(slices.DeleteFunc(rows, isReplaced))
			}
			if err != nil {
				return err
			}
		}
		value, err := first.MarshalVT()
		batch, batchBytes := []*logentry.Row{{Key: recoveryKey, Value: value}}, 0
		for _, key := range slices.Sorted(maps.Keys(source.writes)) {
			if batchBytes >= maxFrameBytes/4 {
				err, batch, batchBytes = cmp.Or(err, emit(batch)), nil, 0
			}
			if err != nil {
				return err
			}
			if write := source.writes[key]; write.GetType() == logentry.MutationType_MUTATION_TYPE_PUT && key != string(recoveryKey) {
				batch, batchBytes = append(batch, &logentry.Row{Key: write.GetKey(), Value: write.GetValue()}), batchBytes+write.SizeVT()
			}
		}
		return cmp.Or(err, emit(batch))
	})
	return history.ImageContent{Position: logentry.ComputeEpochStart(recoveries[len(recoveries)-1]), Rows: rows, Checked: f.shard.IsStateChecked(source.sequence)}
}
