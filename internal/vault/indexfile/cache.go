package indexfile

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	blockCacheSize  = 256 << 20
	filterCacheSize = 256 << 20
	// chunkSize is the unit of downloads and of the disk cache. It takes about as long to transfer as a request's latency.
	chunkSize = 512 << 10
)

// Cache keeps the files' blocks and filters in memory, and chunks of their encrypted bytes on disk. It is safe for concurrent use.
type Cache struct {
	fileSystem    vfs.FS
	directory     string
	getDiskLimit  func(usedBytes int64) int64
	readerOptions sstable.ReaderOptions
	// lastNumber numbers the open files and the chunks' paths.
	lastNumber atomic.Uint64
	// downloads maps each locked chunkKey to a channel that is closed when it is unlocked.
	downloads sync.Map

	mutex       sync.Mutex
	filters     []*atomic.Pointer[[]byte]
	filterBytes int
	chunks      map[chunkKey]*list.Element
	// recency has each cachedChunk, the most recently used first.
	recency   list.List
	diskBytes int64
}

type chunkKey struct {
	fileNumber uint64
	offset     int64
}

type cachedChunk struct {
	key  chunkKey
	path string
	size int64
}

// NewCache empties directory. getDiskLimit returns the bytes that it may hold. If that is nil, reads go directly to the object store.
func NewCache(fileSystem vfs.FS, directory string, getDiskLimit func(usedBytes int64) int64) (*Cache, error) {
	if err := errors.Join(fileSystem.RemoveAll(directory), fileSystem.MkdirAll(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("create index cache: %w", err)
	}
	cache := &Cache{fileSystem: fileSystem, directory: directory, getDiskLimit: getDiskLimit, chunks: map[chunkKey]*list.Element{}}
	blocks := pebble.NewCache(blockCacheSize)
	defer blocks.Unref()
	cache.readerOptions.CacheOpts.CacheHandle = blocks.NewHandle()
	return cache, nil
}

// Close frees the memory. No file may be read afterwards.
func (c *Cache) Close() { c.readerOptions.CacheOpts.CacheHandle.Close() }

// addFilter stores filter in slot, and empties the oldest slots beyond filterCacheSize.
func (c *Cache) addFilter(slot *atomic.Pointer[[]byte], filter []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot.CompareAndSwap(nil, &filter) {
		c.filters, c.filterBytes = append(c.filters, slot), c.filterBytes+len(filter)
	}
	for ; c.filterBytes > filterCacheSize; c.filters = c.filters[1:] {
		c.filterBytes -= len(*c.filters[0].Swap(nil))
	}
}

func (c *Cache) lockChunk(ctx context.Context, key chunkKey) (unlock func(), err error) {
	for done := make(chan struct{}); ; {
		other, isLocked := c.downloads.LoadOrStore(key, done)
		if !isLocked {
			return func() { c.downloads.Delete(key); close(done) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readChunk reports whether it has filled buffer from offset within the chunk.
func (c *Cache) readChunk(key chunkKey, buffer []byte, offset int64) bool {
	c.mutex.Lock()
	element := c.chunks[key]
	if element != nil {
		c.recency.MoveToFront(element)
	}
	c.mutex.Unlock()
	if element == nil {
		return false
	}
	file, err := c.fileSystem.Open(element.Value.(cachedChunk).path)
	if err != nil {
		return false
	}
	count, _ := file.ReadAt(buffer, offset)
	return file.Close() == nil && count == len(buffer)
}

// addChunk replaces any chunk with key, and may modify content. A chunk that cannot be written is not cached.
func (c *Cache) addChunk(key chunkKey, content []byte) {
	chunk := cachedChunk{key, path.Join(c.directory, fmt.Sprintf("%016x", c.lastNumber.Add(1))), int64(len(content))}
	file, err := c.fileSystem.Create(chunk.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if _, err = file.Write(content); errors.Join(err, file.Close()) != nil {
		_ = c.fileSystem.Remove(chunk.path)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.chunks[key]; previous != nil {
		c.removeChunk(previous)
	}
	c.chunks[key], c.diskBytes = c.recency.PushFront(chunk), c.diskBytes+chunk.size
	for limit := max(c.getDiskLimit(c.diskBytes), 0); c.diskBytes > limit; {
		c.removeChunk(c.recency.Back())
	}
}

// removeChunk requires c.mutex.
func (c *Cache) removeChunk(element *list.Element) {
	chunk := c.recency.Remove(element).(cachedChunk)
	delete(c.chunks, chunk.key)
	c.diskBytes -= chunk.size
	_ = c.fileSystem.Remove(chunk.path) // The next start empties the directory.
}
