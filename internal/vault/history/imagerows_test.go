package history_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func (f *fixture) requireUnorderedRows(sequence uint64) {
	rows, actual := slices.Concat(collect(f, f.shard.ReadUnorderedRows(f.Context(), sequence))...), map[string]string{}
	for _, row := range rows {
		actual[string(row.GetKey())] = string(row.GetValue())
	}
	require.Equal(f, f.log.ComputeState(sequence), actual, "sequence=%d", sequence)
	require.Len(f, rows, len(actual))
}

func TestImageIsSentWithoutAScanOfTheIndex(t *testing.T) {
	f := newFixture(t, 1)
	for range 3 {
		f.skip(20)
		f.write(10)
	}
	require.NoError(t, f.shard.BuildImage(t.Context()))
	for index, removed := range [][]string{nil, {"/data"}, nil} {
		f.options.ManifestsPerIndexFile = 3
		if f.reopen(removed...); index == 2 {
			f.maintainIndexFiles()
		}
		_, before := f.archive.CountBytesRead()
		for _, sequence := range []uint64{0, 20, 50, 80, 90} {
			f.requireUnorderedRows(sequence)
		}
		_, after := f.archive.CountBytesRead()
		require.Equal(t, before, after)
		f.requireUnorderedRows(55)
	}
}

func TestImageOfSeveralSegmentsIsSentWithoutAnIncompleteOne(t *testing.T) {
	f := newFixture(t, 1)
	entry := new(logentry.Entry)
	for index := range byte(10) {
		key := logentry.OwnerKey(logentry.KindAccountDocument, string('a'+index), 1)
		entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: key, Value: make([]byte, 4<<20)})
	}
	f.log.Add(entry)
	addImage := func(finalErr error) error {
		return f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), history.NewScan(func(emit func([]*logentry.Row) error) error {
			for rows := range slices.Chunk(f.log.ComputeRows(1), 1) {
				if err := emit(rows); err != nil {
					return err
				}
			}
			return finalErr
		})))
	}
	require.Error(t, addImage(history.ErrNotCovered))
	require.NoError(t, addImage(nil))
	require.EqualValues(t, 2, f.shard.GetState().GetImages()[1].GetSegmentCount())
	f.requireUnorderedRows(1)
}

func TestDamagedImageIsNotSent(t *testing.T) {
	f := newFixture(t, 1)
	f.skip(20)
	path := f.listFiles("segments")[0]
	content := f.readFile(path)
	content[len(content)-1] ^= 1
	f.writeFile(path, content)
	var lastErr error
	for _, err := range f.shard.ReadUnorderedRows(t.Context(), 20) {
		lastErr = err
	}
	require.ErrorAs(t, lastErr, new(*history.SegmentDamageError))
}
