package raftlog

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Readers keep loading the last block into the page cache while direct writes add the next.
func TestConcurrentReadsSeeEveryDirectWrite(t *testing.T) {
	t.Parallel()
	directories := map[string]string{"disk": t.TempDir()}
	// Depending on the kernel, tmpfs refuses direct I/O or ignores it.
	if directory, err := os.MkdirTemp("/dev/shm", "raftlog"); err == nil { //nolint:usetesting // The file system matters.
		directories["tmpfs"] = directory
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	}
	for name, directory := range directories {
		t.Run(name, func(t *testing.T) {
			const entryCount, readerCount = 1500, 2
			options := Options{FS: vfs.Default, Directory: directory, SegmentSize: 128 << 10, CacheSize: 1}
			l, err := Open(options)
			require.NoError(t, err)
			g := l.Group(1)
			appendEntries(t, g, 1)
			var readers sync.WaitGroup
			var isFinished atomic.Bool
			for range readerCount {
				readers.Go(func() {
					for !isFinished.Load() {
						last := g.LastPosition().Index
						entries, err := g.ReadEntries(last, last+1, 0)
						if !errors.Is(err, ErrCompacted) && (!assert.NoError(t, err) || !assert.Equal(t, newEntry(last, 1, 200).Data, entries[0].Data)) {
							return
						}
					}
				})
			}
			for index := uint64(2); index <= entryCount && err == nil; index++ {
				if err = g.Commit(Write{Entries: []*raftpb.Entry{newEntry(index, 1, 200)}}); err == nil && index%100 == 0 {
					err = errors.Join(l.Truncate(map[*Group]uint64{g: index - 50}), l.Compact())
				}
			}
			isFinished.Store(true)
			readers.Wait()
			require.NoError(t, errors.Join(err, l.Close()))

			l, err = Open(options)
			require.NoError(t, err)
			requireEntries(t, l.Group(1), entryCount-49, entryCount)
			require.NoError(t, l.Close())
		})
	}
}
