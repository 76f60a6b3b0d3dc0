package overlay_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/store/overlay"
)

func replayEntries(entries []*logentry.Entry) registrytest.Rows {
	rows := registrytest.Rows{}
	for _, entry := range entries {
		for _, mutation := range entry.GetMutations() {
			key, value := string(mutation.GetKey()), mutation.GetValue()
			if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT {
				rows[key] = value
			} else {
				delete(rows, key)
			}
		}
	}
	return rows
}

// The base may be ahead of what the overlay has dropped, as it is while the applier runs concurrently.
func TestReaderEqualsReplayOfAllEntries(t *testing.T) {
	// The first four keys are cached, if they fit.
	keys := rapid.SampledFrom([][]byte{
		logentry.SingletonKey(logentry.KindWatermark), logentry.NameKey(logentry.KindAccount, "a"),
		logentry.NameKey(logentry.KindAccountRevocation, "a"), logentry.NameKey(logentry.KindToken, "a"),
		logentry.NameKey(logentry.KindAccountTokensRevocation, "a"), buildTombstoneKey(1), buildTombstoneKey(2),
		buildRequestKey(0, 1), buildRequestKey(0, 2), buildRequestKey(1, 1), buildRequestKey(2, 1),
		buildMarkerKey(1, 1), buildMarkerKey(1, 2), buildMarkerKey(2, 1), buildMarkerKey(token.NoExpiry, 1),
	})
	values := rapid.SampledFrom([][]byte{nil, []byte("x"), []byte("yz"), make([]byte, 300)})
	mutations := rapid.Custom(func(t *rapid.T) *logentry.Mutation {
		return &logentry.Mutation{
			Type:  logentry.MutationType(rapid.Int32Range(0, 1).Draw(t, "type")),
			Key:   keys.Draw(t, "key"),
			Value: values.Draw(t, "value"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		inFlight := overlay.Overlay{CacheBytes: rapid.IntRange(0, 1024).Draw(t, "cache_bytes")}
		var entries []*logentry.Entry
		var appliedCount, removedCount int
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				entry := &logentry.Entry{Sequence: uint64(len(entries) + 1), Mutations: rapid.SliceOfN(mutations, 0, 4).Draw(t, "mutations")}
				entries = append(entries, entry)
				inFlight.Add(entry, 1)
			},
			"apply": func(t *rapid.T) { appliedCount = rapid.IntRange(appliedCount, len(entries)).Draw(t, "count") },
			"remove": func(t *rapid.T) {
				removedCount = rapid.IntRange(removedCount, appliedCount).Draw(t, "count")
				inFlight.RemoveApplied(uint64(removedCount))
			},
			"discard": func(t *rapid.T) {
				entries = entries[:rapid.IntRange(appliedCount, len(entries)).Draw(t, "count")]
				inFlight.DiscardAfter(uint64(len(entries)))
			},
			"": func(t *rapid.T) {
				expected, reader := replayEntries(entries), inFlight.NewReader(replayEntries(entries[:appliedCount]))
				key := keys.Draw(t, "key")
				value, found, err := reader.Get(key)
				require.NoError(t, err)
				expectedValue, expectedFound := expected[string(key)]
				require.Equal(t, expectedFound, found)
				if found {
					require.Equal(t, string(expectedValue), string(value))
				}
				require.Equal(t, len(entries)-removedCount, inFlight.ByteCount())
			},
		})
	})
}

func TestAccountWithManyScopesIsReadOnce(t *testing.T) {
	key := logentry.NameKey(logentry.KindAccount, "a")
	base, inFlight := &countingReader{Rows: registrytest.Rows{string(key): make([]byte, 2000)}}, overlay.Overlay{CacheBytes: 64 << 10}
	for range 2 {
		value, _, err := inFlight.NewReader(base).Get(key)
		require.NoError(t, err)
		require.Len(t, value, 2000)
	}
	require.Equal(t, 1, base.getCount)
}

func buildRequestKey(bucket uint32, order uint64) []byte {
	return logentry.BucketKey(logentry.KindRequest, bucket, binary.BigEndian.AppendUint64(nil, order))
}

