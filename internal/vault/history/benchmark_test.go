package history_test

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const (
	benchmarkWriteCount   = 300_000
	benchmarkDocumentSize = 3000
)

// newDiskFixture also returns a log of the standard mix: 40% issues and 25% updates with a compressed document,
// 30% revocations and 5% account changes, each with a request row.
func newDiskFixture(b *testing.B) (f *fixture, logBytes int64) {
	f = newFixture(b, 1, useDisk(b))
	generate := func(size int) []byte { return historytest.GenerateBytes(f.random, size) }
	for range benchmarkWriteCount {
		f.clock.Advance(time.Second / 500)
		name, id := fmt.Sprintf("team-%02d/prod/service-%06d", f.random.IntN(20), f.random.IntN(10_000)), token.ID(generate(token.IDSize))
		var mutations []*logentry.Mutation
		put := func(key []byte, size int) {
			mutations = append(mutations, &logentry.Mutation{Key: key, Value: generate(size)})
		}
		switch percentile := f.random.IntN(100); {
		case percentile < 40:
			put(logentry.TokenKey(logentry.KindToken, name, 1, id), 40)
			put(logentry.TokenKey(logentry.KindTokenDocument, name, 1, id), benchmarkDocumentSize)
			put(logentry.IDKey(logentry.KindTokenMarker, id), 40)
		case percentile < 70:
			put(logentry.IDKey(logentry.KindTokenRevocation, id), 5)
		case percentile < 95:
			put(logentry.OwnerKey(logentry.KindAccountDocument, name, 1), benchmarkDocumentSize)
			fallthrough
		default:
			put(logentry.NameKey(logentry.KindAccount, name), 70)
		}
		put(append([]byte{byte(logentry.KindRequest)}, generate(20)...), 60)
		logBytes += int64(len(f.log.Add(&logentry.Entry{
			CommitTime: f.clock.Now().UnixNano(), Principal: "client:issuer", RequestId: fmt.Sprintf("%x", generate(16)), Mutations: mutations,
			Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, Name: name, MutationCount: uint32(len(mutations) - 1)}},
		})))
	}
	return f, logBytes
}

func (f *fixture) appendAll(frameEntryCount int) {
	for entries := range slices.Chunk(f.log.Entries, frameEntryCount) {
		require.NoError(f, f.shard.Append(f.Context(), entries))
	}
	require.NoError(f, f.shard.Finalize(f.Context()))
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureDirectory(b *testing.B, directory string) (size int64) {
	require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}

// BenchmarkAppend archives one shard's log, with the frames of a steady load and those of a catch-up. Run it with
// -benchtime=1x.
func BenchmarkAppend(b *testing.B) {
	for _, frameEntryCount := range []int{250, 1800} {
		b.Run(fmt.Sprint("frame_entries=", frameEntryCount), func(b *testing.B) {
			f, logBytes := newDiskFixture(b)
			b.SetBytes(logBytes)
			b.ResetTimer()
			start := readCPUTime(b)
			f.appendAll(frameEntryCount)
			f.close()
			b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/benchmarkWriteCount, "cpu-us/write")
			b.ReportMetric(float64(logBytes)/benchmarkWriteCount, "log-B/write")
			for _, name := range []string{"objects", "index"} {
				b.ReportMetric(float64(measureDirectory(b, filepath.Join(f.options.Directory, name)))/benchmarkWriteCount, name+"-B/write")
			}
		})
	}
}

// BenchmarkRead reads one shard's history. Run it with -benchtime=1x.
func BenchmarkRead(b *testing.B) {
	f, logBytes := newDiskFixture(b)
	f.appendAll(1800)
	b.Run("ScanChanges", func(b *testing.B) {
		rowCount := 0
		for _, err := range f.shard.ScanChanges(b.Context(), history.NameRange{}, benchmarkWriteCount/2, benchmarkWriteCount) {
			if rowCount++; err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
	})
	b.Run("ReadAllRows", func(b *testing.B) {
		size := 0
		for rows, err := range f.shard.ReadAllRows(b.Context(), benchmarkWriteCount) {
			require.NoError(b, err)
			for _, row := range rows {
				size += len(row.GetValue())
			}
		}
		b.SetBytes(int64(size))
	})
	b.Run("Verify", func(b *testing.B) {
		b.SetBytes(logBytes)
		f.requireIntact()
	})
	b.Run("RebuildIndex", func(b *testing.B) {
		b.SetBytes(logBytes)
		f.reopen(filepath.Join(f.options.Directory, "index"))
	})
}
