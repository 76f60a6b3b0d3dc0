package overlay_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/store/overlay"
)

type mapReader map[string]string

func (m mapReader) Get(key []byte) ([]byte, bool, error) {
	value, found := m[string(key)]
	return []byte(value), found, nil
}

func (mapReader) Scan([]byte, []byte, func(key, value []byte) bool) error {
	return errors.ErrUnsupported
}

func replayEntries(entries []*logentry.Entry) mapReader {
	rows := mapReader{}
	for _, entry := range entries {
		for _, mutation := range entry.GetMutations() {
			key, value := string(mutation.GetKey()), string(mutation.GetValue())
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
	// The first three keys are cached, unless their value is the long one.
	keys := rapid.SampledFrom([][]byte{
		logentry.SingletonKey(logentry.KindWatermark), logentry.NameKey(logentry.KindAccount, "a"),
		logentry.NameKey(logentry.KindAccountRevocation, "a"), logentry.NameKey(logentry.KindToken, "a"),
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
		inFlight := overlay.Overlay{CacheRowCount: rapid.IntRange(1, 8).Draw(t, "cache_row_count")}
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
					require.Equal(t, expectedValue, string(value))
				}
				require.Equal(t, len(entries)-removedCount, inFlight.ByteCount())
			},
		})
	})
}
