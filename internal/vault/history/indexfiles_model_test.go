package history_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// TestRestoresMatchAReplayOfTheSegments builds random histories with gaps, aborted and discarded images, lost objects, damaged
// index files, power losses and expiry. It compares what the index answers with a replay of the stored segments, and that with the
// log. TESSALY_HISTORY_SEEDS sets the number of histories.
func TestRestoresMatchAReplayOfTheSegments(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("TESSALY_HISTORY_SEEDS"), "10"), 10, 32)
	require.NoError(t, err)
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &faultyHistory{fixture: newFixture(t, seed, useIndexFiles(1+int(seed%7)))}
			h.write(5)
			for step := range 80 {
				if h.runStep(); h.random.IntN(3) > 0 {
					h.maintainIndexFiles()
				}
				if step%8 == 7 {
					h.compareWithReplay()
				}
			}
			require.NotEmpty(t, h.listFiles("index"))
		})
	}
}

type faultyHistory struct {
	*fixture
	// restoreFiles puts back the segment at hiddenPath, or is nil.
	restoreFiles func()
	hiddenPath   string
}

func (h *faultyHistory) runStep() {
	if !h.shard.IsRestorable(h.log.GetHead().GetSequence()) {
		h.skip(1)
	}
	switch h.random.IntN(20) {
	case 0:
		h.abortImage()
	case 1:
		h.losePower()
	case 2, 3:
		h.loseOrRecoverSegment()
	case 4:
		h.damageIndexFile()
	case 5:
		if gaps := h.shard.ListGaps(); len(gaps) > 0 {
			after, last := gaps[0].After.GetSequence(), gaps[0].Last.GetSequence()
			require.NoError(h, h.shard.Backfill(h.Context(), after, yieldOnce(h.log.Entries[after:after+1+h.random.Uint64N(last-after)])))
		}
	case 6:
		h.clock.Advance(time.Duration(1+h.random.IntN(8)) * day)
		h.write(1)
		require.NoError(h, h.shard.BuildImage(h.Context()))
		require.NoError(h, h.shard.EnforceRetention(h.Context()))
	default:
		if h.random.IntN(2) == 0 {
			require.NoError(h, h.shard.Finalize(h.Context()))
		}
		runRandomStep(h.fixture)
	}
}

// abortImage leaves the records of wrong rows at the sequence of the next image.
func (h *faultyHistory) abortImage() {
	h.generate(3)
	aborted := errors.New("the source failed")
	require.ErrorIs(h, h.shard.AddHeadImage(h.Context(), historytest.NewCheckedImage(h.log.GetHead(), func(yield func([]*logentry.Row, error) bool) {
		_ = yield([]*logentry.Row{{Key: logentry.NameKey(logentry.KindAccount, "a"), Value: []byte("wrong")}}, nil) && yield(nil, aborted)
	})), aborted)
	h.skip(0)
}

func (h *faultyHistory) losePower() {
	disk := h.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * h.random.IntN(2), RNG: h.random})
	if h.restoreFiles == nil {
		h.close()
		useFileSystem(disk)(&h.options)
		h.open()
	}
}

func (h *faultyHistory) loseOrRecoverSegment() {
	require.NoError(h, h.shard.Finalize(h.Context()))
	if paths := h.listFiles("segments"); h.restoreFiles == nil {
		h.hiddenPath = paths[h.random.IntN(len(paths))]
		h.restoreFiles = h.hideFiles(h.hiddenPath)
	} else {
		h.restoreFiles()
		h.restoreFiles = nil
		require.NoError(h, durable.SyncDirectory(h.options.FS, path.Dir(h.hiddenPath)))
	}
	_, err := h.archive.Verify(h.Context())
	require.NoError(h, err)
}

// damageIndexFile leaves the repair to a restart, a verification or a failed query.
func (h *faultyHistory) damageIndexFile() {
	paths := h.listFiles("index")
	if len(paths) == 0 {
		return
	}
	if path := paths[h.random.IntN(len(paths))]; h.random.IntN(2) == 0 || len(h.readFile(path)) == 0 {
		require.NoError(h, h.options.FS.Remove(path))
	} else {
		h.flipByte(path, h.random.IntN(len(h.readFile(path))))
	}
	if h.random.IntN(2) == 0 {
		_, err := h.archive.Verify(h.Context())
		require.NoError(h, err)
		return
	}
	h.reopen()
	require.NoError(h, h.shard.ReadWholeIndex(h.Context()))
	h.maintainIndexFiles()
}

