package events

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestPagesListEachChildOfTheAccountsOnce(t *testing.T) {
	_, parentID := token.Generate(0, token.NoExpiry)
	child := &logentry.TokenRow{AncestorIds: [][]byte{parentID[:]}}
	for index := range 64 {
		child.Scopes = append(child.Scopes, fmt.Sprintf("%0255d", index))
	}
	log := historytest.NewLog(0)
	issue := func(name string, row *logentry.TokenRow) string {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		_, id := token.Generate(0, token.NoExpiry)
		log.Add(&logentry.Entry{
			Principal:  "client:issuer",
			Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, Name: name, MutationCount: 1}},
			Mutations:  []*logentry.Mutation{{Key: logentry.TokenKey(logentry.KindToken, name, 1, id), Value: value}},
		})
		return id.String()
	}
	issue("a", child)
	startTime := log.GetHead().GetCommitTime() + 1
	var expected, actual []string
	for range 100 {
		expected = append(expected, issue("a", child), issue("b", child))
		issue("a", &logentry.TokenRow{Revision: 1})
		issue("a/other", child)
	}
	shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))

	request := &vaultv1.ListDerivedIssuancesRequest{StartTime: startTime, EndTime: log.GetHead().GetCommitTime(), ParentAccounts: []string{"b", "absent", "a"}}
	for len(request.GetParentAccounts()) > 0 {
		page, err := ListDerivedIssuances(t.Context(), shard, request)
		require.NoError(t, err)
		require.True(t, page.GetIsComplete())
		require.Less(t, page.SizeVT(), 2*maxPageBytes)
		for _, issuance := range page.GetIssuances() {
			actual = append(actual, issuance.GetEvent().GetTokenId())
		}
		request.ParentAccounts, request.AfterPosition = request.GetParentAccounts()[page.GetCompletedCount():], page.GetAfterPosition()
	}
	require.ElementsMatch(t, expected, actual)

	request.EndTime++
	page, err := ListDerivedIssuances(t.Context(), shard, request)
	require.NoError(t, err)
	require.False(t, page.GetIsComplete())
}
