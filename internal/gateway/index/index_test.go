package index

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

func buildID(number int) token.ID {
	var id token.ID
	binary.BigEndian.PutUint32(id[:], 4_000_000_000)
	binary.BigEndian.PutUint64(id[token.IDSize-8:], uint64(number))
	return id
}

func applyPut(t require.TestingT, index *Index, key []byte, row interface{ MarshalVT() ([]byte, error) }) *Change {
	value, err := row.MarshalVT()
	require.NoError(t, err)
	return applyMutation(t, index, &logentry.Mutation{Key: key, Value: value})
}

func applyDelete(t require.TestingT, index *Index, key []byte) *Change {
	return applyMutation(t, index, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: key})
}

func applyMutation(t require.TestingT, index *Index, mutation *logentry.Mutation) *Change {
	change := new(Change)
	require.NoError(t, change.DecodeMutation(mutation))
	index.Apply(change)
	return change
}

// model holds the same rows as the index, in maps.
type model struct {
	accounts          map[string]*logentry.AccountRow
	tokens            map[int]*logentry.TokenRow
	revokedTokens     map[int]bool
	revocationsByKind map[logentry.Kind]map[string]uint64
}

var modelNames = []string{"a", "a/b", "b", "a/" + strings.Repeat("long", 40)}

const modelTokenCount = 16

func getOwner(number int) (name string, uid uint64) {
	return modelNames[number%len(modelNames)], uint64(1 + number/len(modelNames)%2)
}

func (m *model) lookUp(number int) Record {
	expected := Record{Facts: validity.TokenFacts{Expiry: buildID(number).Expiry(), Revoked: m.revokedTokens[number]}}
	row := m.tokens[number]
	if row == nil {
		return expected
	}
	name, uid := getOwner(number)
	expected.AccountName, expected.AccountUID, expected.TokenScopes = []byte(name), uid, row.GetScopes()
	facts := &expected.Facts
	facts.Exists, facts.CreatedSequence = true, row.GetCreatedSequence()
	facts.RevokedThrough = m.revocationsByKind[logentry.KindAccountTokensRevocation][name]
	for prefix, sequence := range m.revocationsByKind[logentry.KindPrefixRevocation] {
		if strings.HasPrefix(name, prefix) {
			facts.RevokedThrough = max(facts.RevokedThrough, sequence)
		}
	}
	if account := m.accounts[name]; account.GetUid() == uid {
		facts.Account = validity.AccountFacts{Exists: true, Disabled: account.GetDisabled(), CreatedSequence: account.GetCreatedSequence()}
		expected.AccountScopes = account.GetScopes()
	}
	facts.Account.RevokedThrough = m.revocationsByKind[logentry.KindAccountRevocation][name]
	return expected
}

func (m *model) applyRandomChange(t *rapid.T, index *Index, sequence uint64) *Change {
	number := rapid.IntRange(0, modelTokenCount-1).Draw(t, "token")
	name, uid := getOwner(number)
	tokenKey := logentry.TokenKey(logentry.KindToken, name, uid, buildID(number))
	scopes := rapid.SampledFrom([][]string{nil, {"x"}, {"x", "y"}, {"xy"}}).Draw(t, "scopes")
	switch rapid.IntRange(0, 6).Draw(t, "operation") {
	case 0:
		m.tokens[number] = &logentry.TokenRow{Scopes: scopes, CreatedSequence: sequence}
		return applyPut(t, index, tokenKey, m.tokens[number])
	case 1:
		delete(m.tokens, number)
		return applyDelete(t, index, tokenKey)
	case 2:
		m.accounts[name] = &logentry.AccountRow{Uid: uid, Scopes: scopes, Disabled: rapid.Bool().Draw(t, "disabled"), CreatedSequence: sequence}
		return applyPut(t, index, logentry.NameKey(logentry.KindAccount, name), m.accounts[name])
	case 3:
		delete(m.accounts, name)
		return applyDelete(t, index, logentry.NameKey(logentry.KindAccount, name))
	case 4:
		m.revokedTokens[number] = true
		return applyPut(t, index, logentry.IDKey(logentry.KindTokenRevocation, buildID(number)), &logentry.RevocationRow{Sequence: sequence})
	case 5:
		delete(m.revokedTokens, number)
		return applyDelete(t, index, logentry.IDKey(logentry.KindTokenRevocation, buildID(number)))
	default:
		kind := rapid.SampledFrom([]logentry.Kind{
			logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindPrefixRevocation,
		}).Draw(t, "kind")
		if m.revocationsByKind[kind] == nil {
			m.revocationsByKind[kind] = map[string]uint64{}
		}
		m.revocationsByKind[kind][name] = sequence
		return applyPut(t, index, logentry.NameKey(kind, name), &logentry.RevocationRow{Sequence: sequence})
	}
}

