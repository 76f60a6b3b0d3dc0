package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

func TestExchangeRefusesAnEmptyScopeOrAudience(t *testing.T) {
	service, state := newLaggingService(t)
	form, keySet := signGrant(t, "issuer", time.Now().Add(time.Hour))
	state.addRule(t, &tessalyv1.FederationRule{Name: "rule", Issuer: "issuer", Jwks: keySet})
	state.updateIndex()
	for _, request := range []*tessalyv1.ExchangeAssertionRequest{{Scopes: []string{""}}, {Scopes: []string{" "}}, {Audiences: []string{""}}} {
		request.Assertion = form.Get("assertion")
		_, err := service.ExchangeAssertion(t.Context(), request)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, apierror.ReasonOf(err), "scopes=%q audiences=%q", request.GetScopes(), request.GetAudiences())
	}
	_, err := service.ExchangeAssertion(t.Context(), &tessalyv1.ExchangeAssertionRequest{Assertion: form.Get("assertion"), Scopes: []string{"read"}})
	require.NoError(t, err)
}
