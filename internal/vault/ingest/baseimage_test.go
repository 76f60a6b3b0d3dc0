package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestImageBeforeAGapIsComparedOnce(t *testing.T) {
	options, log, random := historytest.NewOptions(t), historytest.NewLog(0), rand.New(rand.NewPCG(1, 1))
	archive := historytest.OpenArchive(t, options, 1)
	shard := archive.ListShards()[0]
	for _, isChecked := range []bool{false, true} {
		for range 10 {
			log.Add(historytest.GenerateEntry(random, options.Clock.Now().UnixNano()))
		}
		require.NoError(t, shard.AddHeadImage(t.Context(), history.ImageContent{Position: log.GetHead(), Checked: isChecked, Rows: func(yield func([]*logentry.Row, error) bool) {
			yield(log.ComputeRows(log.GetHead().GetSequence()), nil)
		}}))
	}
	f := newFollower(&Options{Clock: options.Clock, Logger: options.Logger, FlushInterval: time.Second}, shard)
	require.NoError(t, f.checkBaseImages(t.Context()))
	_, expected := archive.CountBytesRead()
	options.Clock.(*historytest.Clock).Advance(time.Hour)
	require.NoError(t, f.checkBaseImages(t.Context()))
	_, actual := archive.CountBytesRead()
	require.Equal(t, expected, actual)
	require.NoError(t, shard.CheckBase(10))
}

func TestDiscardedImageIsNotDerivedAgainFromAnUncheckedSource(t *testing.T) {
	options, log := historytest.NewOptions(t), historytest.NewLog(0)
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	log.Add(new(logentry.Entry))
	source := log.GetHead()
	require.NoError(t, shard.AddHeadImage(t.Context(), history.ImageContent{Position: source, Rows: func(func([]*logentry.Row, error) bool) {}}))
	recovery := &logentry.RecoveryRow{Epoch: 7, StartSequence: 10, StartTime: source.GetCommitTime() + 10, SourceEnd: &logentry.HistoryEnd{Position: source}}
	value, err := recovery.MarshalVT()
	require.NoError(t, err)
	head := &logentry.Position{Sequence: 20, CommitTime: source.GetCommitTime() + 20, Hash: source.GetHash()}
	require.NoError(t, shard.OpenEpoch(t.Context(), "operator"))
	require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(head, func(yield func([]*logentry.Row, error) bool) {
		yield([]*logentry.Row{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}}, nil)
	})))
	f := newFollower(&Options{Clock: options.Clock, Logger: options.Logger}, shard)
	for _, hasDiscardedBase := range []bool{true, false} {
		f.hasDiscardedBase.Store(hasDiscardedBase)
		isAdded, err := f.deriveEpochImage(t.Context(), logentry.ComputeEpochStart(recovery))
		require.NoError(t, err)
		require.Equal(t, !hasDiscardedBase, isAdded)
	}
}
