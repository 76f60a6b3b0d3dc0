package adapter

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONExchangeRefusesAnEmptyScopeList(t *testing.T) {
	response := new(mockGateway).serve(t, http.MethodPost, "/v1/tokens:exchange", strings.NewReader(`{"assertion": "jwt", "scopes": []}`))
	require.Equal(t, http.StatusBadRequest, response.Code)
	require.Contains(t, response.Body.String(), "scopes is zero or empty")
}
