package statedb

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

func buildOptions(fs vfs.FS) Options {
	return Options{Directory: "state", FS: fs, CacheBytes: 1 << 20, MemTableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler)}
}

func openDB(t *testing.T, fs vfs.FS) *DB {
	db, err := Open(buildOptions(fs))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// buildRows returns the rows of a shard at index: the last ten that writeIndex put. They are large
// enough for blob files.
func buildRows(index uint64) map[string]string {
	rows := map[string]string{}
	for number := max(index, 10) - 9; number <= index; number++ {
		rows[buildKey(number)] = strings.Repeat(buildKey(number), 200)
	}
	return rows
}

func buildKey(number uint64) string { return fmt.Sprintf("row%06d", number) }

func writeIndex(t *testing.T, db *DB, shard uint32, index uint64) {
	mutations := []*logentry.Mutation{{Key: []byte(buildKey(index)), Value: []byte(buildRows(index)[buildKey(index)])}}
	if index > 10 {
		mutations = append(mutations, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: []byte(buildKey(index - 10))})
	}
	require.NoError(t, db.Write(shard, []*logentry.Entry{{Mutations: mutations}}, &storepb.AppliedState{Index: index}))
}

func importIndex(t *testing.T, db *DB, shard uint32, index uint64) {
	staged, err := db.NewImport(shard, &storepb.AppliedState{Index: index})
	require.NoError(t, err)
	for number := index - 9; number <= index; number++ {
		require.NoError(t, staged.Add([]byte(buildKey(number)), []byte(buildRows(index)[buildKey(number)])))
	}
	require.NoError(t, staged.Install())
	require.NoError(t, staged.Close())
}

func scanRows(t *testing.T, view *View, start, end string) map[string]string {
	rows := map[string]string{}
	require.NoError(t, view.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	}))
	return rows
}

// readConsistentIndex checks that the view has exactly the rows of its applied index, and closes it.
func readConsistentIndex(t *testing.T, view *View) uint64 {
	defer view.Close()
	applied, err := view.ReadAppliedState()
	if err != nil {
		require.ErrorIs(t, err, ErrShardNotFound)
	}
	require.Equal(t, buildRows(applied.GetIndex()), scanRows(t, view, "", ""))
	return applied.GetIndex()
}

func openView(t *testing.T, db *DB, shard uint32) *View {
	view, err := db.NewView(shard)
	require.NoError(t, err)
	return view
}

func TestViewReadsOneShard(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	for index := uint64(1); index <= 5; index++ {
		writeIndex(t, db, 0, index)
		writeIndex(t, db, 1023, index+100)
	}
	deletion := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE_RANGE, Key: []byte(buildKey(2)), Value: []byte(buildKey(4))}
	require.NoError(t, db.Write(0, []*logentry.Entry{{Mutations: []*logentry.Mutation{deletion}}}, &storepb.AppliedState{Index: 6}))
	view := openView(t, db, 0)
	defer view.Close()

	for key, expected := range map[string]bool{buildKey(1): true, buildKey(2): false, buildKey(4): true, buildKey(101): false, "row": false} {
		_, found, err := view.Get([]byte(key))
		require.NoError(t, err)
		require.Equal(t, expected, found, key)
	}
	require.Len(t, scanRows(t, view, "", ""), 3)
	require.Len(t, scanRows(t, view, buildKey(1), buildKey(5)), 2)
	require.Empty(t, scanRows(t, view, buildKey(5), buildKey(1)))
}

func TestOpenViewSurvivesImportAndRemoval(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	for index := uint64(1); index <= 20; index++ {
		writeIndex(t, db, 1, index)
	}
	beforeImport := openView(t, db, 1)
	importIndex(t, db, 1, 500)
	beforeRemoval := openView(t, db, 1)
	require.NoError(t, db.RemoveShard(1))

	require.EqualValues(t, 20, readConsistentIndex(t, beforeImport))
	require.EqualValues(t, 500, readConsistentIndex(t, beforeRemoval))
	require.Zero(t, readConsistentIndex(t, openView(t, db, 1)))
}

