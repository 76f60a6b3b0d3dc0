package raftlog

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A power loss leaves any subset of a write's sectors. The write repeats the end of the previous frame, and replaces the
// frames of a recycled file.
func TestTornSectorsLoseOnlyTheFrameInProgress(t *testing.T) {
	t.Parallel()
	const sectorSize, fileSize = 512, 64 << 10
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var encoder frameEncoder
		var file []byte
		// writeFrame returns the file as it was before the write.
		writeFrame := func(sequence uint64) (previous []byte) {
			encoder.startFrame()
			encoder.addEntry(1, newEntry(sequence, 1, random.IntN(2*blockSize)))
			_, blocks := encoder.finishFrame(sequence)
			previous = slices.Clone(file)
			copy(file[encoder.bufferOffset:], blocks)
			return previous
		}
		file = make([]byte, fileSize)
		encoder.startSegment(1, testSalt+1)
		for sequence := range uint64(7) {
			writeFrame(sequence + 1)
		}
		copy(file, padBlocks(append(allocateBlocks(blockSize), encodeSegmentHeader(2, testSalt)...)))
		encoder.startSegment(2, testSalt)

		for sequence := uint64(1); sequence <= 7; sequence++ {
			torn := writeFrame(sequence)
			for offset := 0; offset < fileSize; offset += sectorSize {
				if random.IntN(4) > 0 {
					copy(torn[offset:offset+sectorSize], file[offset:])
				}
			}
			salt, err := parseSegmentHeader(torn, 2)
			require.NoError(t, err)
			var last uint64
			require.NoError(t, scanFrames(torn, salt, func(f *frame) error {
				last++
				require.Equal(t, last, f.sequence)
				require.Equal(t, newEntry(last, 1, len(f.records[0].data)).Data, f.records[0].data)
				return nil
			}), "seed=%d sequence=%d", seed, sequence)
			require.Contains(t, []uint64{sequence - 1, sequence}, last, "seed=%d", seed)
		}
	}
}

// Readers keep loading the last block into the page cache while direct writes replace it.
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
