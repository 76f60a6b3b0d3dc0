package adapter

import (
	"encoding/hex"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestTokenReviewRequiresNoScopeThatKubernetesHasAltered(t *testing.T) {
	const scope = "api://kubernetes/a+b&c/../"
	for rest, expected := range map[string]string{
		"scope=api:/kubernetes/login": "api://kubernetes/login", "scope=a%20https:/b": "a https://b", "scope=api%3A%2Fx": "api:/x",
		"scope=storage.read:/data": "", "scope=my-api:/x": "", "scope=api:/x/https:/y": "", "audience=urn:/kubernetes": "", "scope_hex=zz": "", "scope_hex=": "",
		"scope=kubernetes/login": "kubernetes/login", "scope=api%3A%2F%2Fx": "api://x", "scope_hex=" + hex.EncodeToString([]byte(scope)): scope,
	} {
		gateway := new(mockGateway)
		actual := gateway.serve(t, http.MethodPost, tokenReviewPath+"/"+rest, strings.NewReader(reviewBody))
		assert.Equal(t, expected == "", actual.Code == http.StatusBadRequest, rest)
		assert.Equal(t, expected, gateway.lastCheck.GetScope())
	}
}

func TestSubrequestTrimsOnlyTheWhiteSpaceOfHTTP(t *testing.T) {
	for authorization, expected := range map[string]string{"Bearer  secret\t": "secret", "Bearer secret\u00a0": "secret\u00a0", "Bearer \u2003secret": "\u2003secret"} {
		gateway := new(mockGateway)
		gateway.serve(t, http.MethodGet, subrequestPath, nil, "Authorization", authorization)
		assert.Equal(t, expected, gateway.lastCheck.GetToken())
	}
}

// kube-apiserver applies path.Clean to its webhook's path.
func TestTokenReviewDetectsEveryScopeThatKubernetesHasAltered(t *testing.T) {
	gateway := new(mockGateway)
	gateway.serve(t, http.MethodPost, path.Clean(tokenReviewPath+"/scope=a//b"), strings.NewReader(reviewBody))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, "a/b", gateway.lastCheck.GetScope()) })
}

func TestIntrospectionFormRequiresAHexadecimalScope(t *testing.T) {
	gateway := new(mockGateway)
	gateway.serve(t, http.MethodPost, "/oauth2/introspect", strings.NewReader("token=secret&scope_hex=61"))
	assert.Equal(t, "a", gateway.lastCheck.GetScope())
}
