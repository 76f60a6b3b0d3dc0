package tests

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/gateway/workload"
)

const workloadSubject = "system:serviceaccount:default:ledger"

// openWorkloadCaller returns a caller without a credential.
func (c *testCluster) openWorkloadCaller(gateway string) protocolCaller {
	tlsConfig := c.loadTLSConfig(c.getOperatorFiles())
	tlsConfig.Certificates, tlsConfig.GetClientCertificate = nil, nil
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	c.t.Cleanup(transport.CloseIdleConnections)
	return protocolCaller{c: c, baseURL: "https://" + c.getNode(gateway).HTTPAddress, httpClient: &http.Client{Transport: transport}}
}

func encodeClientGrant(account, secret string) string {
	return url.Values{"grant_type": {"client_credentials"}, "client_id": {account}, "client_secret": {secret}}.Encode()
}

func encodeAssertionGrant(assertion string) string {
	return "grant_type=urn:ietf:params:oauth:grant-type:jwt-bearer&assertion=" + assertion
}

func encodeExchangeGrant(subject, subjectType string) string {
	return "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=" + subject +
		"&subject_token_type=urn:ietf:params:oauth:token-type:" + subjectType
}

func (p protocolCaller) postOAuthForm(path, form string) httpResult {
	return p.sendUntilAnswered(http.MethodPost, path, form, "Content-Type", formContentType)
}

func (p protocolCaller) obtainToken(form string) (issued workload.TokenResponse) {
	result := p.postOAuthForm("/oauth2/token", form)
	require.Equal(p.c.t, http.StatusOK, result.statusCode, result.body)
	require.NoError(p.c.t, json.Unmarshal([]byte(result.body), &issued))
	p.c.requireValid(issued.AccessToken)
	return issued
}

func (p protocolCaller) requireTokenError(expectedCode, form string) {
	require.Contains(p.c.t, p.postOAuthForm("/oauth2/token", form).body, `"error":"`+expectedCode+`"`)
}

func TestClientCredentialsAndExchange(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	plain, caller := c.createAccountWithToken(ledgerAccount, "read", "write", "tessaly:check"), c.openWorkloadCaller("b1")
	secret := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true, TTL: 30 * time.Minute})
	grant := encodeClientGrant(ledgerAccount, secret.Token)
	child := caller.obtainToken(grant + "&audience=ledger")
	require.Equal(t, "read write", child.Scope)
	require.LessOrEqual(t, child.ExpiresIn, int64(1800))
	c.requireInvalid(secret.Token, client.InvalidClientSecret)
	caller.requireTokenError("invalid_client", encodeClientGrant("other", secret.Token))
	caller.requireTokenError("invalid_client", encodeClientGrant(ledgerAccount, plain.Token))
	caller.requireTokenError("invalid_client", encodeClientGrant(ledgerAccount, secret.TokenID))
	caller.requireTokenError("invalid_scope", grant+"&scope=tessaly:check")
	caller.requireTokenError("invalid_scope", grant+"&scope=read+admin")
	caller.requireTokenError("unsupported_grant_type", "grant_type=password")
	caller.requireTokenError("invalid_request", encodeExchangeGrant(secret.Token, "access_token"))

	exchange := encodeExchangeGrant(child.AccessToken, "access_token")
	caller.requireTokenError("invalid_target", exchange+"&audience=other")
	exchanged := caller.obtainToken(exchange + "&scope=read")
	caller.requireTokenError("invalid_request", encodeExchangeGrant(exchanged.AccessToken, "access_token"))
	narrow := caller.obtainToken(grant + "&scope=read")
	caller.requireTokenError("invalid_scope", encodeExchangeGrant(narrow.AccessToken, "access_token")+"&scope=write")
	rotated := c.commitWrite(client.RotateToken{TokenID: narrow.TokenID, TTL: 20 * time.Minute})

	for _, credential := range []string{"", "&client_secret=" + secret.Token} {
		issued := caller.obtainToken(grant)
		derived := caller.obtainToken(encodeExchangeGrant(issued.AccessToken, "access_token"))
		require.Equal(t, http.StatusOK, caller.postOAuthForm("/oauth2/revoke", encodeTokenForm(issued.AccessToken)+credential).statusCode)
		c.requireInvalid(issued.AccessToken, client.InvalidRevoked)
		c.requireInvalid(derived.AccessToken, client.InvalidRevoked)
	}
	require.Equal(t, http.StatusUnauthorized, caller.postOAuthForm("/oauth2/revoke", encodeTokenForm(plain.Token)).statusCode)

	replacement := c.commitWrite(client.RotateToken{TokenID: secret.TokenID})
	for _, descendant := range []string{child.AccessToken, exchanged.AccessToken, rotated.Token} {
		c.requireInvalid(descendant, client.InvalidRevoked)
	}
	caller.requireTokenError("invalid_client", grant)
	c.requireInvalid(replacement.Token, client.InvalidClientSecret)
	caller.obtainToken(encodeClientGrant(ledgerAccount, replacement.Token))
	c.requireValid(plain.Token)
}

// loopbackIssuer is an OpenID Connect issuer with one key.
type loopbackIssuer struct {
	*httptest.Server
	t   *testing.T
	key atomic.Pointer[jose.JSONWebKey]
}

