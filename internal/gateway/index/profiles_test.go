package index

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// TestProfilesMatchModel uses enough symbols to fill and empty pages, and to split and merge buckets.
func TestProfilesMatchModel(t *testing.T) {
	require.Equal(t, unsafe.Sizeof(tokenBlock{}), unsafe.Sizeof([maxPageLength]cell{}))
	type profile struct {
		scopes, audiences []string
		limits            registry.RateLimits
	}
	texts := rapid.Map(rapid.IntRange(0, 2000), func(number int) string { return fmt.Sprint("scope", number) })
	rapid.Check(t, func(t *rapid.T) {
		table := newProfileTable()
		defer table.free()
		var profiles []profile
		var references []profileReference
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				added := profile{
					rapid.SliceOfN(texts, rapid.SampledFrom([]int{0, 8, 60}).Draw(t, "count"), registry.MaxScopeCount).Draw(t, "scopes"),
					rapid.SliceOfN(texts, 0, registry.MaxAudienceCount).Draw(t, "audiences"),
					rapid.SampledFrom([]registry.RateLimits{
						{}, {RevocationsPerMinute: 128}, {WriteBytesPerMinute: 1 << 32}, {RevocationsPerMinute: math.MaxUint32, WriteBytesPerMinute: math.MaxUint64},
					}).Draw(t, "limits"),
				}
				profiles, references = append(profiles, added), append(references, table.acquire(added.scopes, added.audiences, added.limits, Lineage{}))
			},
			"share": func(t *rapid.T) {
				if len(profiles) > 0 {
					index := rapid.IntRange(0, len(profiles)-1).Draw(t, "index")
					shared := profiles[index]
					require.Equal(t, references[index], table.acquire(shared.scopes, shared.audiences, shared.limits, Lineage{}))
					profiles, references = append(profiles, shared), append(references, references[index])
				}
			},
			"unref": func(t *rapid.T) {
				if last := len(profiles) - 1; last >= 0 {
					index := rapid.IntRange(0, last).Draw(t, "index")
					table.unref(references[index])
					profiles[index], references[index] = profiles[last], references[last]
					profiles, references = profiles[:last], references[:last]
				}
			},
			"": func(t *rapid.T) {
				for index, expected := range profiles {
					var reader cellReader
					table.open(&reader, references[index])
					scopes, audiences := table.readLists(&reader, new(Storage))
					require.Equal(t, fmt.Sprint(expected), fmt.Sprint(profile{scopes, audiences, readLimits(&reader)}))
				}
			},
		})
		for _, reference := range references {
			table.unref(reference)
		}
		require.Equal(t, []int{0, 0, 0}, []int{table.cells.valueCount, table.symbols.symbols.valueCount, table.symbols.textBytes})
		require.LessOrEqual(t, table.cells.pageCount+table.symbols.symbols.pageCount, 2)
	})
}

func TestNamesOfEveryLength(t *testing.T) {
	x := New(token.MaxShardCount)
	defer x.Free()
	buildName := func(number int) string { return strings.Repeat("n", number/2) + "ab"[number%2:][:1] }
	for number := range 2 * registry.MaxNameLength {
		applyPut(t, x, logentry.NameKey(logentry.KindAccount, buildName(number)), &logentry.AccountRow{Uid: 1, CreatedSequence: 1})
		applyPut(t, x, logentry.TokenKey(logentry.KindToken, buildName(number), 1, buildID(number)), &logentry.TokenRow{CreatedSequence: 2})
	}
	for number := range 2 * registry.MaxNameLength {
		var record Record
		x.Lookup(new(buildID(number)), &record, new(Storage))
		require.Equal(t, buildName(number), string(record.AccountName))
		require.True(t, record.Facts.Account.Exists)
		entry := x.accounts.getEntry(accountReference(1 + number))
		require.False(t, x.accounts.hasName(entry, []byte(buildName(number^1))))
		applyDelete(t, x, logentry.NameKey(logentry.KindAccount, buildName(number)))
		applyDelete(t, x, logentry.TokenKey(logentry.KindToken, buildName(number), 1, buildID(number)))
	}
	require.Zero(t, x.accounts.nameTails.valueCount)
}

