package index

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func applyEstimatedPut(t *testing.T, x *Index, key []byte, row interface{ MarshalVT() ([]byte, error) }) (estimatedBytes int64) {
	value, err := row.MarshalVT()
	require.NoError(t, err)
	var change Change
	require.NoError(t, change.DecodeRow(key, value))
	x.Apply(&change)
	return registry.EstimateIndexBytes(&logentry.Mutation{Key: key, Value: value})
}

func buildDistinctList(number, count, length int) (list []string) {
	for index := range count {
		item := fmt.Sprintf("%x.%x", number, index)
		list = append(list, item+strings.Repeat("x", max(length-len(item), 0)))
	}
	return list
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The estimate bounds the charge, and the charge the memory.
func TestRowEstimateIsAnUpperBound(t *testing.T) {
	const rowCount = 2000
	for _, shape := range []struct{ nameLength, itemCount, itemLength int }{
		{8, 0, 0}, {255, 0, 0}, {73, 1, 1}, {8, 64, 1}, {150, 5, 33}, {255, 64, 129}, {255, 64, 255},
	} {
		x := New(totalPartitionCount)
		initialHeap, estimatedBytes := measureLiveHeap(), int64(sizeOfBlocks[tokenBlock](1)+x.GetChargedBytes())
		for number := range rowCount {
			name := buildDistinctList(number, 1, shape.nameLength)[0]
			scopes := buildDistinctList(number, shape.itemCount, shape.itemLength)
			_, id := token.Generate(0, 1)
			estimatedBytes += applyEstimatedPut(t, x, logentry.TokenKey(logentry.KindToken, name, 1, id),
				&logentry.TokenRow{Scopes: scopes, Audiences: scopes[:len(scopes)/4], CreatedSequence: 2})
			estimatedBytes += applyEstimatedPut(t, x, logentry.NameKey(logentry.KindAccount, name), &logentry.AccountRow{Uid: 2, Scopes: scopes, CreatedSequence: 1})
		}
		require.LessOrEqual(t, int64(x.GetChargedBytes()), estimatedBytes, "shape=%v", shape)
		require.LessOrEqual(t, measureLiveHeap()-initialHeap, x.ComputeStatistics().Bytes, "shape=%v", shape)
		x.Free()
	}
}

func TestRevocationFreesOnlyTheListsThatItCovers(t *testing.T) {
	const name = "bulk/a"
	_, revokedID := token.Generate(0, 1)
	_, laterID := token.Generate(0, 1)
	for _, key := range [][]byte{
		logentry.IDKey(logentry.KindTokenRevocation, revokedID), logentry.NameKey(logentry.KindPrefixRevocation, "bulk/"),
		logentry.NameKey(logentry.KindAccountTokensRevocation, name), logentry.NameKey(logentry.KindAccountRevocation, name),
	} {
		x := New(1)
		applyEstimatedPut(t, x, logentry.TokenKey(logentry.KindToken, name, 1, revokedID), &logentry.TokenRow{Scopes: []string{"old"}, CreatedSequence: 2})
		applyEstimatedPut(t, x, key, &logentry.RevocationRow{Sequence: 3})
		applyEstimatedPut(t, x, logentry.NameKey(logentry.KindAccount, name), &logentry.AccountRow{Uid: 2, Scopes: []string{"new"}, CreatedSequence: 4})
		applyEstimatedPut(t, x, logentry.TokenKey(logentry.KindToken, name, 2, laterID), &logentry.TokenRow{Scopes: []string{"new"}, CreatedSequence: 5})
		x.FreeRevokedLists()

		var record Record
		x.Lookup(&revokedID, &record, new(Storage))
		require.True(t, record.Facts.IsRevoked(), "key=%x", key)
		require.Equal(t, []int{1, 1}, []int{x.profiles.chains.count, x.profiles.symbols.chains.count}, "key=%x", key)
		x.Lookup(&laterID, &record, new(Storage))
		require.Equal(t, [][]string{{"new"}, {"new"}}, [][]string{record.AccountScopes, record.TokenScopes}, "key=%x", key)
		x.Free()
	}
}

// A leader of 31139cc puts the row of an imported token before it deletes an unauthorized revocation of its ID.
func TestImportedTokenKeepsItsListsIfItsRevocationIsDeletedAfterItsRow(t *testing.T) {
	x := New(1)
	defer x.Free()
	_, id := token.Generate(0, 1)
	revocationKey := logentry.IDKey(logentry.KindTokenRevocation, id)
	applyEstimatedPut(t, x, revocationKey, &logentry.RevocationRow{Sequence: 3})
	applyEstimatedPut(t, x, logentry.NameKey(logentry.KindPrefixRevocation, "other/"), &logentry.RevocationRow{Sequence: 4})
	value, err := (&logentry.TokenRow{Scopes: []string{"read"}, Audiences: []string{"ledger"}, CreatedSequence: 1, Imported: true}).MarshalVT()
	require.NoError(t, err)
	var put, deletion Change
	require.NoError(t, put.DecodeMutation(&logentry.Mutation{Key: logentry.TokenKey(logentry.KindToken, "ledger", 1, id), Value: value}))
	x.Apply(&put)
	x.FreeRevokedLists()
	require.NoError(t, deletion.DecodeMutation(&logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: revocationKey}))
	x.Apply(&deletion)

	var record Record
	x.Lookup(&id, &record, new(Storage))
	require.False(t, record.Facts.IsRevoked())
	require.Equal(t, [][]string{{"read"}, {"ledger"}}, [][]string{record.TokenScopes, record.Audiences})
}

// A snapshot has the revocations before the tokens.
func TestSnapshotLoadsNoListsOfARevokedImportedToken(t *testing.T) {
	x := New(1)
	defer x.Free()
	_, id := token.Generate(0, 1)
	applyEstimatedPut(t, x, logentry.IDKey(logentry.KindTokenRevocation, id), &logentry.RevocationRow{Sequence: 3})
	applyEstimatedPut(t, x, logentry.TokenKey(logentry.KindToken, "ledger", 1, id), &logentry.TokenRow{Audiences: []string{"ledger"}, CreatedSequence: 1, Imported: true})

	var record Record
	x.Lookup(&id, &record, new(Storage))
	require.True(t, record.Facts.IsRevoked())
	require.Empty(t, record.Audiences)
}
