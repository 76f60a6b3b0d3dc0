package token_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
)

// The example was computed from the page's definitions, without this package.
func TestDocumentedExampleIsWhatBuildReturns(t *testing.T) {
	page, err := os.ReadFile("../../../docs/migration.md")
	require.NoError(t, err)
	var random [token.SecretSize]byte
	for index := range random {
		random[index] = byte(index)
	}
	slot := token.SlotOf("payments/prod/ledger")
	secret, id := token.Build(slot, 1900000000, random)
	require.Contains(t, string(page), fmt.Sprintf("| slot | `%d` |\n| token | `%s` |\n| token ID | `%s` |\n", slot, secret, id))
}
