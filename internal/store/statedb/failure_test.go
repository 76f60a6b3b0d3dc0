package statedb

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openDamagedDB returns a database with the rows of index 1, after damage has changed its only blob file.
func openDamagedDB(t *testing.T, damage func(path string) error) *DB {
	options := buildOptions(vfs.Default)
	options.Directory = t.TempDir()
	db, err := Open(options)
	require.NoError(t, err)
	writeIndex(t, db, 1, 1)
	require.NoError(t, db.Close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*.blob"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, damage(paths[0]))

	// With this depth, a compaction of two flushes copies their values.
	pebbleOptions := buildPebbleOptions(options)
	policy := pebbleOptions.Experimental.ValueSeparationPolicy()
	policy.MaxBlobReferenceDepth = 1
	pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
	db, err = openPebble(options, pebbleOptions)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.pebble.Close()) })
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

func TestReadOfDamagedBlobFileFailsTheDatabase(t *testing.T) {
	for damageName, damage := range map[string]func(path string) error{
		"value":   func(path string) error { return invertByte(path, 100) },
		"footer":  func(path string) error { return invertByte(path, -1) },
		"empty":   func(path string) error { return os.Truncate(path, 0) },
		"missing": os.Remove,
	} {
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

func TestCompactionOfDamagedBlobFileFailsTheDatabase(t *testing.T) {
	db := openDamagedDB(t, func(path string) error { return invertByte(path, 100) })
	writeIndex(t, db, 1, 2)
	require.NoError(t, db.Flush())
	span := getShardSpan(1)
	require.Error(t, db.pebble.Compact(t.Context(), span.Start, span.End, false))
	select {
	case <-db.Failed():
	case <-time.After(10 * time.Second):
	}
	require.ErrorIs(t, db.Err(), ErrCorrupt)
}
