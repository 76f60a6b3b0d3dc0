package statedb

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	benchmarkShardCount = 12
	// benchmarkBatchSize is what one shard collects in 100 ms of 6,000 writes per second.
	benchmarkBatchSize = 50
	tokensPerAccount   = 15
	// benchmarkDocumentBytes is a 12 KB document after compression.
	benchmarkDocumentBytes = 3000
)

// workload writes the rows that the requests of one store produce, and reads those that its leaders do.
type workload struct {
	b            *testing.B
	db           *DB
	random       *rand.Rand
	corpus       []byte
	accountCount int
	writeCount   uint64
	entry        *logentry.Entry
	// view is nil for the two thirds of the shards that the store does not lead.
	view     *View
	readTime time.Duration
}

// BenchmarkStandardWrites measures one replica's cost per write, with its flushes and compactions, on 3 million
// tokens. It needs -benchtime 600000x or more to reach the deeper levels.
func BenchmarkStandardWrites(b *testing.B) {
	runWithAndWithoutSeparation(b, func(b *testing.B, w *workload) {
		w.loadAccounts(200_000, 0)
		w.measureWrites(w.addStandardWrite)
	})
}

// BenchmarkOverwrites measures the cost of replacing documents at random, and the space that 1.2 GB of them take.
func BenchmarkOverwrites(b *testing.B) {
	runWithAndWithoutSeparation(b, func(b *testing.B, w *workload) {
		w.loadAccounts(400_000, benchmarkDocumentBytes)
		w.measureWrites(func(shard uint32) { w.addAccountUpdate(buildName(shard, w.random.IntN(w.accountCount))) })
	})
}

func runWithAndWithoutSeparation(b *testing.B, run func(*testing.B, *workload)) {
	for _, isSeparated := range []bool{true, false} {
		b.Run(fmt.Sprintf("separated=%t", isSeparated), func(b *testing.B) {
			options := Options{Directory: b.TempDir(), FS: vfs.Default, CacheBytes: 512 << 20, MemTableBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)}
			pebbleOptions := buildPebbleOptions(options)
			policy := pebbleOptions.Experimental.ValueSeparationPolicy()
			policy.Enabled = isSeparated
			pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
			db, err := openPebble(options, pebbleOptions)
			require.NoError(b, err)
			w := &workload{b: b, db: db, random: rand.New(rand.NewPCG(1, 2)), corpus: make([]byte, 64<<20), entry: new(logentry.Entry)}
			_, _ = rand.NewChaCha8([32]byte{}).Read(w.corpus)
			run(b, w)
			require.NoError(b, db.Close())
		})
	}
}

func buildName(shard uint32, account int) string {
	return fmt.Sprintf("team-%03d/service-%07d-%d", account*7919%1000, account, shard)
}

// buildID returns an ID with the given expiry and a digest that depends only on seed.
func buildID(expiry uint32, seed uint64) (id token.ID) {
	source := rand.NewPCG(seed, 0)
	for offset := range id {
		id[offset] = byte(source.Uint64())
	}
	binary.BigEndian.PutUint32(id[:], expiry)
	return id
}

func (w *workload) putRow(key []byte, size int) {
	w.entry.Mutations = append(w.entry.Mutations, &logentry.Mutation{Key: key, Value: w.corpus[w.random.IntN(len(w.corpus)-size):][:size]})
}

func (w *workload) readRow(key []byte) {
	if w.view != nil {
		startTime := time.Now()
		_, _, err := w.view.Get(key)
		w.readTime += time.Since(startTime)
		require.NoError(w.b, err)
	}
}

func (w *workload) addToken(name string, id token.ID) {
	w.putRow(logentry.TokenKey(logentry.KindToken, name, 1, id), 24)
	w.putRow(logentry.IDKey(logentry.KindTokenMarker, id), 36)
}

func (w *workload) addAccountUpdate(name string) {
	w.putRow(logentry.NameKey(logentry.KindAccount, name), 48)
	w.putRow(logentry.OwnerKey(logentry.KindAccountDocument, name, 1), benchmarkDocumentBytes)
}

func (w *workload) writeBatch(shard uint32) {
	require.NoError(w.b, w.db.Write(shard, []*logentry.Entry{w.entry}, &storepb.AppliedState{Index: 1}))
	w.entry.Mutations = w.entry.Mutations[:0]
}

