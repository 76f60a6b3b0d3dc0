package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	benchmarkGroupCount = 32
	benchmarkEntrySize  = 3 << 10
	// Each group keeps between one and two times this many entries.
	benchmarkRetainedCount = 500
)

// BenchmarkAppend compares this log with one kept in Pebble, on the real disk. Each group appends one
// incompressible entry with its hard state, waits for the fsync, and truncates periodically.
func BenchmarkAppend(b *testing.B) {
	b.Run("segments", func(b *testing.B) {
		l, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
		require.NoError(b, err)
		runAppends(b, func(group uint32, index uint64, data []byte) error {
			entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}
			return l.Group(group).Commit(Write{HardState: &HardState{Term: 1, Commit: index}, Entries: []*raftpb.Entry{entry}})
		}, func(group uint32, index uint64) error {
			if err := l.Truncate(map[*Group]uint64{l.Group(group): index}); err != nil {
				return err
			}
			return l.Compact()
		})
		require.NoError(b, l.Close())
	})
	b.Run("pebble", func(b *testing.B) {
		db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 64 << 20})
		require.NoError(b, err)
		encodeKey := func(group uint32, index uint64) []byte {
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, group), index)
		}
		runAppends(b, func(group uint32, index uint64, data []byte) error {
			batch := db.NewBatch()
			return errors.Join(batch.Set(encodeKey(group, 0), data[:24], nil), batch.Set(encodeKey(group, index), data, nil),
				batch.Commit(pebble.Sync), batch.Close())
		}, func(group uint32, index uint64) error {
			return db.DeleteRange(encodeKey(group, 1), encodeKey(group, index+1), pebble.Sync)
		})
		metrics := db.Metrics()
		total := metrics.Total()
		b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N*benchmarkEntrySize), "write-amplification")
		require.NoError(b, db.Close())
	})
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func runAppends(b *testing.B, appendEntry func(group uint32, index uint64, data []byte) error, truncate func(group uint32, index uint64) error) {
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	b.SetBytes(benchmarkEntrySize)
	b.ResetTimer()
	initialCPUTime := measureCPUTime(b)
	var groups sync.WaitGroup
	for group := range uint32(benchmarkGroupCount) {
		groups.Go(func() {
			for index := uint64(1); index <= uint64(b.N/benchmarkGroupCount); index++ {
				err := appendEntry(group, index, data[index%256*benchmarkEntrySize:][:benchmarkEntrySize])
				if err == nil && index%benchmarkRetainedCount == 0 {
					err = truncate(group, index-benchmarkRetainedCount)
				}
				if err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	groups.Wait()
	b.StopTimer()
	b.ReportMetric(float64(measureCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
}
