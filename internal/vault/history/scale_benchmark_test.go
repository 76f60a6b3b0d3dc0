package history_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

func useDisk(b *testing.B) func(*history.Options) {
	return func(options *history.Options) {
		options.FS, options.Directory = vfs.Default, b.TempDir()
		options.Store = objectstore.NewDirectory(vfs.Default, filepath.Join(options.Directory, "objects"))
	}
}

// BenchmarkPlan times the two queries of a plan. The history has one revocation for every account, and then 100 damaged
// accounts. "recent" restores every name to just before the damage, and "narrow" ten names to before the revocations.
func BenchmarkPlan(b *testing.B) {
	for _, accountCount := range []int{50_000, 500_000} {
		f := newFixture(b, 1, useDisk(b))
		for indexes := range slices.Chunk(f.random.Perm(accountCount), 10) {
			f.addAccountWrites(logentry.MutationType_MUTATION_TYPE_PUT, indexes...)
		}
		created := f.log.GetHead().GetSequence()
		for _, index := range f.random.Perm(accountCount) {
			f.addRevocation(formatAccountName(index), logentry.IDKey(logentry.KindTokenRevocation, token.ID(historytest.GenerateBytes(f.random, token.IDSize))))
		}
		f.appendPending()
		require.NoError(b, f.shard.BuildImage(b.Context()))
		undamaged := f.log.GetHead().GetSequence()
		f.addAccountWrites(logentry.MutationType_MUTATION_TYPE_DELETE, f.random.Perm(accountCount)[:100]...)
		f.appendPending()
		f.reopen()
		runPlan := func(name string, names history.NameRange, from uint64) {
			b.Run(fmt.Sprintf("%s/accounts=%d", name, accountCount), func(b *testing.B) {
				for b.Loop() {
					collect(b, f.shard.ScanChanges(b.Context(), names, from, undamaged+1))
					_, err := f.shard.CountRevocations(b.Context(), names, from, undamaged+1)
					require.NoError(b, err)
				}
			})
		}
		runPlan("recent", history.NameRange{}, undamaged)
		runPlan("narrow", history.NameRange{Start: []byte(formatAccountName(100)), End: []byte(formatAccountName(110))}, created)
		f.close()
	}
}

// slowStore counts reads, and delays each as a bucket would.
type slowStore struct {
	objectstore.Store
	delay     time.Duration
	readCount atomic.Int64
}

func (s *slowStore) ReadAt(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	s.readCount.Add(1)
	time.Sleep(s.delay)
	return s.Store.ReadAt(ctx, object, buffer, offset)
}

// BenchmarkLayout reads a twentieth of 100,000 documents as a restore does, first from segments in which they are
// scattered by time of arrival, and then from an image, which has them by name. Run it with -benchtime=1x.
func BenchmarkLayout(b *testing.B) {
	const documentCount, batchDocumentCount = 100_000, 700
	store := new(slowStore)
	f := newFixture(b, 1, useDisk(b), func(options *history.Options) { store.Store, options.Store = options.Store, store })
	for _, index := range f.random.Perm(documentCount) {
		f.log.Add(putDocument(formatAccountName(index), historytest.GenerateBytes(f.random, benchmarkDocumentSize), f.clock.Now()))
	}
	f.appendPending()
	readRanges := func(layout string) {
		for rangeIndex, delay := range []time.Duration{0, 20 * time.Millisecond} {
			b.Run(fmt.Sprintf("%s/read_delay=%s", layout, delay), func(b *testing.B) {
				first, count := rangeIndex*documentCount/2, documentCount/20
				store.delay = delay
				store.readCount.Store(0)
				start := readCPUTime(b)
				names := history.NameRange{Start: []byte(formatAccountName(first)), End: []byte(formatAccountName(first + count))}
				for versions := range slices.Chunk(collect(b, f.shard.ScanState(b.Context(), names, documentCount)), batchDocumentCount) {
					require.NoError(b, f.shard.LoadValues(b.Context(), versions))
				}
				b.SetBytes(int64(count * benchmarkDocumentSize))
				b.ReportMetric(float64(store.readCount.Load()), "reads")
				b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(count), "cpu-us/document")
			})
		}
		store.delay = 0
	}
	readRanges("arrival")
	b.Run("rewrite", func(b *testing.B) {
		start := readCPUTime(b)
		require.NoError(b, f.shard.BuildImage(b.Context()))
		b.SetBytes(documentCount * benchmarkDocumentSize)
		b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/documentCount, "cpu-us/document")
	})
	readRanges("name")
}

// BenchmarkAppendTokens archives four million issuances without documents, whose cost is that of the index and its
// compactions. Run it with -benchtime=1x.
func BenchmarkAppendTokens(b *testing.B) {
	const entryCount, tokensPerEntry = 20_000, 200
	f := newFixture(b, 1, useDisk(b))
	for range entryCount {
		entry := &logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Principal: "client:issuer"}
		for range tokensPerEntry {
			name, id := formatAccountName(f.random.IntN(200_000)), token.ID(historytest.GenerateBytes(f.random, token.IDSize))
			entry.Mutations = append(entry.Mutations,
				&logentry.Mutation{Key: logentry.TokenKey(logentry.KindToken, name, 1, id), Value: historytest.GenerateBytes(f.random, 25)},
				&logentry.Mutation{Key: logentry.IDKey(logentry.KindTokenMarker, id), Value: historytest.GenerateBytes(f.random, 25)})
		}
		f.log.Add(entry)
	}
	b.ResetTimer()
	start := readCPUTime(b)
	f.appendAll(10)
	f.close()
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/(entryCount*tokensPerEntry), "cpu-us/token")
	b.ReportMetric(float64(measureDirectory(b, filepath.Join(f.options.Directory, "index")))/(entryCount*tokensPerEntry), "index-B/token")
}
