package checkpoint

import (
	"encoding/binary"
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/gateway/index"
)

var benchmarkTokenCount = flag.Int("tokens", 30_000_000, "the number of tokens in the benchmark's indexes")

const (
	benchmarkShardCount = 96
	tokensPerAccount    = 10
)

// measureAllShards runs work for each shard, on as many goroutines as a gateway would, and returns the seconds.
func measureAllShards(b *testing.B, work func(shard uint32) error) float64 {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	startTime := time.Now()
	for shard := range uint32(benchmarkShardCount) {
		group.Go(func() error { return work(shard) })
	}
	require.NoError(b, group.Wait())
	return time.Since(startTime).Seconds()
}

func buildVariedIndex(shard uint32) (built *index.Index, err error) {
	built = index.New(benchmarkShardCount)
	var generator dataset.Generator
	var change index.Change
	addRow := func(key []byte, row interface{ MarshalVT() ([]byte, error) }) {
		if value, _ := row.MarshalVT(); err == nil {
			err = change.DecodeRow(key, value)
			built.ApplySnapshotRow(&change)
		}
	}
	accountCount := *benchmarkTokenCount / tokensPerAccount
	for account := int(shard); account < accountCount; account += benchmarkShardCount {
		row := &logentry.AccountRow{Uid: 1, Scopes: generator.AccountScopes(account, 0), CreatedSequence: 1}
		addRow(logentry.NameKey(logentry.KindAccount, generator.AccountName(account)), row)
	}
	for account := int(shard); account < accountCount; account += benchmarkShardCount {
		name := generator.AccountName(account)
		for number := uint64(account) * tokensPerAccount; number < uint64(account+1)*tokensPerAccount; number++ {
			var id token.ID
			binary.BigEndian.PutUint64(id[token.IDSize-8:], dataset.Hash(0, number))
			row := &logentry.TokenRow{Scopes: generator.TokenScopes(account, number), Audiences: generator.TokenAudiences(number), CreatedSequence: 2}
			addRow(logentry.TokenKey(logentry.KindToken, name, 1, id), row)
		}
	}
	built.FinishSnapshot()
	return built, err
}

// BenchmarkRestart saves and reads the indexes of a full-size gateway. It keeps the saved ones, so that the reads fault their
// memory in as a new process does. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	directory, states := Directory{FS: vfs.Default, Path: b.TempDir()}, make([]State, benchmarkShardCount)
	measureAllShards(b, func(shard uint32) (err error) {
		states[shard].Shard = shard
		states[shard].Index, err = buildVariedIndex(shard)
		return err
	})
	byteCount := 0
	for _, state := range states {
		byteCount += state.Index.ComputeStatistics().Bytes
	}
	var saveSeconds, readSeconds float64
	for b.Loop() {
		startTime := time.Now()
		require.NoError(b, directory.Save(b.Context(), states))
		saveSeconds = time.Since(startTime).Seconds()
		readSeconds = measureAllShards(b, func(shard uint32) error {
			file, err := directory.Open(shard)
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = file.ReadIndex()
			return err
		})
	}
	b.ReportMetric(float64(byteCount)/1e9, "index-GB")
	b.ReportMetric(saveSeconds, "save-s")
	b.ReportMetric(readSeconds, "read-s")
}
