package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// TestNameWithManyUIDs gives each UID of one name at most one token, and changes the rows at random. Other accounts
// make the buckets grow meanwhile.
func TestNameWithManyUIDs(t *testing.T) {
	const name, uidCount, stepCount = "recreated", 8 * maxChainedEntries, 3000
	index, random := New(token.MaxShardCount), rand.New(rand.NewPCG(1, 1))
	defer index.Free()
	var liveUID, accountRevokedThrough, tokensRevokedThrough uint64
	hasToken := map[uint64]bool{}
	buildTokenKey := func(uid uint64) []byte { return logentry.TokenKey(logentry.KindToken, name, uid, buildID(-int(uid))) }
	for step := range stepCount {
		uid, sequence := 1+random.Uint64N(uidCount), uint64(step+1)
		switch choice := random.IntN(20); {
		case choice < 8:
			applyPut(t, index, buildTokenKey(uid), &logentry.TokenRow{CreatedSequence: sequence})
			hasToken[uid] = true
		case choice < 12:
			applyDelete(t, index, buildTokenKey(uid))
			delete(hasToken, uid)
		case choice < 16:
			applyPut(t, index, logentry.NameKey(logentry.KindAccount, name), &logentry.AccountRow{Uid: uid})
			liveUID = uid
		case choice < 18:
			applyDelete(t, index, logentry.NameKey(logentry.KindAccount, name))
			liveUID = 0
		case choice == 18:
			applyPut(t, index, logentry.NameKey(logentry.KindAccountRevocation, name), &logentry.RevocationRow{Sequence: sequence})
			accountRevokedThrough = sequence
		default:
			applyPut(t, index, logentry.NameKey(logentry.KindAccountTokensRevocation, name), &logentry.RevocationRow{Sequence: sequence})
			tokensRevokedThrough = sequence
		}
		fillIndex(index, 15*step, 15*step+1)

		for uid := range hasToken {
			var actual Record
			index.Lookup(new(buildID(-int(uid))), &actual, new(Storage))
			require.Equal(t, uid, actual.AccountUID, "step=%d", step)
			require.Equal(t, validity.AccountFacts{Exists: uid == liveUID, RevokedThrough: accountRevokedThrough}, actual.Facts.Account, "step=%d", step)
			require.Equal(t, tokensRevokedThrough, actual.Facts.RevokedThrough, "step=%d", step)
		}
		var chainedCount int
		for range index.accounts.iterateName([]byte(name)) {
			chainedCount++
		}
		require.LessOrEqual(t, chainedCount, maxChainedEntries, "step=%d", step)
	}

	require.NotEmpty(t, index.accounts.overflow)
	for uid := range hasToken {
		applyDelete(t, index, buildTokenKey(uid))
	}
	require.Empty(t, index.accounts.overflow)
}

func addDeletedUIDs(t testing.TB, name string, count int) *Index {
	index := New(1)
	t.Cleanup(index.Free)
	for number := range count {
		applyPut(t, index, logentry.TokenKey(logentry.KindToken, name, uint64(number+1), buildID(number)), &logentry.TokenRow{CreatedSequence: 2})
	}
	return index
}

func TestRevocationOfANameWritesABoundedNumberOfEntries(t *testing.T) {
	index, writtenCount := addDeletedUIDs(t, "recreated", 100), 0
	applyPut(t, index, logentry.NameKey(logentry.KindAccountTokensRevocation, "recreated"), &logentry.RevocationRow{Sequence: 3})
	for _, entry := range index.accounts.entries.iterateValues {
		if entry.tokensRevokedThrough != 0 {
			writtenCount++
		}
	}
	require.LessOrEqual(t, writtenCount, maxChainedEntries)
}

func BenchmarkRevocationOfANameWithManyUIDs(b *testing.B) {
	index := addDeletedUIDs(b, "recreated", 100_000)
	for b.Loop() {
		applyPut(b, index, logentry.NameKey(logentry.KindAccountTokensRevocation, "recreated"), &logentry.RevocationRow{Sequence: 3})
	}
}