// The test clones the file system before every file operation, and opens each clone as after a power loss.
func TestCrashAtEveryFileOperationKeepsConsistentDurableState(t *testing.T) {
	type crash struct {
		fs           *vfs.MemFS
		minimumIndex uint64
	}
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	crashes, minimumIndex := make(chan crash, 10_000), make(chan uint64, 1)
	minimumIndex <- 0
	setMinimumIndex := func(index uint64) { <-minimumIndex; minimumIndex <- index }
	db := openDB(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			index := <-minimumIndex
			crashes <- crash{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), index}
			minimumIndex <- index
		}
		return nil
	})))

	for index := uint64(1); index <= 300; index++ {
		if index == 200 {
			importIndex(t, db, 1, 250)
			index = 250
			setMinimumIndex(index)
			continue
		}
		writeIndex(t, db, 1, index)
		writeIndex(t, db, 2, min(index, 1))
		durableIndex, err := db.ReadDurableIndex(1)
		require.NoError(t, err)
		setMinimumIndex(durableIndex)
	}
	require.NoError(t, db.Flush())
	require.Greater(t, len(crashes), 50)

	for range len(crashes) {
		next := <-crashes
		recovered, err := Open(buildOptions(next.fs))
		require.NoError(t, err)
		require.GreaterOrEqual(t, readConsistentIndex(t, openView(t, recovered, 1)), next.minimumIndex)
		readConsistentIndex(t, openView(t, recovered, 2))
		require.NoError(t, recovered.Close())
	}
}

func TestImportAndRemovalAreDurableOnReturn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := openDB(t, fs)
	writeIndex(t, db, 1, 1)
	importIndex(t, db, 1, 100)
	require.EqualValues(t, 100, readConsistentIndex(t, openView(t, openDB(t, fs.CrashClone(vfs.CrashCloneCfg{})), 1)))

	writeIndex(t, db, 1, 101)
	require.NoError(t, db.RemoveShard(1))
	require.Zero(t, readConsistentIndex(t, openView(t, openDB(t, fs.CrashClone(vfs.CrashCloneCfg{})), 1)))
}

func TestAbandonedImportChangesNothing(t *testing.T) {
	fs := vfs.NewMem()
	db := openDB(t, fs)
	writeIndex(t, db, 1, 1)
	staged, err := db.NewImport(1, &storepb.AppliedState{Index: 100})
	require.NoError(t, err)
	require.NoError(t, staged.Add([]byte("b"), nil))
	require.ErrorContains(t, staged.Add([]byte("a"), nil), "increasing order")
	require.NoError(t, staged.Close())

	require.EqualValues(t, 1, readConsistentIndex(t, openView(t, db, 1)))
	files, err := fs.List(db.stagingDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestOpenRefusesOtherFormatVersion(t *testing.T) {
	options := buildOptions(vfs.NewMem())
	db, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, db.pebble.Set(formatVersionKey, []byte{2}, pebble.NoSync))
	require.NoError(t, db.Close())

	_, err = Open(options)
	require.ErrorContains(t, err, "format_version=[2], expected [1]")
}

// Pebble ignores the policy without an error if another option does not permit it.
func TestLargeValuesGoToBlobFiles(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	writeIndex(t, db, 1, 1)
	require.NoError(t, db.Flush())
	require.EqualValues(t, 1, db.pebble.Metrics().BlobFiles.LiveCount)
}

func TestWriteKeepsTheOrderOfMutations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	db, expected := openDB(t, vfs.NewMem()), make(map[string]string)
	for index := uint64(1); index <= 50; index++ {
		entry := new(logentry.Entry)
		for count := range 40 {
			keyIndex := random.Uint64N(12)
			key, value := buildKey(keyIndex), fmt.Sprint(index, count)
			mutation := &logentry.Mutation{Key: []byte(key)}
			switch random.IntN(10) {
			case 0:
				mutation.Type, mutation.Value = logentry.MutationType_MUTATION_TYPE_DELETE_RANGE, []byte(buildKey(keyIndex+2))
				delete(expected, key)
				delete(expected, buildKey(keyIndex+1))
			case 1, 2:
				mutation.Type = logentry.MutationType_MUTATION_TYPE_DELETE
				delete(expected, key)
			default:
				mutation.Value, expected[key] = []byte(value), value
			}
			entry.Mutations = append(entry.Mutations, mutation)
		}
		require.NoError(t, db.Write(0, []*logentry.Entry{entry}, &storepb.AppliedState{Index: index}))
		view := openView(t, db, 0)
		require.Equal(t, expected, scanRows(t, view, "", ""))
		view.Close()
	}
}
