package history_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// TestQueriesMatchModel mixes appends, gaps, backfills, images, restarts and index rebuilds, and compares every
// kind of query with a replay of the log.
func TestQueriesMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, useIndexFiles(int(seed)))
			f.write(5)
			for range 60 {
				runRandomStep(f)
				f.maintainIndexFiles()
				sequences := []uint64{f.random.Uint64N(f.log.GetHead().GetSequence()) + 1, f.random.Uint64N(f.log.GetHead().GetSequence()) + 1}
				slices.Sort(sequences)
				if checkSequence(f, sequences[0]) && checkSequence(f, sequences[1]) {
					checkChanges(f, sequences[0], sequences[1])
				}
			}
			for _, gap := range f.shard.ListGaps() {
				f.backfill(gap)
			}
			checkActivity(f)
			checkKeyHistory(f, logentry.NameKey(logentry.KindAccount, "a"))
			checkKeyHistory(f, logentry.NameKey(logentry.KindPrefixRevocation, "a/b"))
			f.requireIntact()
		})
	}
}

func runRandomStep(f *fixture) {
	switch f.random.IntN(14) {
	case 0:
		f.skip(1 + f.random.IntN(20))
	case 1:
		require.NoError(f, f.shard.BuildImage(f.Context()))
	case 2:
		f.reopen()
	case 3:
		f.reopen("/data/index")
	case 4:
		if gaps := f.shard.ListGaps(); len(gaps) > 0 {
			f.backfill(gaps[f.random.IntN(len(gaps))])
		}
	case 5, 6:
		f.write(1 + f.random.IntN(20))
	default:
		require.NoError(f, f.shard.Append(f.Context(), f.generate(1+f.random.IntN(20))))
	}
}

func isMissing(f *fixture, sequence uint64) bool {
	return slices.ContainsFunc(listGapBounds(f.shard.ListGaps()), func(gap [2]uint64) bool { return gap[0] <= sequence && sequence <= gap[1] })
}

// checkSequence reports whether the sequence is restorable.
func checkSequence(f *fixture, sequence uint64) bool {
	commitTime := f.log.Positions[sequence].GetCommitTime()
	resolved, err := f.shard.ResolveTime(f.Context(), commitTime)
	if isMissing(f, sequence) && !slices.ContainsFunc(f.shard.ListGaps(), func(gap history.Gap) bool { return gap.Last.GetSequence() == sequence }) {
		require.ErrorIs(f, err, history.ErrNotCovered)
		_, _, err = f.shard.GetVersion(f.Context(), []byte{1}, sequence)
		require.ErrorIs(f, err, history.ErrNotCovered)
		return false
	}
	require.NoError(f, err)
	require.Equal(f, sequence, resolved)
	if resolved, err = f.shard.ResolveTime(f.Context(), commitTime+1); isMissing(f, sequence+1) || sequence == f.log.GetHead().GetSequence() {
		require.ErrorIs(f, err, history.ErrNotCovered)
	} else {
		require.Equal(f, sequence, resolved)
	}
	archivedTime, err := f.shard.GetCommitTime(sequence)
	require.NoError(f, err)
	require.Equal(f, commitTime, archivedTime)
	require.NoError(f, f.shard.CheckPosition(f.Context(), f.log.Positions[sequence]))
	f.requireState(sequence)
	return true
}

func checkChanges(f *fixture, from, to uint64) {
	bounds := []string{"", "a", "a\x00", "a/b", "a/b/", "ab", "b/prod/y", "d"}
	names := history.NameRange{Start: []byte(bounds[f.random.IntN(4)]), End: []byte(bounds[f.random.IntN(len(bounds))])}
	before, after := f.log.ComputeState(from), f.log.ComputeState(to)
	expectedWriters := computeExpectedChanges(f, from, to)
	maps.DeleteFunc(expectedWriters, func(key string, _ map[string]int) bool {
		parsed, err := logentry.ParseKey([]byte(key))
		require.NoError(f, err)
		return !parsed.Kind.IsRestorable() || bytes.Compare(parsed.Name, names.Start) < 0 || len(names.End) > 0 && bytes.Compare(parsed.Name, names.End) >= 0
	})
	changes := collect(f, f.shard.ScanChanges(f.Context(), names, from, to))
	require.True(f, slices.IsSortedFunc(changes, func(left, right *history.Change) int { return bytes.Compare(left.Name, right.Name) }))
	writers := map[string]map[string]int{}
	for _, change := range changes {
		writers[string(change.Key)] = map[string]int{}
		for _, writer := range change.Writers {
			writers[string(change.Key)][writer.Principal] = writer.WriteCount
		}
		require.NoError(f, f.shard.LoadValues(f.Context(), []*history.Version{change.Before, change.After}))
		requireVersion(f, before, change.Key, change.Before)
		requireVersion(f, after, change.Key, change.After)
	}
	require.Equal(f, expectedWriters, writers, "from=%d to=%d names=%q", from, to, names)
}

