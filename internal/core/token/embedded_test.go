package token_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
)

func TestEmbeddedSecretsLieBetweenSeparators(t *testing.T) {
	for text, expected := range map[string][]string{
		"": nil, "sk_live-4.a~b+c/é": nil, "a=b=": {"a", "a=b", "b", "b="}, "\u200ba\xff": {"\u200ba", "a", "a\xff"}, "tsr_a b": {"b"},
	} {
		actual, isComplete := token.ListEmbeddedSecrets(text)
		require.True(t, isComplete)
		require.ElementsMatch(t, expected, actual, "text=%q", text)
	}
	for separatorCount, expected := range map[int]bool{43: true, 44: false, 32 << 10: false} {
		_, isComplete := token.ListEmbeddedSecrets(strings.Repeat("a ", separatorCount))
		require.Equal(t, expected, isComplete, "separator_count=%d", separatorCount)
	}
}
