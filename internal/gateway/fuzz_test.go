package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseBearerToken(f *testing.F) {
	for _, seed := range []string{"Bearer abc", "bearer  abc ", "Basic abc", "Bearer"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, authorization string) {
		if credential, isBearer := parseBearerToken(authorization); isBearer {
			require.NotEmpty(t, credential)
			require.True(t, strings.HasSuffix(strings.TrimSpace(authorization), credential))
		}
	})
}

func FuzzDecodePageToken(f *testing.F) {
	accounts, tokens := listing{identity: "cluster accounts"}, listing{identity: "cluster tokens"}
	f.Add(accounts.encodePageToken("payments/ledger"))
	f.Add("AQ")
	f.Fuzz(func(t *testing.T, text string) {
		if _, isValid := accounts.decodePageToken(text); isValid {
			_, isValid = tokens.decodePageToken(text)
			require.False(t, isValid, "a page token belongs to one query")
		}
		after, isValid := accounts.decodePageToken(accounts.encodePageToken(text))
		require.Equal(t, []any{text, text != ""}, []any{after, isValid})
	})
}
