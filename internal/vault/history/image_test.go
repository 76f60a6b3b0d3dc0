package history_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// forgedRows is a state that no generated entry leads to.
var forgedRows = []*logentry.Row{{Key: logentry.NameKey(logentry.KindAccount, "forged"), Value: []byte("x")}}

func TestImportCannotReplaceAKnownState(t *testing.T) {
	f := newFixture(t, 1)
	f.write(20)
	for _, position := range []*logentry.Position{f.log.Positions[10], f.log.GetHead()} {
		storeErr := f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(position, yieldOnce(forgedRows)))
		peerErr := f.shard.AddImage(t.Context(), historytest.NewCheckedImage(position, yieldOnce(forgedRows)))
		f.requireState(position.GetSequence())
		require.Error(t, storeErr)
		require.Error(t, peerErr)
	}
}

func TestBackfillSupersedesAForgedImageAndTheImagesBuiltOnIt(t *testing.T) {
	f := newFixture(t, 1)
	f.write(20)
	f.generate(20)
	require.NoError(t, f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), yieldOnce(forgedRows))))
	f.write(5)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.backfill(f.shard.ListGaps()[0])
	f.requireState(40)
	f.requireState(45)

	// The index still has the rows of the discarded image of this sequence.
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireState(45)
	f.requireIntact()
}

func TestRowsOfAnIncompleteImageAreNeverRead(t *testing.T) {
	f := newFixture(t, 1)
	f.write(20)
	entries := f.generate(20)
	require.Error(t, f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
		_ = yield(forgedRows, nil) && yield(nil, errors.New("the stream failed"))
	})))
	require.NoError(t, f.shard.Append(t.Context(), entries))
	require.NoError(t, f.shard.Finalize(t.Context()))
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireState(40)
	require.Empty(t, collect(t, f.shard.ScanKeyHistory(t.Context(), forgedRows[0].GetKey())))
}

// A rebuilt cluster would ignore its prefix revocations if an image lacked KindPrefixLengths.
func TestImagesKeepEveryRowThatDecidesValidity(t *testing.T) {
	f := newFixture(t, 1)
	entry := new(logentry.Entry)
	for _, kind := range []logentry.Kind{
		logentry.KindWatermark, logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation,
		logentry.KindTokenRevocation, logentry.KindTokenMarker, logentry.KindDeletedAccount, logentry.KindPrefixLengths,
	} {
		entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: logentry.SingletonKey(kind), Value: []byte("row")})
	}
	f.log.Add(entry)
	f.skip(1)
	f.write(1)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.reopen("/data")
	f.requireState(2)
	f.requireState(3)
	require.Contains(t, historytest.ReadState(t, f.shard, 3), string(logentry.SingletonKey(logentry.KindPrefixLengths)))
}

func TestImagesAndPruningObeyTheMaintenanceRate(t *testing.T) {
	f := newFixture(t, 1)
	for index := range 2 {
		row := &logentry.Mutation{Key: logentry.NameKey(logentry.KindAccount, fmt.Sprint(index)), Value: make([]byte, 3<<20)}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(&logentry.Entry{Mutations: []*logentry.Mutation{row}})}))
	}
	require.NoError(t, f.shard.Finalize(t.Context()))
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.write(1)

	// The limiter fails at once if it would have to wait beyond the deadline.
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	f.options.MaintenanceRate = 1
	for _, maintain := range []func(*history.Shard, context.Context) error{(*history.Shard).BuildImage, (*history.Shard).EnforceRetention} {
		f.reopen()
		f.clock.Advance(15 * day)
		require.NoError(t, f.shard.ConfirmClock(t.Context()))
		require.ErrorContains(t, maintain(f.shard, ctx), "would exceed context deadline")
	}
}

func TestRowsOfAnIncompleteImageAreNotReadAfterABackwardClockStep(t *testing.T) {
	f := newFixture(t, 1)
	f.write(20)
	f.generate(20)
	f.archive.AdvanceSegmentIDs(time.Hour)
	require.Error(t, f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
		_ = yield(forgedRows, nil) && yield(nil, errors.New("the stream failed"))
	})))
	f.reopen()
	f.skip(0)
	f.requireState(40)
	require.Empty(t, collect(t, f.shard.ScanKeyHistory(t.Context(), forgedRows[0].GetKey())))
}

func TestRowsOfADiscardedImageAreNotReadAfterABackwardClockStepAndAnIndexRebuild(t *testing.T) {
	f := newFixture(t, 1)
	f.write(20)
	f.generate(20)
	f.archive.AdvanceSegmentIDs(time.Hour)
	require.NoError(t, f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), yieldOnce(forgedRows))))
	f.reopen("/data")
	f.backfill(f.shard.ListGaps()[0])
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireState(40)
}