// A response is encoded after the shard's lock is released, when other rows may have taken its cells and symbols.
func TestDetachedRecordsOutliveTheirRows(t *testing.T) {
	const rowCount = 500
	x := New(token.MaxShardCount)
	var storage Storage
	records := make([]Record, rowCount)
	for number := range records {
		name, list := buildDistinctList(number, 1, 200)[0], buildDistinctList(number, 1+number%20, 40)
		key := logentry.TokenKey(logentry.KindToken, name, 1, buildID(number))
		applyPut(t, x, key, &logentry.TokenRow{Scopes: list, Audiences: list[:1], CreatedSequence: 1})
		storage.Reset()
		x.Lookup(new(buildID(number)), &records[number], &storage)
		storage.Detach()
		applyDelete(t, x, key)
	}
	x.Free()
	for number, record := range records {
		list := buildDistinctList(number, 1+number%20, 40)
		require.Equal(t, buildDistinctList(number, 1, 200)[0], string(record.AccountName))
		require.Equal(t, [][]string{list, list[:1]}, [][]string{record.TokenScopes, record.Audiences})
	}
}

// The remaining tokens keep every page of cells and symbols.
func TestDistinctNamesAreChargedAndFreed(t *testing.T) {
	const rowCount = 4000
	for _, itemLength := range []int{1, registry.MaxScopeLength} {
		x := New(token.MaxShardCount)
		initialHeap := measureLiveHeap()
		for number := range 2 * rowCount {
			applyPut(t, x, logentry.TokenKey(logentry.KindToken, "a", 1, buildID(number)),
				&logentry.TokenRow{Scopes: buildDistinctList(number, 1+number%2*(registry.MaxScopeCount-1), itemLength), CreatedSequence: 1})
		}
		fullCharge := x.GetChargedBytes()
		require.GreaterOrEqual(t, fullCharge, 2*(measureLiveHeap()-initialHeap), "item_length=%d", itemLength)
		for parity, maxCharge := range []int{fullCharge / 2, fullCharge / 20} {
			for number := 1 - parity; number < 2*rowCount; number += 2 {
				applyPut(t, x, logentry.IDKey(logentry.KindTokenRevocation, buildID(number)), &logentry.RevocationRow{Sequence: 2})
			}
			require.Less(t, x.GetChargedBytes(), maxCharge, "item_length=%d", itemLength)
			require.LessOrEqual(t, measureLiveHeap()-initialHeap, x.GetChargedBytes(), "item_length=%d", itemLength)
		}
		x.Free()
	}
}

// The process needs about 12 more bytes per token at 30 million, of the 80 that it may take.
func TestVariedDataIsCompactAndExact(t *testing.T) {
	const tokenCount = 300_000
	shards := loadVariedShards(t, 1, tokenCount)
	x := shards.indexes[0]
	// The token table has its own test. At this size it is mostly the rounding of its partitions.
	_, chargedBytes := shards.computeSize()
	require.LessOrEqual(t, chargedBytes-x.tokens.computeSize(), 24*tokenCount)
	var record Record
	var storage Storage
	for number := 0; number < tokenCount; number += 7 {
		storage.Reset()
		x.Lookup(new(buildRandomID(number)), &record, &storage)
		account := shards.findAccount(number)
		require.Equal(t,
			[][]string{{shards.AccountName(account)}, shards.AccountScopes(account, 0), shards.TokenScopes(account, uint64(number)), shards.TokenAudiences(uint64(number))},
			[][]string{{string(record.AccountName)}, record.AccountScopes, record.TokenScopes, record.Audiences})
	}
}
