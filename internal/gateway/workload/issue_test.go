package workload

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// laggingState has one shard, whose committed records reach the index only through Synchronize.
type laggingState struct {
	State
	indexed   atomic.Pointer[map[token.ID]index.Record]
	committed map[token.ID]index.Record
	ruleRows  map[token.ID][]byte
	// principals has that of each committed write.
	principals []*nodepb.Principal
}

func newLaggingService(t *testing.T) (*Service, *laggingState) {
	state := &laggingState{committed: make(map[token.ID]index.Record), ruleRows: make(map[token.ID][]byte)}
	state.updateIndex()
	return NewService(state, topology.NewCache(), t.TempDir(), slog.New(slog.DiscardHandler)), state
}

func (s *laggingState) Lookup(id token.ID) (*index.Record, int) {
	return new((*s.indexed.Load())[id]), 0
}
func (s *laggingState) RecordUse(token.ID)          {}
func (s *laggingState) ReadTime() time.Time         { return time.Now() }
func (s *laggingState) HasExpired(id token.ID) bool { return id.Expiry().Time().Before(time.Now()) }
func (s *laggingState) updateIndex()                { s.indexed.Store(new(maps.Clone(s.committed))) }

func (s *laggingState) Synchronize(context.Context, int) Proof {
	s.updateIndex()
	return func(int) error { return nil }
}

func (s *laggingState) FindRules(index.Identity) (rules []index.Rule) {
	for id, row := range s.ruleRows {
		rules = append(rules, index.Rule{ID: id, Facts: (*s.indexed.Load())[id].Facts, Account: "ledger", Row: row})
	}
	return rules
}

func (s *laggingState) Write(_ context.Context, principal *nodepb.Principal, _ *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	if id, _ := token.ParseID(principal.GetCredentialId()); s.committed[id].Facts.Revoked {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, "the parent is revoked")
	}
	s.principals = append(s.principals, principal)
	return new(tessalyv1.WriteResult), nil
}

func (s *laggingState) addToken(kind validity.Kind, expiry token.Expiry) (secret string, id token.ID) {
	secret, id = token.Generate(0, expiry)
	s.committed[id] = index.Record{AccountName: []byte("ledger"), AccountScopes: []string{"read"}, Facts: validity.TokenFacts{
		Expiry: expiry, Exists: true, Kind: kind, CreatedSequence: 2, Account: validity.AccountFacts{Exists: true, CreatedSequence: 1},
	}}
	return secret, id
}

func (s *laggingState) addSecret() (secret string, id token.ID) {
	return s.addToken(validity.KindClientSecret, token.ExpiryAt(time.Now().Add(time.Hour)))
}

func (s *laggingState) changeRecord(id token.ID, change func(*index.Record)) {
	record := s.committed[id]
	change(&record)
	s.committed[id] = record
}

func (s *laggingState) setRevoked(id token.ID, isRevoked bool) {
	s.changeRecord(id, func(record *index.Record) { record.Facts.Revoked = isRevoked })
}

func (s *laggingState) addRule(t *testing.T, rule *tessalyv1.FederationRule) token.ID {
	rule.Audience, rule.Subject, rule.MaxTtlSeconds = "tessaly", "ledger", 3600
	encoded, err := rule.MarshalVT()
	require.NoError(t, err)
	_, id := s.addToken(validity.KindFederationRule, token.NoExpiry)
	s.ruleRows[id], err = (&logentry.TokenRow{FederationRule: encoded}).MarshalVT()
	require.NoError(t, err)
	return id
}

// signGrant returns a request with a JWT, and the key set that verifies it.
func signGrant(t *testing.T, issuer string, expireTime time.Time) (form url.Values, keySet string) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: private}, nil)
	require.NoError(t, err)
	claims := jwt.Claims{Issuer: issuer, Subject: "ledger", Audience: []string{"tessaly"}, Expiry: jwt.NewNumericDate(expireTime)}
	signed, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(t, err)
	encoded, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	require.NoError(t, err)
	return url.Values{"grant_type": {grantJWTBearer}, "assertion": {signed}}, string(encoded)
}

func TestClientSecretIsAuthenticatedOnACurrentIndex(t *testing.T) {
	service, state := newLaggingService(t)
	secret, id := state.addSecret()
	client := identifySecret(secret, validity.KindClientSecret, errInvalidClient)
	_, err := service.authenticate(t.Context(), client, "")
	require.NoError(t, err)

	state.setRevoked(id, true)
	_, err = service.authenticate(t.Context(), client, "")
	require.Equal(t, errInvalidClient, err)
}

