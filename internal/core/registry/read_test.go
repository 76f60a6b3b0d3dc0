package registry_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func queryAccounts(start, end string, limit uint32) *nodepb.ReadRequest {
	return &nodepb.ReadRequest{Query: &nodepb.ReadRequest_ListAccounts{ListAccounts: &nodepb.ListAccountsQuery{Start: []byte(start), End: []byte(end), Limit: limit}}}
}

func queryTokens(account, afterID string, limit uint32) *nodepb.ReadRequest {
	return &nodepb.ReadRequest{Query: &nodepb.ReadRequest_ListTokens{ListTokens: &nodepb.ListTokensQuery{Account: account, AfterTokenId: afterID, Limit: limit}}}
}

func TestListAccountsIsLimitedToTheRangeAndTheCallersPrefixes(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"a", "a/1", "a/2", "b/1", "c/1", "c/2"} {
		f.write(createAccount(name), setAccountDocument(name, "document"))
	}
	limited := newClient("tessaly:read:c/", "tessaly:read:a/1", "tessaly:read:a/", "tessaly:write:b/")
	for _, test := range []struct {
		principal *nodepb.Principal
		query     *nodepb.ReadRequest
		expected  []string
	}{
		{admin, queryAccounts("", "", 10), []string{"a", "a/1", "a/2", "b/1", "c/1", "c/2"}},
		{admin, queryAccounts("a\x00", "b/1", 10), []string{"a/1", "a/2"}},
		{limited, queryAccounts("", "", 10), []string{"a/1", "a/2", "c/1", "c/2"}},
		{limited, queryAccounts("a/2", "", 2), []string{"a/2", "c/1"}},
		{limited, queryAccounts("", "", 2), []string{"a/1", "a/2"}},
		{limited, queryAccounts("b", "c", 10), nil},
	} {
		var names []string
		for _, account := range f.read(test.principal, test.query).GetAccounts() {
			names = append(names, account.GetName())
			require.Empty(t, account.GetDocument())
		}
		require.Equal(t, test.expected, names)
	}
	for _, query := range []*nodepb.ReadRequest{queryAccount("b/1"), queryAccount("b/absent"), queryTokens("b/1", "", 10)} {
		require.Equal(t, permissionDenied, f.read(limited, query).GetError().GetReason())
	}
	require.Equal(t, permissionDenied, f.read(newClient("tessaly:write"), queryAccounts("", "", 10)).GetError().GetReason())
}

func TestListTokensPagesThroughTheCurrentUID(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), issueToken("a", ""), deleteAccount("a"), createAccount("a"), createAccount("a/b"), issueToken("a/b", ""))
	var expected, listed []string
	for count := range 5 {
		expected = append(expected, f.issue("a", time.Duration(count+1)*time.Hour))
	}
	for afterID := ""; ; afterID = listed[len(listed)-1] {
		page := f.read(admin, queryTokens("a", afterID, 2)).GetTokens()
		for _, record := range page {
			require.Equal(t, stateActive, record.GetState())
			listed = append(listed, record.GetTokenId())
		}
		if len(page) < 2 {
			break
		}
	}
	require.True(t, slices.Equal(expected, listed), "expected %v, actual %v", expected, listed)
	require.Equal(t, invalidArgument, f.read(admin, queryTokens("a", "page", 2)).GetError().GetReason())
}

func TestStaleReadCarriesNoState(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	account, record := queryAccount("a"), queryToken(f.issue("a", time.Hour))
	account.Stale, record.Stale = true, true
	require.Zero(t, f.read(admin, account).GetAccounts()[0].GetState())
	require.Zero(t, f.read(admin, record).GetTokens()[0].GetState())
}
