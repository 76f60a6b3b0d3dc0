package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

var benchmarkTokenCount = flag.Int("tokens", 30_000_000, "the number of tokens in the benchmarks' indexes")

const (
	tokensPerAccount    = 15
	benchmarkShardCount = 12
)

// variedShards are the indexes of a gateway that holds varied data. An account's number selects its shard.
type variedShards struct {
	dataset.Generator
	indexes    []*Index
	tokenCount int
	// loadDuration is the time that one thread spent decoding and applying the rows.
	loadDuration time.Duration
}

func (s *variedShards) findAccount(number int) int {
	return s.AccountOfToken(number, s.tokenCount/tokensPerAccount)
}

// loadVariedShards applies the rows of each shard in the order of a snapshot.
func loadVariedShards(t testing.TB, shardCount, tokenCount int) *variedShards {
	s := &variedShards{tokenCount: tokenCount}
	tokensByAccount := make([][]int32, tokenCount/tokensPerAccount)
	for number := range tokenCount {
		account := s.findAccount(number)
		tokensByAccount[account] = append(tokensByAccount[account], int32(number))
	}
	for shard := range shardCount {
		loaded := New(uint32(shardCount))
		t.Cleanup(loaded.Free)
		s.indexes = append(s.indexes, loaded)
		var accounts []int
		for account := shard; account < len(tokensByAccount); account += shardCount {
			accounts = append(accounts, account)
		}
		slices.SortFunc(accounts, func(first, second int) int { return cmp.Compare(s.AccountName(first), s.AccountName(second)) })
		var rows [][2][]byte
		var change Change
		applyRows := func() {
			start := time.Now()
			for _, row := range rows {
				if err := change.DecodeRow(row[0], row[1]); err != nil {
					t.Fatal(err)
				}
				loaded.ApplySnapshotRow(&change)
			}
			s.loadDuration, rows = s.loadDuration+time.Since(start), rows[:0]
		}
		addRow := func(key []byte, row interface{ MarshalVT() ([]byte, error) }) {
			value, _ := row.MarshalVT() // Encoding does not fail.
			if rows = append(rows, [2][]byte{key, value}); len(rows) == 1024 {
				applyRows()
			}
		}
		for _, account := range accounts {
			addRow(logentry.NameKey(logentry.KindAccount, s.AccountName(account)), &logentry.AccountRow{Uid: 1, Scopes: s.AccountScopes(account, 0), CreatedSequence: 1})
		}
		for _, account := range accounts {
			name := s.AccountName(account)
			for _, number := range tokensByAccount[account] {
				addRow(logentry.TokenKey(logentry.KindToken, name, 1, buildRandomID(int(number))),
					&logentry.TokenRow{Scopes: s.TokenScopes(account, uint64(number)), Audiences: s.TokenAudiences(uint64(number)), CreatedSequence: 2})
			}
		}
		applyRows()
		start := time.Now()
		loaded.FinishSnapshot()
		s.loadDuration += time.Since(start)
	}
	return s
}

func buildRandomID(number int) token.ID {
	id := buildID(number)
	binary.BigEndian.PutUint64(id[token.IDSize-digestSize:], dataset.Hash(0, uint64(number)))
	return id
}

func (s *variedShards) computeSize() (byteCount, chargedBytes int) {
	for _, measured := range s.indexes {
		byteCount, chargedBytes = byteCount+measured.ComputeStatistics().Bytes, chargedBytes+measured.GetChargedBytes()
	}
	return byteCount, chargedBytes
}

// measureResidentBytes returns zero on a system without /proc.
func measureResidentBytes() int {
	debug.FreeOSMemory()
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(status), "RssAnon:")
	number, _, _ := strings.Cut(rest, "kB")
	kibibytes, _ := strconv.Atoi(strings.TrimSpace(number))
	return kibibytes << 10
}

// BenchmarkVariedData loads a full-size gateway. A look-up includes what a response reads: the name and the scopes' text.
func BenchmarkVariedData(b *testing.B) {
	tokenCount := *benchmarkTokenCount
	shards := loadVariedShards(b, benchmarkShardCount, tokenCount)
	byteCount, chargedBytes := shards.computeSize()
	residentBytes, start := measureResidentBytes(), time.Now()
	runtime.GC()
	collectionDuration := time.Since(start)
	for _, distribution := range []struct {
		name       string
		drawNumber func() int
	}{
		{"uniform", func() int { return rand.IntN(tokenCount) }},
		{"zipf", func() int {
			return int(dataset.Hash(1, uint64(math.Pow(float64(tokenCount), rand.Float64()))) % uint64(tokenCount))
		}},
	} {
		numbers := make([]int32, 1<<22)
		for index := range numbers {
			numbers[index] = int32(distribution.drawNumber())
		}
		b.Run(distribution.name, func(b *testing.B) {
			var record Record
			var storage Storage
			var response []byte
			for count := 0; b.Loop(); count++ {
				number := int(numbers[count%len(numbers)])
				storage.Reset()
				shards.indexes[shards.findAccount(number)%benchmarkShardCount].Lookup(new(buildRandomID(number)), &record, &storage)
				response = append(response[:0], record.AccountName...)
				for _, scope := range validity.ComputeEffectiveScopes(record.AccountScopes, record.TokenScopes) {
					response = append(response, scope...)
				}
			}
			require.True(b, bytes.HasPrefix(response, record.AccountName) && record.Facts.Exists)
			b.ReportMetric(float64(byteCount)/float64(tokenCount), "index-B/token")
			b.ReportMetric(float64(chargedBytes)/float64(tokenCount), "charged-B/token")
			b.ReportMetric(float64(residentBytes)/float64(tokenCount), "resident-B/token")
			b.ReportMetric(shards.loadDuration.Seconds(), "load-s")
			b.ReportMetric(collectionDuration.Seconds()*1000, "collection-ms")
		})
	}
}
