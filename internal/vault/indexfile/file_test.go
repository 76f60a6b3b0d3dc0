package indexfile

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// recordCount values take several frames and chunks.
const recordCount = 5000

type countingStore struct {
	objectstore.Store
	readCount atomic.Int64
}

func (s *countingStore) ReadAt(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	s.readCount.Add(1)
	return s.Store.ReadAt(ctx, object, buffer, offset)
}

type fixture struct {
	*testing.T
	fileSystem vfs.FS
	store      *countingStore
	keys       *keyring.Keyring
	cache      *Cache
	values     [][]byte
	content    []byte
}

func encodeKey(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }

func newFixture(t *testing.T, diskLimit int64) *fixture {
	f := &fixture{T: t, fileSystem: vfs.NewMem()}
	f.store = &countingStore{Store: objectstore.NewDirectory(f.fileSystem, "/objects")}
	var err error
	f.keys, err = keyring.Generate()
	require.NoError(t, err)
	f.cache, err = NewCache(f.fileSystem, "/cache", func(int64) int64 { return diskLimit })
	require.NoError(t, err)
	t.Cleanup(f.cache.Close)
	var builder Builder
	for index := range recordCount {
		f.values = append(f.values, make([]byte, 500))
		_, _ = rand.Read(f.values[index])
		builder.AddRecord(encodeKey(index), []byte("replaced"))
		builder.AddRecord(encodeKey(index), f.values[index])
		builder.AddRow(HashRow(encodeKey(index)))
	}
	f.content, err = builder.Encode(f.keys, "file", new(vaultpb.IndexInterval))
	require.NoError(t, err)
	return f
}

func (f *fixture) writeFile(path string, content []byte) {
	file, err := f.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(f, err)
	require.NoError(f, file.Close())
}

func (f *fixture) open() (*File, error) {
	f.writeFile("/source", f.content)
	_, err := f.store.Create(f.Context(), "file", objectstore.Source{FS: f.fileSystem, Path: "/source", Size: int64(len(f.content))}, time.Time{})
	require.NoError(f, err)
	return Open(f.Context(), f.store, f.keys, f.cache, "file")
}

func (f *fixture) checkValues(file *File, first, end int) {
	for index := first; index < end; index++ {
		value, err := file.GetValue(f.Context(), encodeKey(index))
		assert.NoError(f, err)
		assert.Equal(f, f.values[index], value)
	}
}

func TestConcurrentReadsDownloadEachChunkOnce(t *testing.T) {
	f := newFixture(t, 1<<30)
	file, err := f.open()
	require.NoError(t, err)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() { f.checkValues(file, 0, recordCount) })
	}
	readers.Wait()
	require.LessOrEqual(t, f.store.readCount.Load(), int64(len(f.content)/chunkSize+2))
}

func TestDamagedCacheIsReplacedAndStaysWithinItsLimit(t *testing.T) {
	f := newFixture(t, 3*chunkSize)
	file, err := f.open()
	require.NoError(t, err)
	f.checkValues(file, 0, 1)
	names, err := f.fileSystem.List("/cache")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		f.writeFile("/cache/"+name, make([]byte, chunkSize))
	}
	f.checkValues(file, 0, recordCount)
	require.LessOrEqual(t, f.cache.diskBytes, int64(3*chunkSize))
	require.False(t, file.HasFailedRead.Load())
}

func TestFilterHasEveryRowAndFewOthers(t *testing.T) {
	file, err := newFixture(t, 0).open()
	require.NoError(t, err)
	matchCount := 0
	for index := range 2 * recordCount {
		hash := HashRow(encodeKey(index))
		require.NoError(t, file.LoadFilter(t.Context(), hash))
		mayContain, isKnown := file.MayContainRow(hash)
		require.True(t, isKnown && (mayContain || index >= recordCount), "index=%d", index)
		if mayContain {
			matchCount++
		}
	}
	require.Less(t, matchCount, recordCount+recordCount/100)
}

func TestFileOfAnotherFormatVersionIsRefused(t *testing.T) {
	f := newFixture(t, 0)
	header, size, err := parseHeader(f.keys, "file", f.content)
	require.NoError(t, err)
	header.FormatVersion++
	f.content, err = appendSignedHeader(f.content[:len(f.content)-size], f.keys, "file", header)
	require.NoError(t, err)
	_, err = f.open()
	require.ErrorContains(t, err, "format_version=2, expected 1")
}