func (h *faultyHistory) compareWithReplay() {
	require.NoError(h, h.shard.Finalize(h.Context()))
	replay := h.replaySegments()
	states := replay.computeStates()
	for sequence := range h.log.GetHead().GetSequence() + 1 {
		require.Equal(h, states[sequence] != nil, h.shard.IsRestorable(sequence), "sequence=%d", sequence)
	}
	sequences := slices.Sorted(maps.Keys(states))
	for range min(10, len(sequences)) {
		index := h.random.IntN(len(sequences))
		from, to := sequences[h.random.IntN(index+1)], sequences[index]
		require.Equal(h, h.log.ComputeState(to), states[to], "sequence=%d", to)
		require.Equal(h, states[to], historytest.ReadState(h, h.shard, to), "sequence=%d", to)
		h.requireRestore(states, from, to)
	}
	h.requireEntries(replay)
	h.requireKeyHistory(replay, logentry.NameKey(logentry.KindAccount, "a"))
}

// requireRestore undoes the changes between two sequences, as a restore does.
func (h *faultyHistory) requireRestore(states map[uint64]map[string]string, from, to uint64) {
	restored, expected := maps.Clone(states[to]), maps.Clone(states[from])
	for _, change := range collect(h, h.shard.ScanChanges(h.Context(), history.NameRange{}, from, to)) {
		require.NoError(h, h.shard.LoadValues(h.Context(), []*history.Version{change.Before}))
		if delete(restored, string(change.Key)); change.Before != nil {
			restored[string(change.Key)] = string(change.Before.Value)
		}
	}
	for _, rows := range []map[string]string{restored, expected} {
		maps.DeleteFunc(rows, func(key, _ string) bool { return !logentry.KindOf([]byte(key)).IsRestorable() })
	}
	require.Equal(h, expected, restored, "from=%d to=%d", from, to)

	name := []string{"a", "a/b", "ab", "c", "d"}[h.random.IntN(5)]
	maps.DeleteFunc(expected, func(key, _ string) bool {
		parsed, err := logentry.ParseKey([]byte(key))
		return err != nil || string(parsed.Name) != name
	})
	require.Len(h, collect(h, h.shard.ScanState(h.Context(), history.NameRange{Start: []byte(name), End: []byte(name + "\x00")}, from)), len(expected))
}

// requireEntries checks each entry's bytes and time, and the sums of the timeline.
func (h *faultyHistory) requireEntries(replay *segmentReplay) {
	boundary := h.shard.GetState().GetExtents()[0].GetAfter().GetSequence()
	expected, counts := map[string]uint64{}, map[string]uint64{}
	for sequence, entry := range replay.entries {
		if sequence <= boundary {
			continue
		}
		entries, err := h.shard.ReadEntries(h.Context(), sequence)
		require.NoError(h, err)
		require.Equal(h, h.log.Entries[sequence-1], entries[0])
		for range entry.GetOperations() {
			expected[fmt.Sprint(entry.GetCommitTime()/1e9, entry.GetPrincipal())]++
		}
	}
	query := history.ActivityQuery{EndSecond: h.clock.Now().Unix() + 1, BucketSeconds: 1}
	require.NoError(h, h.shard.SumActivity(h.Context(), query, func(activity *vaultpb.Activity) {
		counts[fmt.Sprint(activity.GetFirstCommitTime()/1e9, activity.GetPrincipal())] += activity.GetOperationCount()
	}))
	require.Equal(h, expected, counts)
}

func (h *faultyHistory) requireKeyHistory(replay *segmentReplay, key []byte) {
	boundary := h.shard.GetState().GetExtents()[0].GetAfter().GetSequence()
	versions := collect(h, h.shard.ScanKeyHistoryForward(h.Context(), key))
	var expected, sequences []uint64
	for _, sequence := range slices.Sorted(maps.Keys(replay.entries)) {
		if sequence > boundary && slices.ContainsFunc(replay.entries[sequence].GetMutations(), func(mutation *logentry.Mutation) bool { return slices.Equal(mutation.GetKey(), key) }) {
			expected = append(expected, sequence)
		}
	}
	for _, version := range versions {
		if _, err := h.shard.FindRunStart(version.Sequence); !version.FromImage && err == nil {
			sequences = append(sequences, version.Sequence)
		}
	}
	require.Equal(h, expected, sequences)
}
