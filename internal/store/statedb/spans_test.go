package statedb

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// openDBForTwoShards returns a database that divides the spans of up to two shards.
func openDBForTwoShards(t *testing.T) *DB {
	options := buildOptions(vfs.NewMem())
	options.MemTableBytes = 2 * minShardFlushBytes
	db, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// writeRowOfEachKind returns the rows, which are large enough for blob files.
func writeRowOfEachKind(t *testing.T, db *DB, shard uint32, name string) map[string]string {
	rows, entry := map[string]string{}, new(logentry.Entry)
	for kind := logentry.KindWatermark; kind <= logentry.KindFormatLevel; kind++ {
		key := logentry.NameKey(kind, name)
		rows[string(key)] = strings.Repeat(string(key), separatedValueBytes)
		entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: key, Value: []byte(rows[string(key)])})
	}
	require.NoError(t, db.Write(shard, []*logentry.Entry{entry}, &storepb.AppliedState{Index: 1}))
	return rows
}

// listTableStarts returns the shard and the kind of each table's first row, without the table of the format version.
func listTableStarts(t *testing.T, db *DB) (starts [][2]int) {
	levels, err := db.pebble.SSTables()
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		if key := table.Smallest.UserKey; key[0] != formatVersionKey[0] {
			starts = append(starts, [2]int{int(binary.BigEndian.Uint16(key)), int(key[shardPrefixSize])})
		}
	}
	return starts
}

func TestFlushSeparatesDocumentsAndMarkersFromOtherRows(t *testing.T) {
	db := openDBForTwoShards(t)
	expected := writeRowOfEachKind(t, db, 3, "a")
	writeRowOfEachKind(t, db, 1023, "a")
	require.NoError(t, db.Flush())

	require.ElementsMatch(t, [][2]int{{3, 0}, {3, 0x10}, {3, 0x20}, {3, 0x21}, {1023, 0}, {1023, 0x10}, {1023, 0x20}, {1023, 0x21}}, listTableStarts(t, db))
	require.EqualValues(t, 2, db.pebble.Metrics().BlobFiles.LiveCount)
	view := openView(t, db, 3)
	defer view.Close()
	require.Equal(t, expected, scanRows(t, view, "", ""))
}

// The database of an earlier release has such tables too.
func TestUndividedTablesOfManyShardsAreCompactedWithDividedOnes(t *testing.T) {
	db := openDBForTwoShards(t)
	expected := writeRowOfEachKind(t, db, 0, "a")
	writeRowOfEachKind(t, db, 1, "a")
	writeRowOfEachKind(t, db, 2, "a")
	require.NoError(t, db.Flush())
	require.Len(t, listTableStarts(t, db), 1)

	require.NoError(t, db.RemoveShard(2))
	for key, value := range writeRowOfEachKind(t, db, 0, "b") {
		expected[key] = value
	}
	deletion := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE_RANGE, Key: []byte{0x0f}, Value: []byte{0x11}}
	require.NoError(t, db.Write(0, []*logentry.Entry{{Mutations: []*logentry.Mutation{deletion}}}, &storepb.AppliedState{Index: 2}))
	for _, key := range []string{"\x0fa", "\x0fb", "\x10a", "\x10b"} {
		delete(expected, key)
	}
	require.NoError(t, db.compactToLastLevel(t.Context()))

	require.Contains(t, listTableStarts(t, db), [2]int{0, 0x20})
	view := openView(t, db, 0)
	defer view.Close()
	require.Equal(t, expected, scanRows(t, view, "", ""))
}
