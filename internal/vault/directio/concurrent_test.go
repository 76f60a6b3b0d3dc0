package directio_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/directio"
)

// A restore reads the open segment through the page cache, while direct appends extend the same page.
func TestConcurrentCachedReadsSeeEveryAppend(t *testing.T) {
	const sectorSize, sectorCount, readerCount = 512, 4000, 2
	path := filepath.Join(t.TempDir(), "file")
	created, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	file := directio.Wrap(created)
	defer file.Close()
	opened, err := os.Open(path)
	require.NoError(t, err)
	defer opened.Close()
	buildSector := func(index int64) []byte { return bytes.Repeat([]byte{byte(index%255 + 1)}, sectorSize) }

	var readers sync.WaitGroup
	var writtenCount atomic.Int64
	var isFinished atomic.Bool
	defer readers.Wait()
	defer isFinished.Store(true)
	for range readerCount {
		readers.Go(func() {
			for !isFinished.Load() {
				if index := writtenCount.Load() - 1; index >= 0 {
					sector, err := io.ReadAll(io.NewSectionReader(opened, index*sectorSize, sectorSize))
					if !assert.NoError(t, err) || !assert.True(t, bytes.Equal(buildSector(index), sector), "index=%d", index) {
						return
					}
				}
			}
		})
	}
	// Go aligns a buffer of this size to a page.
	buffer := make([]byte, 64<<10)
	for index := range int64(sectorCount) {
		_, err := file.Write(buffer[:copy(buffer, buildSector(index))])
		require.NoError(t, err)
		writtenCount.Add(1)
	}
}