// computeExpectedChanges returns the write counts by key and principal of the rows that changed.
func computeExpectedChanges(f *fixture, from, to uint64) map[string]map[string]int {
	changes, before, after := map[string]map[string]int{}, f.log.ComputeState(from), f.log.ComputeState(to)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		oldValue, existed := before[key]
		if newValue, exists := after[key]; existed != exists || oldValue != newValue {
			changes[key] = map[string]int{}
		}
	}
	for sequence := from + 1; sequence <= to; sequence++ {
		entry, counted := decodeEntry(f, f.log.Entries[sequence-1]), map[string]bool{}
		for _, mutation := range entry.GetMutations() {
			if key := string(mutation.GetKey()); !counted[key] && !isMissing(f, sequence) {
				if counted[key] = true; changes[key] == nil {
					changes[key] = map[string]int{}
				}
				if kind := logentry.KindOf(mutation.GetKey()); kind == logentry.KindAccountDocument || kind == logentry.KindTokenDocument {
					changes[key][""]++
				} else {
					changes[key][entry.GetPrincipal()]++
				}
			}
		}
	}
	return changes
}

func requireVersion(f *fixture, state map[string]string, key []byte, version *history.Version) {
	expected, exists := state[string(key)]
	require.Equal(f, exists, version != nil, "key=%q", key)
	if exists {
		require.Equal(f, expected, string(version.Value))
		require.Equal(f, logentry.ComputeDigest([]byte(expected)), version.GetDigest())
	}
}

func checkActivity(f *fixture) {
	prefixes := map[string]string{"a/b": "a/", "a/b/c": "a/b/", "a/bc": "a/", "b/prod/x": "b/prod/", "b/prod/y": "b/prod/"}
	start, end := f.log.Positions[len(f.log.Entries)/4].GetCommitTime(), f.log.Positions[len(f.log.Entries)*3/4].GetCommitTime()
	expected, counts := map[string]uint64{}, map[string]uint64{}
	for _, encoded := range f.log.Entries {
		entry := decodeEntry(f, encoded)
		for _, operation := range entry.GetOperations() {
			if second := entry.GetCommitTime() / 1e9; start/1e9 <= second && second <= end/1e9 {
				expected[fmt.Sprint(second, entry.GetPrincipal(), prefixes[operation.GetName()])]++
			}
		}
	}
	storageBefore, _ := f.archive.CountBytesRead()
	for _, activity := range collect(f, f.shard.ScanActivity(f.Context(), start, end)) {
		counts[fmt.Sprint(activity.GetFirstCommitTime()/1e9, activity.GetPrincipal(), activity.GetPrefix())] += activity.GetOperationCount()
	}
	require.Equal(f, expected, counts)
	storageAfter, _ := f.archive.CountBytesRead()
	require.Equal(f, storageBefore, storageAfter)
}

func checkKeyHistory(f *fixture, key []byte) {
	var expected, sequences []uint64
	for index, encoded := range slices.Backward(f.log.Entries) {
		if slices.ContainsFunc(decodeEntry(f, encoded).GetMutations(), func(mutation *logentry.Mutation) bool { return bytes.Equal(mutation.GetKey(), key) }) {
			expected = append(expected, uint64(index+1))
		}
	}
	for _, version := range collect(f, f.shard.ScanKeyHistory(f.Context(), key)) {
		require.Equal(f, logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, version.Operation)
		sequences = append(sequences, version.Sequence)
	}
	require.Equal(f, expected, sequences)
}

