package dataset

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/validity"
)

const sampleCount = 50_000

var generator = Generator{Seed: 7, Prefix: "twelve-byte/"}

func getMedian(values []int) int { return slices.Sorted(slices.Values(values))[len(values)/2] }

func TestLimitsEqualTheRegistryLimits(t *testing.T) {
	require.Equal(t, registry.MaxDocumentSize, MaxDocumentSize)
	require.Equal(t, registry.MaxScopeCount, MaxScopeCount)
	require.Equal(t, registry.MaxAudienceCount, MaxAudienceCount)
}

func TestNamesAreValidDistinctAndSpanTheLengths(t *testing.T) {
	names := map[string]bool{}
	var lengths []int
	for index := range sampleCount {
		account := index * 1999
		name := generator.AccountName(account)
		require.NoError(t, registry.ValidateName(name))
		require.True(t, strings.HasPrefix(name, generator.Prefix+generator.Tenant(account)+"/"), name)
		names[name], lengths = true, append(lengths, len(name))
	}
	require.Len(t, names, sampleCount)
	require.Equal(t, MinNameLength, slices.Min(lengths))
	require.Equal(t, MaxNameLength, slices.Max(lengths))
	require.NoError(t, registry.ValidateName(Generator{Prefix: strings.Repeat("p", 200)}.AccountName(1)))
}

func TestTenantsAndTokensPerAccountHaveLongTails(t *testing.T) {
	const accountCount = sampleCount / 15
	accountsByTenant, tokensByAccount := map[string]int{}, make([]int, accountCount)
	for index := range sampleCount {
		accountsByTenant[generator.Tenant(index)]++
		tokensByAccount[generator.AccountOfToken(index, accountCount)]++
	}
	require.Greater(t, len(accountsByTenant), 3000)
	for _, counts := range [][]int{slices.Collect(maps.Values(accountsByTenant)), tokensByAccount} {
		require.Positive(t, slices.Min(counts))
		require.Greater(t, slices.Max(counts), 100*getMedian(counts))
	}
}

func requireSortedSet(t *testing.T, values []string) {
	t.Helper()
	require.True(t, slices.IsSorted(values) && len(slices.Compact(slices.Clone(values))) == len(values), values)
}

func TestScopeNamesAreValid(t *testing.T) {
	requireSortedSet(t, getVocabulary().scopes)
	for _, scope := range getVocabulary().scopes {
		require.NoError(t, registry.ValidateScope(scope))
		require.False(t, validity.IsReservedScope(scope))
		require.True(t, 30 <= len(scope) && len(scope) <= 50, scope)
	}
}

func TestEveryAccountAndEveryTenthTokenHasItsOwnScopes(t *testing.T) {
	lists := map[string]bool{}
	var grantedCounts, audienceCounts []int
	ownListCount := 0
	for account := range sampleCount {
		token := Hash(uint64(account), 0)
		accountScopes, revisedScopes := generator.AccountScopes(account, 0), generator.AccountScopes(account, uint64(1+account%63))
		tokenScopes, audiences := generator.TokenScopes(account, token), generator.TokenAudiences(token)
		for _, values := range [][]string{accountScopes, revisedScopes, tokenScopes, audiences} {
			requireSortedSet(t, values)
		}
		require.NotEqual(t, accountScopes, revisedScopes)
		granted := validity.ComputeEffectiveScopes(revisedScopes, tokenScopes)
		require.Contains(t, granted, generator.GrantedScope(account, token))
		if tokenScopes != nil {
			ownListCount++
			require.Equal(t, tokenScopes, granted)
		}
		lists[strings.Join(accountScopes, " ")] = true
		grantedCounts, audienceCounts = append(grantedCounts, len(granted)), append(audienceCounts, len(audiences))
	}
	require.Len(t, lists, sampleCount)
	require.InEpsilon(t, sampleCount/10, ownListCount, 0.05)
	require.Equal(t, 5, getMedian(grantedCounts))
	require.Equal(t, MaxScopeCount, slices.Max(grantedCounts))
	require.Equal(t, MaxAudienceCount, slices.Max(audienceCounts))
}

func TestSeedsGiveDifferentData(t *testing.T) {
	other := Generator{Seed: generator.Seed + 1, Prefix: generator.Prefix}
	require.NotEqual(t, generator.AccountName(1), other.AccountName(1))
	require.NotEqual(t, generator.AccountScopes(1, 0), other.AccountScopes(1, 0))
	require.NotEqual(t, generator.Document(1), other.Document(1))
}

func BenchmarkExpectedAnswer(b *testing.B) {
	name, scopes := make([]byte, 0, MaxNameLength), make([]string, 0, MaxScopeCount)
	for token := 0; b.Loop(); token++ {
		account := generator.AccountOfToken(token, 2_000_000)
		name = generator.AppendAccountName(name[:0], account)
		scopes = generator.AppendAccountScopes(scopes[:0], account, 1)
	}
}
