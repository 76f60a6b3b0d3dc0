package events

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const defaultMessageLimit = 4 << 20

// archiveLargeIssuances returns a shard with 400 tokens of the longest scope list, and their IDs.
func archiveLargeIssuances(t *testing.T, tokensPerEntry int) (shard *history.Shard, ids []string) {
	const tokenCount, scopeCount = 400, 64
	row := new(logentry.TokenRow)
	for index := range scopeCount {
		row.Scopes = append(row.Scopes, fmt.Sprintf("%0255d", index))
	}
	value, err := row.MarshalVT()
	require.NoError(t, err)
	log := historytest.NewLog(0)
	for range tokenCount / tokensPerEntry {
		entry := &logentry.Entry{Principal: "client:issuer"}
		for range tokensPerEntry {
			_, id := token.Generate(0, token.NoExpiry)
			entry.Operations = append(entry.Operations, &logentry.OperationRecord{Type: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, Name: "service", MutationCount: 1})
			entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: logentry.TokenKey(logentry.KindToken, "service", 1, id), Value: value})
			ids = append(ids, id.String())
		}
		log.Add(entry)
	}
	shard = historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))
	return shard, ids
}

// listTokenIDs reads every page, and requires each to fit the default message limit.
func listTokenIDs(t *testing.T, shard *history.Shard, request *vaultv1.ListEventsRequest) (ids []string) {
	for request.EndTime = shard.GetHead().GetCommitTime(); request.GetStartTime() <= request.GetEndTime(); {
		page, err := ListPage(t.Context(), shard, request)
		require.NoError(t, err)
		require.LessOrEqual(t, page.SizeVT(), defaultMessageLimit, "event_count=%d", len(page.GetEvents()))
		for _, event := range page.GetEvents() {
			ids = append(ids, event.GetTokenId())
		}
		if request.StartTime = page.GetThroughTime() + 1; request.StartIndex != nil {
			request.StartIndex = new(page.GetNextIndex())
		}
	}
	return ids
}

func TestEventPageFitsTheDefaultMessageLimit(t *testing.T) {
	shard, expected := archiveLargeIssuances(t, 1)
	require.Equal(t, expected, listTokenIDs(t, shard, new(vaultv1.ListEventsRequest)))
}

func TestEventPageEndsWithinALargeEntry(t *testing.T) {
	shard, expected := archiveLargeIssuances(t, 200)
	for _, filter := range []*vaultv1.EventFilter{nil, {Principals: []string{"client:other", "client:issuer"}}} {
		require.Equal(t, expected, listTokenIDs(t, shard, &vaultv1.ListEventsRequest{Filter: filter, StartIndex: new(uint32(0))}))
	}
}