func TestDefaultScopesAreThoseOfACurrentIndex(t *testing.T) {
	for _, parentScopes := range [][]string{nil, {"read", "write"}} {
		service, state := newLaggingService(t)
		secret, id := state.addSecret()
		state.changeRecord(id, func(record *index.Record) { record.TokenScopes = parentScopes })
		state.updateIndex()
		state.changeRecord(id, func(record *index.Record) { record.AccountScopes = []string{"read", "write"} })
		issued, err := service.IssueToken(t.Context(), url.Values{"grant_type": {grantClientCredentials}, "client_id": {"ledger"}, "client_secret": {secret}}, nil)
		require.NoError(t, err)
		require.Equal(t, "read write", issued.Scope)
	}
}

func TestReplacementOfARuleRefusesNoJWT(t *testing.T) {
	for _, scope := range []string{"read", ""} {
		service, state := newLaggingService(t)
		expireTime := time.Now().Add(10 * time.Minute).Truncate(time.Second)
		form, keySet := signGrant(t, "issuer", expireTime)
		form.Set("scope", scope)
		oldID := state.addRule(t, &tessalyv1.FederationRule{Name: "first", Issuer: "issuer", Jwks: keySet})
		state.updateIndex()
		newID := state.addRule(t, &tessalyv1.FederationRule{Name: "second", Issuer: "issuer", Jwks: keySet})
		state.setRevoked(oldID, true)
		_, err := service.IssueToken(t.Context(), form, nil)
		require.NoError(t, err)
		require.Equal(t, newID.String(), state.principals[0].GetCredentialId())
		require.Equal(t, expireTime.UnixNano(), state.principals[0].GetCredentialExpireTime())
	}
}

func TestFailingIssuerDelaysNoRuleWithFixedKeys(t *testing.T) {
	var connectionCount atomic.Int32
	issuer := httptest.NewUnstartedServer(http.NotFoundHandler())
	issuer.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	issuer.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connectionCount.Add(1)
		return ctx
	}
	issuer.StartTLS()
	defer issuer.Close()
	service, state := newLaggingService(t)
	form, keySet := signGrant(t, issuer.URL, time.Now().Add(time.Hour))
	fetchedRule := &tessalyv1.FederationRule{Name: "fetched", Issuer: issuer.URL}
	<-service.keys.StartFetch(getKeySource(fetchedRule), state.addRule(t, fetchedRule))
	state.addRule(t, &tessalyv1.FederationRule{Name: "fixed", Issuer: issuer.URL, Jwks: keySet})
	state.updateIndex()
	countBefore := connectionCount.Load()
	_, err := service.IssueToken(t.Context(), form, nil)
	require.NoError(t, err)
	require.Equal(t, countBefore, connectionCount.Load(), "the request has waited for a fetch")
}

func TestHolderRevocationThatARecoveryLostIsNotAcknowledged(t *testing.T) {
	service, state := newLaggingService(t)
	secret, id := state.addToken(validity.KindAccessToken, token.ExpiryAt(time.Now().Add(time.Hour)))
	state.setRevoked(id, true)
	state.updateIndex()
	require.NoError(t, service.RevokeOwnToken(t.Context(), []string{secret}, "", errInvalidClient))
	require.Empty(t, state.principals)

	// The recovered token has no parent, so its holder may not revoke it.
	state.setRevoked(id, false)
	require.Equal(t, errInvalidClient, service.RevokeOwnToken(t.Context(), []string{secret}, "", errInvalidClient))
}

func TestRuleWithoutKeysMakesAnotherRulesRefusalUnavailable(t *testing.T) {
	issuer := httptest.NewUnstartedServer(http.NotFoundHandler())
	issuer.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	issuer.StartTLS()
	defer issuer.Close()
	service, state := newLaggingService(t)
	form, keySet := signGrant(t, issuer.URL, time.Now().Add(time.Hour))
	form.Set("scope", "read")
	narrowID := state.addRule(t, &tessalyv1.FederationRule{Name: "narrow", Issuer: issuer.URL, Jwks: keySet})
	state.changeRecord(narrowID, func(record *index.Record) { record.TokenScopes = []string{"other"} })
	state.updateIndex()
	_, err := service.IssueToken(t.Context(), form, nil)
	require.ErrorContains(t, err, "expected one that the parent credential has")

	state.addRule(t, &tessalyv1.FederationRule{Name: "wide", Issuer: issuer.URL})
	state.updateIndex()
	// The second request knows that the issuer is failing, and waits for no fetch.
	for range 2 {
		_, err = service.IssueToken(t.Context(), form, nil)
		require.Equal(t, errKeysUnavailable, err)
	}
}

func TestResponseHasScopesIfTheAccountIsDeletedMeanwhile(t *testing.T) {
	service, state := newLaggingService(t)
	secret, id := state.addSecret()
	state.updateIndex()
	state.changeRecord(id, func(record *index.Record) { record.AccountScopes, record.Facts.Account = nil, validity.AccountFacts{} })
	issued, err := service.IssueToken(t.Context(), url.Values{"grant_type": {grantClientCredentials}, "client_id": {"ledger"}, "client_secret": {secret}}, nil)
	require.NoError(t, err)
	require.Equal(t, "read", issued.Scope)
}
