package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	benchmarkEntrySize = 3 << 10
	// Each group keeps between one and two times this many entries.
	benchmarkRetainedCount = 500
)

// BenchmarkAppend compares this log with one kept in Pebble, on the real disk. Each group appends one
// incompressible entry with its hard state, waits for the fsync, and truncates periodically.
func BenchmarkAppend(b *testing.B) {
	for _, groupCount := range []int{2, 32} {
		b.Run(fmt.Sprintf("groups=%d/segments", groupCount), func(b *testing.B) { appendToSegments(b, groupCount) })
		b.Run(fmt.Sprintf("groups=%d/pebble", groupCount), func(b *testing.B) { appendToPebble(b, groupCount, &pebble.Options{}) })
		b.Run(fmt.Sprintf("groups=%d/pebble-separated", groupCount), func(b *testing.B) {
			options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation}
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
			}
			appendToPebble(b, groupCount, options)
		})
	}
}

func appendToSegments(b *testing.B, groupCount int) {
	l, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	runAppends(b, groupCount, func(group uint32, index uint64, data []byte) error {
		entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}
		return l.Group(group).Commit(Write{HardState: &HardState{Term: 1, Commit: index}, Entries: []*raftpb.Entry{entry}})
	}, func(group uint32, index uint64) error {
		if err := l.Truncate(map[*Group]uint64{l.Group(group): index}); err != nil {
			return err
		}
		return l.Compact()
	})
	require.NoError(b, l.Close())
}

func appendToPebble(b *testing.B, groupCount int, options *pebble.Options) {
	options.MemTableSize = DefaultSegmentSize
	db, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	encodeKey := func(group uint32, index uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, group), index)
	}
	runAppends(b, groupCount, func(group uint32, index uint64, data []byte) error {
		batch := db.NewBatch()
		return errors.Join(batch.Set(encodeKey(group, 0), data[:24], nil), batch.Set(encodeKey(group, index), data, nil),
			batch.Commit(pebble.Sync), batch.Close())
	}, func(group uint32, index uint64) error {
		return db.DeleteRange(encodeKey(group, 1), encodeKey(group, index+1), pebble.Sync)
	})
	require.NoError(b, db.Close())
}

// BenchmarkCatchUp reads twelve interleaved groups from the disk, one after the other, as a vault or a
// follower does after an outage. An operation is one entry.
func BenchmarkCatchUp(b *testing.B) {
	const groupCount = 12
	l, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), CacheSize: 1})
	require.NoError(b, err)
	end := uint64(b.N/groupCount + 2)
	for index := uint64(1); index < end; index++ {
		for group := range uint32(groupCount) {
			require.NoError(b, l.Group(group).Enqueue(Write{Entries: []*raftpb.Entry{newEntry(index, 1, benchmarkEntrySize)}}, func(error) {}))
		}
	}
	require.NoError(b, l.WaitDurable())
	b.SetBytes(benchmarkEntrySize)
	b.ResetTimer()
	initialCPUTime := measureCPUTime(b)
	for _, g := range l.Groups() {
		for index := uint64(1); index < end; {
			entries, err := g.ReadEntries(index, end, 1<<20)
			require.NoError(b, err)
			index += uint64(len(entries))
		}
	}
	b.StopTimer()
	b.ReportMetric(float64(measureCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
	require.NoError(b, l.Close())
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readWrittenBytes returns the bytes that the process has passed to write calls.
func readWrittenBytes(b *testing.B) uint64 {
	process, err := procfs.Self()
	require.NoError(b, err)
	counters, err := process.IO()
	require.NoError(b, err)
	return counters.WChar
}

func runAppends(b *testing.B, groupCount int, appendEntry func(group uint32, index uint64, data []byte) error, truncate func(group uint32, index uint64) error) {
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	latencies := make([][]time.Duration, groupCount)
	b.ResetTimer()
	initialCPUTime, initialBytes := measureCPUTime(b), readWrittenBytes(b)
	var groups sync.WaitGroup
	for group := range uint32(groupCount) {
		groups.Go(func() {
			for index := uint64(1); index <= uint64(max(b.N/groupCount, 1)); index++ {
				startTime := time.Now()
				err := appendEntry(group, index, data[index%256*benchmarkEntrySize:][:benchmarkEntrySize])
				latencies[group] = append(latencies[group], time.Since(startTime))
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
	b.ReportMetric(float64(readWrittenBytes(b)-initialBytes)/float64(b.N*benchmarkEntrySize), "write-amplification")
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), "p99-µs")
}
