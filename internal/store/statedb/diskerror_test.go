package statedb

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableTableFailsTheDatabase(t *testing.T) {
	for name, read := range map[string]func(*View) error{
		"get": func(view *View) error {
			_, err := view.ReadAppliedState()
			return err
		},
		"scan": func(view *View) error { return view.Scan(nil, nil, func(_, _ []byte) bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			var isUnreadable atomic.Bool
			options := createDB(t)
			options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			}))
			// Only the view may read the table, and not from the cache.
			options.CacheBytes = 1
			pebbleOptions := buildPebbleOptions(options)
			pebbleOptions.DisableTableStats = true
			db, err := openPebble(options, pebbleOptions)
			require.NoError(t, err)
			defer db.pebble.Close()
			view := openView(t, db, 1)
			defer view.Close()
			isUnreadable.Store(true)
			require.ErrorIs(t, read(view), syscall.EIO)
			require.ErrorIs(t, db.Err(), ErrCorrupt)
		})
	}
}

func TestFlushIntoARemovedDirectoryFailsTheDatabase(t *testing.T) {
	options := createDB(t)
	db, err := Open(options)
	require.NoError(t, err)
	defer db.pebble.Close()
	writeIndex(t, db, 1, 2)
	require.NoError(t, os.RemoveAll(options.Directory))
	_, err = db.pebble.AsyncFlush()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return db.Err() != nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, db.Err(), ErrCorrupt)
}
