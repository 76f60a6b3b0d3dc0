package workload

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func TestEd25519SignatureIsAcceptedUnderEitherName(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, otherPrivate, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	for _, test := range []struct {
		keyAlgorithm, headerAlgorithm string
		signer                        ed25519.PrivateKey
		expected                      bool
	}{
		{"", "Ed25519", private, true}, {"Ed25519", "Ed25519", private, true}, {"EdDSA", "Ed25519", private, true}, {"Ed25519", "EdDSA", private, true},
		{"", "Ed25519", otherPrivate, false}, {"ES256", "Ed25519", private, false}, {"", "ES256", private, false}, {"", "Ed448", private, false},
	} {
		service, state := newLaggingService(t)
		keySet, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public, Algorithm: test.keyAlgorithm}}})
		require.NoError(t, err)
		state.addRule(t, &tessalyv1.FederationRule{Name: "rule", Issuer: "issuer", Jwks: string(keySet)})
		state.updateIndex()
		signed := encode(fmt.Appendf(nil, `{"alg": %q}`, test.headerAlgorithm)) + "." +
			encode(fmt.Appendf(nil, `{"iss": "issuer", "sub": "ledger", "aud": "tessaly", "exp": %d}`, time.Now().Add(time.Hour).Unix()))
		form := url.Values{"grant_type": {grantJWTBearer}, "assertion": {signed + "." + encode(ed25519.Sign(test.signer, []byte(signed)))}}
		_, err = service.IssueToken(t.Context(), form, nil)
		require.Equal(t, test.expected, err == nil, "key_algorithm=%q header_algorithm=%q err=%v", test.keyAlgorithm, test.headerAlgorithm, err)
	}
}
