package issuerkeys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyKeySetWithdrawsTheKeysAndAnotherDocumentDoesNot(t *testing.T) {
	for document, isKeySet := range map[string]bool{
		`{"keys": []}`: true, `{"keys": null}`: true, `{"keys": 1}`: false, `{"error": "unavailable"}`: false, `null`: false, ``: false,
	} {
		parsed, err := parseKeySet([]byte(document))
		require.Empty(t, parsed.keys, document)
		require.Equal(t, isKeySet, err == nil, "document=%s error=%v", document, err)
	}
}

const ed25519Members = `"kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"`

func TestOnlyPublicSignatureKeysAreUsableAndOthersAreReported(t *testing.T) {
	for _, test := range []struct {
		members         string
		expectedCount   int
		expectedProblem string
	}{
		{members: `"use": "sig", "key_ops": ["verify"]`, expectedCount: 1},
		{members: `"use": "jwt-svid"`, expectedCount: 1},
		{members: `"x5c": ["invalid"], "x5t#S256": "padded=", "d": ""`, expectedCount: 1},
		{members: `"x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo="`, expectedCount: 1},
		{members: `"use": "enc"`, expectedProblem: `use="enc"`},
		{members: `"use": "x509-svid"`, expectedProblem: `use="x509-svid"`},
		{members: `"key_ops": ["encrypt"]`, expectedProblem: "key_ops"},
		{members: `"key_ops": "encrypt"`, expectedProblem: "key_ops"},
		{members: `"kty": "RSA", "n": "AQAB", "e": "AQAB"`, expectedProblem: "keys[0]"},
		{members: `"kid": "a"}, {"kid": "b", "kty": "oct", "k": "AQAB"`, expectedCount: 1, expectedProblem: `kid="b": the key is symmetric`},
		{members: `"kid": "a"}, {"kid": "b", "d": "AQAB", ` + ed25519Members, expectedProblem: `kid="b": the key is private`},
	} {
		parsed, err := parseKeySet([]byte(`{"keys": [{` + ed25519Members + ", " + test.members + "}]}"))
		require.NoError(t, err, test.members)
		require.Len(t, parsed.keys, test.expectedCount, test.members)
		if test.expectedProblem == "" {
			require.NoError(t, parsed.unusable, test.members)
		} else {
			require.ErrorContains(t, parsed.unusable, test.expectedProblem, test.members)
		}
	}
}
