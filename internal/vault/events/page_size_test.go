package events

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// On a slow machine, maxPageDuration can end the page before it exceeds the limit.
func TestEventPageFitsTheDefaultMessageLimit(t *testing.T) {
	const tokenCount, scopeCount, defaultMessageLimit = 400, 64, 4 << 20
	row := new(logentry.TokenRow)
	for index := range scopeCount {
		row.Scopes = append(row.Scopes, fmt.Sprintf("%0255d", index))
	}
	value, err := row.MarshalVT()
	require.NoError(t, err)
	log := historytest.NewLog(0)
	for range tokenCount {
		_, id := token.Generate(0, token.NoExpiry)
		log.Add(&logentry.Entry{
			Principal:  "client:issuer",
			Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, Name: "service", MutationCount: 1}},
			Mutations:  []*logentry.Mutation{{Key: logentry.TokenKey(logentry.KindToken, "service", 1, id), Value: value}},
		})
	}
	shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))
	page, err := ListPage(t.Context(), shard, &vaultv1.ListEventsRequest{EndTime: math.MaxInt64 - 1})
	require.NoError(t, err)
	require.NotEmpty(t, page.GetEvents())
	knownbug.AllowFailure(t, func(t assert.TestingT) {
		assert.LessOrEqual(t, page.SizeVT(), defaultMessageLimit, "event_count=%d", len(page.GetEvents()))
	})
}