func startLoopbackIssuer(t *testing.T) *loopbackIssuer {
	issuer := &loopbackIssuer{t: t}
	issuer.replaceKey("first")
	issuer.Server = httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		address, keys := "https://"+request.Host, []jose.JSONWebKey{issuer.key.Load().Public()}
		_ = json.NewEncoder(response).Encode(map[string]any{"issuer": address, "jwks_uri": address + "/keys", "keys": keys})
	}))
	t.Cleanup(issuer.Close)
	return issuer
}

func (i *loopbackIssuer) replaceKey(keyID string) {
	_, private, err := ed25519.GenerateKey(nil)
	require.NoError(i.t, err)
	i.key.Store(&jose.JSONWebKey{Key: private, KeyID: keyID})
}

func (i *loopbackIssuer) encodeKeySet() string {
	encoded, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{i.key.Load().Public()}})
	require.NoError(i.t, err)
	return string(encoded)
}

func (i *loopbackIssuer) signAssertion(overrides map[string]any) string {
	return i.signWithKey(jose.SigningKey{Algorithm: jose.EdDSA, Key: i.key.Load()}, overrides)
}

func (i *loopbackIssuer) signWithKey(key jose.SigningKey, overrides map[string]any) string {
	claims := map[string]any{
		"iss": i.URL, "aud": "tessaly", "sub": workloadSubject, "exp": time.Now().Add(time.Hour).Unix(), "pod": map[string]any{"stage": "prod"},
	}
	maps.Copy(claims, overrides)
	signer, err := jose.NewSigner(key, nil)
	require.NoError(i.t, err)
	signed, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(i.t, err)
	return signed
}

func (c *testCluster) createFederationRule(name string, issuer *loopbackIssuer) {
	caFile := writeTemporaryFile(c.t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw})))
	c.newRunner().runText(0, "federation", "create", name, "--issuer", issuer.URL, "--audience", "tessaly", "--subject", workloadSubject,
		"--account", ledgerAccount, "--claim", "/pod/stage=prod", "--scope", "read", "--max-ttl", "15m", "--ca-file", caFile)
}

func TestIssuerWithdrawsItsOnlyKey(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issuer, caller := startLoopbackIssuer(t), c.openWorkloadCaller("c1")
	c.createAccountWithToken(ledgerAccount, "read")
	c.createFederationRule("ledger", issuer)
	grant := encodeAssertionGrant(issuer.signAssertion(nil))
	caller.obtainToken(grant)

	// A JWT with an unknown key starts a fetch, which finds no signature key.
	issuer.replaceKey("encryption")
	unknown, encryptionKey := encodeAssertionGrant(issuer.signAssertion(nil)), *issuer.key.Load()
	encryptionKey.Use = "enc"
	issuer.key.Store(&encryptionKey)
	caller.requireTokenError("invalid_grant", unknown)
	caller.requireTokenError("invalid_grant", grant)
}

func TestFederation(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issuer, caller := startLoopbackIssuer(t), c.openWorkloadCaller("c1")
	c.createAccountWithToken(ledgerAccount, "read", "write")
	c.createFederationRule("ledger", issuer)
	c.createFederationRule("ledger", issuer)
	var listing struct{ Rules []struct{ Subject string } }
	c.newRunner().decodeJSON(&listing, 0, "federation", "list")
	require.Equal(t, "[{"+workloadSubject+"}]", fmt.Sprint(listing.Rules))

	assertion := issuer.signAssertion(nil)
	first := caller.obtainToken(encodeAssertionGrant(assertion))
	require.Equal(t, []any{"read", int64(900)}, []any{first.Scope, first.ExpiresIn})
	for _, overrides := range []map[string]any{
		{"iss": issuer.URL + "/other"}, {"aud": "other"}, {"sub": "other"}, {"sub": "other", "SUB": workloadSubject}, {"pod": nil},
		{"exp": time.Now().Unix() - 5}, {"exp": nil}, {"nbf": time.Now().Add(30 * time.Minute).Unix()},
	} {
		caller.requireTokenError("invalid_grant", encodeAssertionGrant(issuer.signAssertion(overrides)))
	}
	for _, key := range []jose.SigningKey{
		{Algorithm: jose.HS256, Key: []byte(issuer.key.Load().Public().Key.(ed25519.PublicKey))},
		{Algorithm: jose.EdDSA, Key: startLoopbackIssuer(t).key.Load()},
	} {
		caller.requireTokenError("invalid_grant", encodeAssertionGrant(issuer.signWithKey(key, nil)))
	}

	c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	c.requireInvalid(first.AccessToken, client.InvalidRevoked)
	issuer.replaceKey("second")
	second := caller.obtainToken(encodeExchangeGrant(issuer.signAssertion(nil), "jwt"))
	caller.requireTokenError("invalid_grant", encodeAssertionGrant(assertion))
	issuer.Close()
	caller.obtainToken("grant_type=client_credentials&client_assertion_type=urn:ietf:params:oauth:client-assertion-type:jwt-bearer" +
		"&client_assertion=" + issuer.signAssertion(nil))

	c.newRunner().runText(0, "federation", "revoke", "ledger")
	c.requireInvalid(second.AccessToken, client.InvalidRevoked)
	caller.requireTokenError("invalid_grant", encodeAssertionGrant(issuer.signAssertion(nil)))
	c.newRunner().runText(1, "federation", "revoke", "other")
}
