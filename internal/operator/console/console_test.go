package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyThePageWithTheKeyRunsAListedCommand(t *testing.T) {
	const address = "127.0.0.1:7000"
	var commands [][]string
	handler := NewHandler(Options{Address: address, Key: "key", RunCommand: func(_ context.Context, args []string) (int, []byte, []byte) {
		commands = append(commands, args)
		return 0, []byte("{}\n"), nil
	}})
	for _, request := range []struct {
		host, origin, key, action, body string
		expectedStatus                  int
	}{
		{address, "", "", "revoke", "{}", http.StatusUnauthorized},
		{address, "", "", "profiles", "{}", http.StatusUnauthorized},
		{address, "", "other", "revoke", "{}", http.StatusUnauthorized},
		{"rebound.example:7000", "", "key", "revoke", "{}", http.StatusForbidden},
		{address, "http://127.0.0.1:7001", "key", "revoke", "{}", http.StatusForbidden},
		{address, "null", "key", "revoke", "{}", http.StatusForbidden},
		{address, "", "key", "serve", "{}", http.StatusNotFound},
		{address, "", "key", "revoke", `{"config": ["other.toml"]}`, http.StatusBadRequest},
		{address, "", "key", "revoke", "[", http.StatusBadRequest},
		{address, "http://" + address, "key", "revoke", `{"argument": ["--prefix=a"], "since": ["1h ago --prefix=a"]}`, http.StatusOK},
	} {
		sent := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+request.host+"/api/"+request.action, strings.NewReader(request.body))
		sent.Header.Set("Authorization", "Bearer "+request.key)
		sent.Header.Set("Origin", request.origin)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, sent)
		require.Equal(t, request.expectedStatus, response.Code, "%+v", request)
	}
	require.Equal(t, [][]string{{"token", "revoke", "--yes", "--since=1h ago --prefix=a", "--", "--prefix=a"}}, commands)
}