// TestNarrowRestoreReadsLittleAtAnyAge archives 14 days with daily images, then damages 20 documents of 3 KB.
func TestNarrowRestoreReadsLittleAtAnyAge(t *testing.T) {
	t.Parallel()
	const documentSize, damagedCount, maxReadMultiple = 3000, 20, 2.5
	f := newFixture(t, 1)
	put := func(format string, count int) {
		var entries [][]byte
		for index := range count {
			entries = append(entries, f.log.Add(putDocument(fmt.Sprintf(format, index), historytest.GenerateBytes(f.random, documentSize), f.clock.Now())))
		}
		require.NoError(t, f.shard.Append(t.Context(), entries))
	}
	put("narrow/%02d", damagedCount)
	for hour := range 14 * 24 {
		f.clock.Advance(time.Hour)
		if put("other/%02d", 20); hour%24 == 23 {
			require.NoError(t, f.shard.BuildImage(t.Context()))
		}
	}
	put("narrow/%02d", damagedCount)

	for _, age := range []time.Duration{time.Minute, 7 * day, 14*day - time.Minute} {
		storageBefore, indexBefore := f.archive.CountBytesRead()
		from, err := f.shard.ResolveTime(f.Context(), f.clock.Now().Add(-age).UnixNano())
		require.NoError(t, err)
		changes := collect(t, f.shard.ScanChanges(t.Context(), history.NameRange{Start: []byte("narrow/"), End: []byte("narrow0")}, from, f.log.GetHead().GetSequence()))
		require.Len(t, changes, damagedCount)
		expected := f.log.ComputeState(from)
		for _, change := range changes {
			require.NoError(t, f.shard.LoadValues(t.Context(), []*history.Version{change.Before}))
			requireVersion(f, expected, change.Key, change.Before)
		}
		storageAfter, indexAfter := f.archive.CountBytesRead()
		storage, index := float64(storageAfter-storageBefore)/(documentSize*damagedCount), float64(indexAfter-indexBefore)/(documentSize*damagedCount)
		t.Logf("age=%s segment_multiple=%.2f index_multiple=%.2f", age, storage, index)
		require.Less(t, storage+index, maxReadMultiple)
	}
}

func TestAppendKeepsOnlyTheValidPrefix(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.generate(6)
	require.ErrorIs(t, f.shard.Append(t.Context(), slices.Concat(entries[:3], entries[4:])), history.ErrFork)
	require.ErrorIs(t, f.shard.Append(t.Context(), entries[2:]), history.ErrFork)
	require.ErrorIs(t, f.shard.Append(t.Context(), [][]byte{{0xff}}), history.ErrFork)
	require.Equal(t, uint64(3), f.shard.GetHead().GetSequence())
	require.NoError(t, f.shard.Append(t.Context(), entries[3:]))
	f.requireState(6)
	require.ErrorContains(t, f.archive.Initialize(t.Context(), "other-cluster", 1), "expected test-cluster")
}

func TestBackfillRejectsAnotherHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.write(5)
	forked := &historytest.Log{Entries: slices.Clone(f.log.Entries), Positions: slices.Clone(f.log.Positions)}
	f.skip(5)
	for range 5 {
		forked.Add(putDocument("forked", []byte("x"), time.Unix(0, 0)))
	}
	require.ErrorIs(t, f.shard.Backfill(t.Context(), 5, func(yield func([][]byte, error) bool) {
		_ = yield(forked.Entries[5:8], nil) && yield(forked.Entries[8:], nil)
	}), history.ErrFork)
	require.Equal(t, [][2]uint64{{6, 10}}, listGapBounds(f.shard.ListGaps()))

	f.backfill(f.shard.ListGaps()[0])
	f.requireState(9)
}

func TestDisagreeingCommitTimesAreFlagged(t *testing.T) {
	f := newFixture(t, 1)
	key := logentry.NameKey(logentry.KindAccount, "a")
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour, time.Hour} {
		entry := &logentry.Entry{CommitTime: f.clock.Now().Add(offset).UnixNano(), Mutations: []*logentry.Mutation{{Key: key, Value: []byte("x")}}}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
	}
	f.reopen()
	require.EqualValues(t, 1, f.shard.GetState().GetFlags().GetLateCount())
	require.EqualValues(t, 2, f.shard.GetState().GetFlags().GetFutureCount())
	version, _, err := f.shard.GetVersion(t.Context(), key, 1)
	require.NoError(t, err)
	require.Equal(t, time.Hour, time.Duration(version.ReceiptTime-version.CommitTime))
}
