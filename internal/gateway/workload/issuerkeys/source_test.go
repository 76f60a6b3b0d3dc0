package issuerkeys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyKeySetWithdrawsTheKeysAndAnotherDocumentDoesNot(t *testing.T) {
	for document, isKeySet := range map[string]bool{
		`{"keys": []}`: true, `{"keys": null}`: true, `{"keys": 1}`: false, `{"error": "unavailable"}`: false, `null`: false, ``: false,
	} {
		keys, _, err := parseKeySet([]byte(document))
		require.Empty(t, keys, document)
		require.Equal(t, isKeySet, err == nil, "document=%s error=%v", document, err)
	}
}
