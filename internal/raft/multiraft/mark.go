package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	kernelBootIDPath = "/proc/sys/kernel/random/boot_id"
	// A mark is version[4] boot_id_hash[8] incarnation[8] sequence[8] checksum[8], little-endian.
	// No peer has seen the incarnation in a mark of version 1, so that is no evidence.
	markVersion = 2
	markSize    = 36
)

// highWaterMark records the log's frame sequence outside the data directory, after each fsync and
// before anything that depends on it is sent. It is not synced, so it holds only within one boot.
//
// If the log has reached the mark at startup, the store continues the mark's incarnation, and has lost
// nothing unless a peer has seen a later one.
type highWaterMark struct {
	// file is nil if there is no runtime directory in memory, or no boot ID.
	file        vfs.File
	bootIDHash  uint64
	incarnation atomic.Uint64
	// isOlderCopy is set if the mark, or a peer that knows a later incarnation, has contradicted the disk.
	isOlderCopy atomic.Bool

	// mutex guards sequence and the writes of file.
	mutex    sync.Mutex
	sequence uint64
}

// open takes the given incarnation unless the stored mark vouches for the log, which has recorded loggedIncarnation.
func (m *highWaterMark) open(options Options, logSequence, loggedIncarnation, incarnation uint64) (err error) {
	m.incarnation.Store(incarnation)
	bootID := []byte(options.BootID)
	if len(bootID) == 0 {
		bootID, _ = os.ReadFile(kernelBootIDPath) // Other systems have none, and so no mark.
	}
	if options.RuntimeDirectory == "" || len(bootID) == 0 {
		return nil
	}
	m.bootIDHash = xxhash.Sum64(bootID)
	path := options.FS.PathJoin(options.RuntimeDirectory, "raft-"+formatStoreID(options.StoreID)+".mark")
	if err = options.FS.MkdirAll(options.RuntimeDirectory, 0o700); err == nil {
		m.file, err = options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return fmt.Errorf("open high-water mark %s: %w", path, err)
	}
	if descriptor := m.file.Fd(); descriptor != vfs.InvalidFd && !isInMemory(descriptor) {
		options.Logger.Warn("runtime_directory is not on tmpfs and could be rolled back with the data, so each restart needs every other voter",
			"runtime_directory", options.RuntimeDirectory)
		err, m.file = m.file.Close(), nil
		return err
	}
	switch stored, sequence, isValid := m.read(); {
	case !isValid:
	case sequence > logSequence:
		m.isOlderCopy.Store(true)
		options.Logger.Warn("the data directory is an older copy", "log_sequence", logSequence, "high_water_mark", sequence)
	case stored == loggedIncarnation:
		m.incarnation.Store(stored)
	case stored > loggedIncarnation:
		// Another copy of the disk may have used that incarnation, and claimed this one's seal with it.
		m.incarnation.Store(advanceUnusedIncarnation(stored))
	}
	return m.advance(logSequence)
}

// read reports whether the file holds an intact mark of this boot.
func (m *highWaterMark) read() (incarnation, sequence uint64, isValid bool) {
	stored := make([]byte, markSize)
	count, _ := m.file.ReadAt(stored, 0) // An unreadable mark is no evidence, like a missing one.
	incarnation, sequence = binary.LittleEndian.Uint64(stored[12:]), binary.LittleEndian.Uint64(stored[20:])
	return incarnation, sequence, bytes.Equal(stored[:count], m.encode(incarnation, sequence))
}

func (m *highWaterMark) encode(incarnation, sequence uint64) []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, markSize), markVersion)
	for _, value := range [...]uint64{m.bootIDHash, incarnation, sequence} {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return binary.LittleEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// advance must succeed before a write is acknowledged: a stale mark would vouch for an older copy.
func (m *highWaterMark) advance(sequence uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil {
		return nil
	}
	m.sequence = max(m.sequence, sequence)
	if _, err := m.file.WriteAt(m.encode(m.incarnation.Load(), m.sequence), 0); err != nil {
		return fmt.Errorf("write high-water mark: %w", err)
	}
	return nil
}

func (m *highWaterMark) close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil {
		return nil
	}
	file := m.file
	m.file = nil
	return file.Close()
}
