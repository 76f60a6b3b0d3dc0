package adapter

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchTakesDurationsAndRefusesAnEmptyAccount(t *testing.T) {
	// The mock implements no search, so a query that is accepted gets 501.
	for query, expected := range map[string]int{
		"expires_within=7200s&unusedFor=60s": http.StatusNotImplemented, "unused_for=7200": http.StatusBadRequest, "account=": http.StatusBadRequest,
	} {
		response := new(mockGateway).serve(t, http.MethodGet, "/v1/tokens:search?"+query, http.NoBody)
		require.Equal(t, expected, response.Code, "%s: %s", query, response.Body)
	}
}
