package adapter

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
)

func TestOAuthFormTreatsAnEmptyParameterAsOmitted(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/oauth2/introspect", strings.NewReader("scope=&token=secret&audience=&scope=read"))
	request.Header.Set("Content-Type", formContentType)
	buffers := acquireBuffers()
	defer buffers.release()
	_, secret, err := parseOAuthRequest(buffers, httptest.NewRecorder(), request, true)
	require.NoError(t, err)
	require.Equal(t, "secret", secret)
	require.Equal(t, registry.Requirement{Scope: "read"}, buffers.parameters.getRequirement())
}

func TestIntrospectionRefusesAMisspelledRequirement(t *testing.T) {
	for parameter, expected := range map[string]int{
		"scopes=read": http.StatusBadRequest, "scope%5B%5D=read": http.StatusBadRequest, "Scope=read": http.StatusBadRequest,
		"aud=billing": http.StatusBadRequest, "resource=billing": http.StatusBadRequest,
		"token_type_hint=access_token&client_id=proxy": http.StatusOK, "unknown=": http.StatusOK,
	} {
		response := new(mockGateway).serve(t, http.MethodPost, "/oauth2/introspect", strings.NewReader("token=secret&"+parameter))
		require.Equal(t, expected, response.Code, parameter)
	}
}

func TestOAuthErrorDescriptionHasOnlyPermittedCharacters(t *testing.T) {
	response := httptest.NewRecorder()
	writeOAuthError(response, httptest.NewRequest(http.MethodPost, "/", nil), newArgumentError("scope=%q\n", "\u00e9\\"), http.StatusBadRequest)
	var body map[string]string
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &body))
	require.Equal(t, "scope='???'?", body["error_description"])
}