// countingReader counts the calls of Get.
type countingReader struct {
	registrytest.Rows
	getCount int
}

func (r *countingReader) Get(key []byte) ([]byte, bool, error) {
	r.getCount++
	return r.Rows.Get(key)
}

// Each write reads its absent request row and is applied at once. Then it or a random earlier write is retried.
func TestRequestRowsAreFoundWhileTheFilterFills(t *testing.T) {
	const writeCount, inheritedCount = 20_000, 2000
	for name, scenario := range map[string]struct {
		selectOrder      func(index int) uint64
		maxFirstGetCount int
	}{
		"IDs in time order": {func(index int) uint64 { return uint64(index) }, writeCount / 20},
		"random IDs":        {func(int) uint64 { return rand.Uint64() }, writeCount / 20},
		"both kinds":        {func(index int) uint64 { return [...]uint64{rand.Uint64() >> 1, 1<<63 + uint64(index)}[index%2] }, writeCount / 20},
	} {
		t.Run(name, func(t *testing.T) {
			base := &countingReader{Rows: registrytest.Rows{}}
			var keys [][]byte
			for range inheritedCount {
				keys = append(keys, buildRequestKey(1, rand.Uint64()|1<<32))
				base.Rows[string(keys[len(keys)-1])] = nil
			}
			var inFlight overlay.Overlay
			reader, firstGetCount := inFlight.NewReader(base), 0
			for index := range writeCount {
				key := buildRequestKey(1, scenario.selectOrder(index))
				base.getCount = 0
				_, found, err := reader.Get(key)
				require.NoError(t, err)
				require.False(t, found)
				firstGetCount += base.getCount

				inFlight.Add(&logentry.Entry{Sequence: uint64(index + 1), Mutations: []*logentry.Mutation{{Key: key}}}, 1)
				base.Rows[string(key)], keys = nil, append(keys, key)
				inFlight.RemoveApplied(uint64(index + 1))
				retried := key
				if index%10 == 0 {
					retried = keys[rand.IntN(len(keys))]
				}
				_, found, err = reader.Get(retried)
				require.NoError(t, err)
				require.True(t, found, "key=%x", retried)
			}
			t.Logf("first_get_count=%d", firstGetCount)
			require.LessOrEqual(t, firstGetCount, scenario.maxFirstGetCount)
		})
	}
}

// A new leader has more request rows than one scan adds, and generated IDs follow all of them.
func TestFilterCoversLaterRequestIDsAtOnce(t *testing.T) {
	const inheritedCount = 5000
	base := &countingReader{Rows: registrytest.Rows{}}
	for order := range uint64(inheritedCount) {
		base.Rows[string(buildRequestKey(1, order))] = nil
	}
	var inFlight overlay.Overlay
	reader := inFlight.NewReader(base)
	for order := range uint64(2 * inheritedCount) {
		_, found, err := reader.Get(buildRequestKey(1, (order+inheritedCount)%(2*inheritedCount)))
		require.NoError(t, err)
		require.Equal(t, order >= inheritedCount, found)
		if order == inheritedCount-1 {
			require.Less(t, base.getCount, inheritedCount/100)
		}
	}
}

func TestOnlyTokensOfSmallEntriesAreCachedWhenWritten(t *testing.T) {
	for tokenCount, expectedGetCount := range map[int]int{2: 0, 100: 1} {
		base, inFlight := &countingReader{Rows: registrytest.Rows{}}, overlay.Overlay{CacheBytes: 64 << 10}
		reader, entry := inFlight.NewReader(base), &logentry.Entry{Sequence: 1}
		var key []byte
		for index := range tokenCount {
			key = logentry.NameKey(logentry.KindTokenMarker, fmt.Sprint(index))
			entry.Mutations, base.Rows[string(key)] = append(entry.Mutations, &logentry.Mutation{Key: key, Value: key}), key
		}
		inFlight.Add(entry, 1)
		inFlight.RemoveApplied(1)
		value, _, err := reader.Get(key)
		require.NoError(t, err)
		require.Equal(t, key, value)
		require.Equal(t, expectedGetCount, base.getCount)
	}
}