// loadAccounts gives each account either a document or tokens.
func (w *workload) loadAccounts(count, documentBytes int) {
	w.accountCount = count / benchmarkShardCount
	for first := 0; first < w.accountCount; first += 200 {
		for shard := range uint32(benchmarkShardCount) {
			for account := first; account < min(first+200, w.accountCount); account++ {
				name := buildName(shard, account)
				if documentBytes > 0 {
					w.addAccountUpdate(name)
					continue
				}
				w.putRow(logentry.NameKey(logentry.KindAccount, name), 48)
				for index := range tokensPerAccount {
					w.addToken(name, buildID(0, uint64(account*tokensPerAccount+index)))
				}
			}
			w.writeBatch(shard)
		}
	}
	require.NoError(w.b, w.db.Flush())
	w.waitForCompactions()
}

// addStandardWrite adds an issue, a revocation or an update, of an account with a Zipf distribution.
func (w *workload) addStandardWrite(shard uint32) {
	account := int(math.Pow(float64(w.accountCount), w.random.Float64())) * 2654435761 % w.accountCount
	name, oldID := buildName(shard, account), buildID(0, uint64(account*tokensPerAccount+w.random.IntN(tokensPerAccount)))
	requestID := buildID(uint32(w.writeCount/6), w.writeCount)
	requestKey := logentry.BucketKey(logentry.KindRequest, 1, requestID[:])
	w.readRow(requestKey)
	w.putRow(requestKey, 32)
	switch draw := w.random.IntN(100); {
	case draw < 40:
		id := buildID(uint32(1+w.writeCount/6000), w.writeCount)
		w.readRow(logentry.IDKey(logentry.KindTokenMarker, id))
		w.addToken(name, id)
		w.putRow(logentry.TokenKey(logentry.KindTokenDocument, name, 1, id), benchmarkDocumentBytes)
	case draw < 70:
		w.readRow(logentry.IDKey(logentry.KindTokenMarker, oldID))
		w.putRow(logentry.IDKey(logentry.KindTokenRevocation, oldID), 4)
	case draw < 83:
		w.readRow(logentry.IDKey(logentry.KindTokenMarker, oldID))
		w.readRow(logentry.TokenKey(logentry.KindToken, name, 1, oldID))
		w.putRow(logentry.TokenKey(logentry.KindToken, name, 1, oldID), 24)
		w.putRow(logentry.TokenKey(logentry.KindTokenDocument, name, 1, oldID), benchmarkDocumentBytes)
	default:
		w.readRow(logentry.NameKey(logentry.KindAccount, name))
		w.addAccountUpdate(name)
	}
}

// waitForCompactions lets the background work keep up, as it does at the standard rate.
func (w *workload) waitForCompactions() {
	for {
		if metrics := w.db.pebble.Metrics(); metrics.Flush.NumInProgress+metrics.Compact.NumInProgress == 0 {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (w *workload) readCounters() (cpuTime time.Duration, writtenBytes uint64) {
	var usage syscall.Rusage
	require.NoError(w.b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), uint64(usage.Oublock) * 512
}

func (w *workload) measureWrites(addWrite func(shard uint32)) {
	startCPUTime, startBytes := w.readCounters()
	var writeTime time.Duration
	for shard := uint32(0); w.b.Loop(); {
		addWrite(shard)
		if w.writeCount++; w.writeCount%benchmarkBatchSize != 0 {
			continue
		}
		startTime := time.Now()
		w.writeBatch(shard)
		writeTime += time.Since(startTime)
		shard = (shard + 1) % benchmarkShardCount
		w.replaceView(shard)
		if w.writeCount%6000 == 0 {
			w.waitForCompactions()
		}
	}
	w.replaceView(1)
	cpuTime, writtenBytes := w.readCounters()
	count := float64(w.writeCount)
	w.b.ReportMetric(float64((cpuTime-startCPUTime).Microseconds())/count, "cpu-µs/op")
	w.b.ReportMetric(float64(w.readTime.Microseconds())/count, "read-µs/op")
	w.b.ReportMetric(float64(writeTime.Microseconds())/count, "commit-µs/op")
	w.b.ReportMetric(float64(writtenBytes-startBytes)/count, "written-B/op")
	w.b.ReportMetric(float64(w.db.GetStatistics().DiskBytes)/1e6, "disk-MB")
}

func (w *workload) replaceView(shard uint32) {
	if w.view != nil {
		w.view.Close()
		w.view = nil
	}
	if shard%3 == 0 {
		var err error
		w.view, err = w.db.NewView(shard)
		require.NoError(w.b, err)
	}
}
