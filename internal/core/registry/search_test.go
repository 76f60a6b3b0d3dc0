package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

// searchAllPages returns the IDs that a query finds, and the number of rows that it scans.
func (f *fixture) searchAllPages(principal *nodepb.Principal, query *nodepb.SearchTokensQuery) (ids []string, rowCount int) {
	for hasMore := true; hasMore; hasMore = len(query.GetAfterKey()) > 0 {
		response := f.read(principal, &nodepb.ReadRequest{Query: &nodepb.ReadRequest_SearchTokens{SearchTokens: query}})
		require.Nil(f.t, response.GetError())
		for _, record := range response.GetTokens() {
			ids = append(ids, record.GetTokenId())
		}
		query.AfterKey, rowCount = response.GetResumeKey(), rowCount+int(response.GetScannedRowCount())
	}
	return ids, rowCount
}

func TestSearchForAScopeReadsOnlyTheAccountsThatHaveIt(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("huge", "read"), createAccount("small", "read", "root"))
	for range 500 {
		f.issue("huge", time.Hour)
	}
	expected := []string{f.issue("small", time.Hour)}
	actual, rowCount := f.searchAllPages(operator, &nodepb.SearchTokensQuery{Scopes: []string{"root"}, Limit: 100, MaxScannedRows: 100})
	require.Equal(t, expected, actual)
	require.Less(t, rowCount, 10)
}

func TestSearchFindsEachTokenOnceWithAnyLimits(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	scopeLists := [][]string{nil, {"read"}, {"root"}, {"read", "root"}}
	var expected, expectedOfPrefixes []string
	for index := range 700 {
		name, scopes := fmt.Sprint("team/", index), scopeLists[random.IntN(len(scopeLists))]
		f.write(createAccount(name, "read", "root"))
		for range random.IntN(3) {
			tokenScopes := scopeLists[random.IntN(len(scopeLists))]
			id := f.issue(name, time.Hour, tokenScopes...)
			if slices.Contains(scopes, "root") && (tokenScopes == nil || slices.Contains(tokenScopes, "root")) {
				if expected = append(expected, id); name[5] == '1' || name[5] == '5' {
					expectedOfPrefixes = append(expectedOfPrefixes, id)
				}
			}
		}
		f.write(setScopes(name, scopes...))
	}
	for _, limits := range [][2]uint32{{1, 1}, {3, 260}, {1000, 257}, {1000, 600}, {7, 10_000}} {
		buildQuery := func() *nodepb.SearchTokensQuery {
			return &nodepb.SearchTokensQuery{Scopes: []string{"root"}, Limit: limits[0], MaxScannedRows: limits[1]}
		}
		actual, _ := f.searchAllPages(operator, buildQuery())
		require.ElementsMatch(t, expected, actual, "limits=%v", limits)
		actual, _ = f.searchAllPages(newClient("tessaly:read:team/1", "tessaly:read:team/5"), buildQuery())
		require.ElementsMatch(t, expectedOfPrefixes, actual, "limits=%v", limits)
	}
}
