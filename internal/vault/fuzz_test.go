package vault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
)

// FuzzParseHistoryKey requires that a token's secret is neither accepted as a key nor quoted.
func FuzzParseHistoryKey(f *testing.F) {
	secret, id := token.Generate(1, 2)
	for _, seed := range []string{"payments/ledger", id.String(), secret, token.IDPrefix} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, key string) {
		slot, id, err := parseHistoryKey(key)
		if _, secretErr := token.Parse(key); secretErr == nil {
			require.Error(t, err)
			require.NotContains(t, err.Error(), key)
		} else if err == nil && id == nil {
			require.Equal(t, token.SlotOf(key), slot)
		}
	})
}