func buildMarkerKey(expiry token.Expiry, number uint64) []byte {
	var id token.ID
	binary.BigEndian.PutUint64(binary.BigEndian.AppendUint32(id[:0], uint32(expiry))[4:12], number*0x9e3779b97f4a7c15)
	return logentry.IDKey(logentry.KindTokenMarker, id)
}

// The tokens outnumber the filter's bytes, so it starts again. Those without an expiry follow every new one.
func TestMarkersOfNewTokensAreRarelyRead(t *testing.T) {
	const inheritedCount, tokenCount, tokensPerSecond = 1000, 40_000, 200
	base := &countingReader{Rows: registrytest.Rows{}}
	for number := range uint64(inheritedCount) {
		base.Rows[string(buildMarkerKey(0, number))], base.Rows[string(buildMarkerKey(token.NoExpiry, number))] = nil, nil
	}
	var inFlight overlay.Overlay
	reader := inFlight.NewReader(base)
	requireFound := func(number uint64, expected bool) []byte {
		key := buildMarkerKey(token.Expiry(1+number/tokensPerSecond), number)
		_, found, err := reader.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, found, "number=%d", number)
		return key
	}
	for number := range uint64(tokenCount) {
		key := requireFound(number, false)
		inFlight.Add(&logentry.Entry{Sequence: number + 1, Mutations: []*logentry.Mutation{{Key: key}}}, 1)
		base.Rows[string(key)] = nil
		inFlight.RemoveApplied(number + 1)
	}
	require.Less(t, base.getCount, tokenCount/20)
	for number := range uint64(tokenCount) {
		requireFound(number, true)
	}
}

func TestPopularRowOutlastsTheRing(t *testing.T) {
	popular := logentry.NameKey(logentry.KindAccount, "popular")
	base, inFlight := &countingReader{Rows: registrytest.Rows{string(popular): []byte("value")}}, overlay.Overlay{CacheBytes: 1 << 20}
	reader := inFlight.NewReader(base)
	for index := range uint64(2000) {
		value, _, err := reader.Get(popular)
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		other := &logentry.Mutation{Key: logentry.NameKey(logentry.KindAccount, "other"), Value: make([]byte, 4000)}
		inFlight.Add(&logentry.Entry{Sequence: index + 1, Mutations: []*logentry.Mutation{other}}, 1)
		inFlight.RemoveApplied(index + 1)
	}
	require.Equal(t, 1, base.getCount)
}

func buildTombstoneKey(number uint16) []byte {
	return logentry.IDKey(logentry.KindTokenRevocation, token.Digest{byte(number >> 8), byte(number)}.ID())
}

func TestRevocationsAreFoundAndFewOnesSaveReads(t *testing.T) {
	const rowCount, sparseRowCount = 6000, 100
	for _, buildKey := range []func(uint16) []byte{
		buildTombstoneKey,
		func(number uint16) []byte {
			return logentry.NameKey(logentry.KindAccountRevocation, fmt.Sprint(number))
		},
		func(number uint16) []byte {
			return logentry.NameKey(logentry.KindAccountTokensRevocation, fmt.Sprint(number))
		},
	} {
		base := &countingReader{Rows: registrytest.Rows{}}
		var inFlight overlay.Overlay
		reader, numbers := inFlight.NewReader(base), rand.Perm(rowCount)
		requireFound := func(index int, expected bool) {
			_, found, err := reader.Get(buildKey(uint16(numbers[index])))
			require.NoError(t, err)
			require.Equal(t, expected, found, "index=%d", index)
		}
		for index, number := range numbers {
			if requireFound(index, false); index == sparseRowCount {
				require.Less(t, base.getCount, sparseRowCount/10)
			}
			key := buildKey(uint16(number))
			inFlight.Add(&logentry.Entry{Sequence: uint64(index + 1), Mutations: []*logentry.Mutation{{Key: key}}}, 1)
			base.Rows[string(key)] = nil
			if inFlight.RemoveApplied(uint64(index + 1)); index > sparseRowCount {
				requireFound(index, true)
				requireFound(rand.IntN(index), true)
			}
		}
	}
}