// TestIndexMatchesModel also checks the property that freshness needs: a change that alters a look-up
// has a key that the earlier look-up reported.
func TestIndexMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := New(token.MaxShardCount)
		defer index.Free()
		rows := &model{map[string]*logentry.AccountRow{}, map[int]*logentry.TokenRow{}, map[int]bool{}, map[logentry.Kind]map[string]uint64{}}
		// The model may remove the revocation of an unexpired token, which a shard never does.
		wasRevoked := map[int]bool{}
		for step := range 60 {
			before := map[int]Record{}
			dependencies := map[int]any{}
			for number := range modelTokenCount {
				id := buildID(number)
				before[number], dependencies[number] = rows.lookUp(number), index.Lookup(&id, new(Record), new(Storage))
			}
			change := rows.applyRandomChange(t, index, 1<<40+uint64(step))
			index.FreeRevokedLists()
			for number := range modelTokenCount {
				var actual Record
				id, expected := buildID(number), rows.lookUp(number)
				index.Prefetch(slices.Repeat([]token.ID{id}, MaxPrefetchCount))
				index.Lookup(&id, &actual, new(Storage))
				if wasRevoked[number] = expected.Facts.Exists && (wasRevoked[number] || expected.Facts.IsRevoked()); wasRevoked[number] {
					actual.AccountScopes, actual.TokenScopes = expected.AccountScopes, expected.TokenScopes
				}
				require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "token=%d", number)
				if fmt.Sprint(expected) != fmt.Sprint(before[number]) {
					require.Contains(t, dependencies[number], index.KeyOf(change))
				}
			}
			statistics := index.ComputeStatistics()
			require.Equal(t, []int{len(rows.tokens), len(rows.accounts)}, []int{statistics.TokenCount, statistics.AccountCount})
		}
	})
}

// fillIndex adds the tokens [first, end), 15 for each account.
func fillIndex(index *Index, first, end int) {
	for number := first; number < end; number++ {
		key := logentry.Key{Kind: logentry.KindAccount, Name: fmt.Appendf(nil, "payments/production/service-%d", number/15)}
		if number%15 == 0 {
			index.Apply(&Change{key: key, uid: 1, scopes: []string{"read", "write"}, sequence: 1})
		}
		key.Kind, key.UID, key.TokenID = logentry.KindToken, 1, buildID(number)
		index.Apply(&Change{key: key, sequence: 2})
	}
}

func TestMemoryPerTokenWhileGrowingAndShrinking(t *testing.T) {
	require.EqualValues(t, 32, unsafe.Sizeof(tokenEntry{}))
	require.EqualValues(t, 128, unsafe.Sizeof(accountEntry{}))
	const stepSize, tokenCount = 15_000, 450_000
	index := New(256)
	defer index.Free()
	fillIndex(index, 0, 10*stepSize)
	for count := 10 * stepSize; count < tokenCount; count += stepSize {
		require.LessOrEqual(t, index.ComputeStatistics().Bytes, 54*count, "token_count=%d", count)
		fillIndex(index, count, count+stepSize)
	}

	fullSize := index.tokens.computeSize()
	for number := range tokenCount {
		if number%4 != 0 {
			index.Apply(&Change{key: logentry.Key{Kind: logentry.KindToken, TokenID: buildID(number)}, isDelete: true})
		}
	}
	require.Less(t, index.tokens.computeSize(), fullSize/2)
	var record Record
	for number := range tokenCount {
		id := buildID(number)
		if index.Lookup(&id, &record, new(Storage)); record.Facts.Exists != (number%4 == 0) {
			t.Fatalf("token=%d exists=%v", number, record.Facts.Exists)
		}
	}
}

func TestLookupDoesNotAllocate(t *testing.T) {
	index := New(12)
	defer index.Free()
	fillIndex(index, 0, 1000)
	applyPut(t, index, logentry.NameKey(logentry.KindPrefixRevocation, "payments/"), &logentry.RevocationRow{Sequence: 1})
	var record Record
	var storage Storage
	id := buildID(7)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		storage.Reset()
		index.Lookup(&id, &record, &storage)
	}))
	require.Equal(t, []string{"read", "write"}, record.AccountScopes)
}

func TestUnknownValidityRowIsAnError(t *testing.T) {
	require.ErrorContains(t, new(Change).DecodeRow([]byte{byte(logentry.FirstNonValidityKind) - 1}, nil), "unknown kind")
}

// BenchmarkLookup reads random tokens of one table with 30 million.
func BenchmarkLookup(b *testing.B) {
	const tokenCount = 30_000_000
	index := New(1)
	defer index.Free()
	fillIndex(index, 0, tokenCount)
	var record Record
	var storage Storage
	for b.Loop() {
		id := buildID(rand.IntN(tokenCount))
		storage.Reset()
		index.Lookup(&id, &record, &storage)
	}
	b.ReportMetric(float64(index.ComputeStatistics().Bytes)/tokenCount, "bytes/token")
}

// A pending watermark must delay the check of every token that it expires, whatever is applied meanwhile.
func TestCheckDependsOnAWatermarkThatReachesItsToken(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := New(token.MaxShardCount)
		defer index.Free()
		drawExpiry := func(minimum token.Expiry) token.Expiry {
			return minimum + token.Expiry(rapid.IntRange(0, 2*watermarkStep).Draw(t, "distance"))
		}
		applyWatermark := func(expiry token.Expiry) {
			applyPut(t, index, logentry.SingletonKey(logentry.KindWatermark), &logentry.WatermarkRow{Expiry: uint32(expiry)})
		}
		first := drawExpiry(1)
		applyWatermark(first)
		second := drawExpiry(first)
		pending := &Change{key: logentry.Key{Kind: logentry.KindWatermark}, watermark: drawExpiry(second)}
		key, expiry := index.KeyOf(pending), drawExpiry(second)
		applyWatermark(second)

		var id token.ID
		binary.BigEndian.PutUint32(id[:], uint32(expiry))
		if dependencies := index.Lookup(&id, new(Record), new(Storage)); expiry <= pending.watermark {
			require.Contains(t, dependencies, key)
		} else if expiry > second+watermarkStep {
			require.NotContains(t, dependencies, watermarkKey)
		}
	})
}
