package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/operator/eventfeed"
)

func TestEventOfARecordThatNeverExpiresHasNoExpireTime(t *testing.T) {
	for expiry, expected := range map[token.Expiry]time.Time{token.NoExpiry: {}, token.NoExpiry - 1: (token.NoExpiry - 1).Time()} {
		_, id := token.Generate(0, expiry)
		item := eventfeed.Item{Event: &vaultv1.Event{Change: vaultv1.Change_CHANGE_CREATED, TokenId: id.String()}}
		require.Equal(t, expected, time.Time(newEventLine(item, newPrincipalAccounts(nil, time.Minute)).ExpireTime))
	}
}
