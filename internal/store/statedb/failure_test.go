package statedb

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// createDB returns the options of a closed database with the rows of index 1.
func createDB(t *testing.T) Options {
	options := buildOptions(vfs.Default)
	options.Directory = t.TempDir()
	db, err := Open(options)
	require.NoError(t, err)
	writeIndex(t, db, 1, 1)
	require.NoError(t, db.Close())
	return options
}

// findNewestFile returns the path of the file with the given suffix and the highest number.
func findNewestFile(t *testing.T, options Options, suffix string) string {
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*"+suffix))
	require.NoError(t, err)
	return slices.Max(paths)
}

// openDamagedDB returns an open database with the rows of index 1, after damage has changed its only blob file.
func openDamagedDB(t *testing.T, damage func(path string) error) *DB {
	options := createDB(t)
	disk := &adjustableDisk{FS: options.FS}
	disk.freeBytes.Store(1 << 40)
	options.FS = disk
	// With this depth and free space, a compaction of two flushes copies their values.
	pebbleOptions := buildPebbleOptions(options)
	policy := pebbleOptions.Experimental.ValueSeparationPolicy()
	policy.MaxBlobReferenceDepth = 1
	pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
	db, err := openPebble(options, pebbleOptions)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.pebble.Close()) })
	require.NoError(t, damage(findNewestFile(t, options, ".blob")))
	return db
}

// invertByte changes the byte at offset, which counts from the end of the file if it is negative.
func invertByte(path string, offset int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[(len(content)+offset)%len(content)] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}

var damages = map[string]func(path string) error{
	"value":   func(path string) error { return invertByte(path, 100) },
	"footer":  func(path string) error { return invertByte(path, -1) },
	"empty":   func(path string) error { return os.Truncate(path, 0) },
	"missing": os.Remove,
}

func TestReadOfDamagedBlobFileFailsTheDatabase(t *testing.T) {
	for damageName, damage := range damages {
		for readName, read := range map[string]func(*View) error{
			"get": func(view *View) error {
				_, _, err := view.Get([]byte(buildKey(1)))
				return err
			},
			"scan": func(view *View) error { return view.Scan(nil, nil, func(_, _ []byte) bool { return true }) },
		} {
			t.Run(damageName+"/"+readName, func(t *testing.T) {
				db := openDamagedDB(t, damage)
				view := openView(t, db, 1)
				defer view.Close()
				require.Error(t, read(view))
				require.ErrorIs(t, db.Err(), ErrCorrupt)
			})
		}
	}
}

func requireCorruptionFailure(t *testing.T, db *DB) {
	select {
	case <-db.Failed():
	case <-time.After(time.Minute):
	}
	require.ErrorIs(t, db.Err(), ErrCorrupt)
}

func compactShard(t *testing.T, db *DB, shard uint32) error {
	span := getShardSpan(shard)
	return db.pebble.Compact(t.Context(), span.Start, span.End, false)
}

func TestCompactionOfDamagedBlobFileFailsTheDatabase(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			db := openDamagedDB(t, damage)
			writeIndex(t, db, 1, 2)
			require.NoError(t, db.Flush())
			require.Error(t, compactShard(t, db, 1))
			requireCorruptionFailure(t, db)
		})
	}
}

// Once most values of a blob file are deleted, Pebble copies the others to a new file.
func TestRewriteOfDamagedBlobFileFailsTheDatabase(t *testing.T) {
	options := buildOptions(vfs.Default)
	options.Directory = t.TempDir()
	db, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.pebble.Close()) })
	for index := range uint64(10) {
		writeIndex(t, db, 1, index+1)
	}
	require.NoError(t, db.Flush())
	require.NoError(t, invertByte(findNewestFile(t, options, ".blob"), 100))
	for index := range uint64(9) {
		require.NoError(t, db.pebble.Delete(appendKey(nil, 1, []byte(buildKey(index+2))), pebble.NoSync))
	}
	require.NoError(t, compactShard(t, db, 1))
	requireCorruptionFailure(t, db)
}

func TestOpenReportsAMissingBlobFile(t *testing.T) {
	options := createDB(t)
	require.NoError(t, os.Remove(findNewestFile(t, options, ".blob")))
	_, err := Open(options)
	require.ErrorIs(t, err, ErrCorrupt)
}
