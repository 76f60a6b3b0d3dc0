package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// requirementCase is a requirement, and why the token of createRequirementToken does not meet it.
type requirementCase struct{ scope, audience, expectedReason string }

var requirementCases = []requirementCase{
	{scope: "ledger:read"},
	{scope: "ledger:write ledger:read", audience: "ledger"},
	{audience: "ledger"},
	{scope: "nope", expectedReason: "insufficient_scope"},
	{scope: "ledger:read nope", audience: "ledger", expectedReason: "insufficient_scope"},
	{scope: "ledger:", expectedReason: "insufficient_scope"},
	// Only the account has the first, and only the token still names the second.
	{scope: "ledger:admin", expectedReason: "insufficient_scope"},
	{scope: "ledger:removed", expectedReason: "insufficient_scope"},
	{scope: "ledger:read", audience: "search", expectedReason: "wrong_audience"},
}

func (c *testCluster) createRequirementToken() string {
	c.commitWrite(client.CreateAccount{Name: ledgerAccount, Scopes: []string{"ledger:read", "ledger:write", "ledger:removed"}})
	issued := c.commitWrite(client.IssueToken{
		Account: ledgerAccount, Scopes: []string{"ledger:read", "ledger:write", "ledger:removed"}, Audiences: []string{"ledger", kubernetesAudience},
	})
	c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Scopes: &[]string{"ledger:read", "ledger:write", "ledger:admin"}})
	return issued.Token
}

func (r requirementCase) listValues() map[string]string {
	values := map[string]string{}
	for name, value := range map[string]string{"scope": r.scope, "audience": r.audience} {
		if value != "" {
			values[name] = value
		}
	}
	return values
}

func (r requirementCase) encodeQuery() string {
	query := url.Values{}
	for name, value := range r.listValues() {
		query.Set(name, value)
	}
	return query.Encode()
}

// sendEnvoyCheckUntilAnswered repeats a request while the gateway refuses it.
func (p protocolCaller) sendEnvoyCheckUntilAnswered(request *authv3.CheckRequest) (response *authv3.CheckResponse) {
	p.c.waitUntil(func() (err error) {
		response, err = authv3.NewAuthorizationClient(p.connection).Check(p.c.ctx, request)
		if codes.Code(response.GetStatus().GetCode()) == codes.Unavailable {
			return fmt.Errorf("refused: %v", response)
		}
		return err
	})
	return response
}

// requirementAdapters report whether an adapter accepts a valid token under a requirement.
var requirementAdapters = map[string]func(p protocolCaller, secret string, r requirementCase) bool{
	"auth": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.isSubrequestAllowed("/v1/auth?"+r.encodeQuery()+"&trust_send_time=true", secret, "Tessaly-Send-Time", formatSendTime(time.Now()))
	},
	"auth with repeated scopes": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.isSubrequestAllowed("/v1/auth?"+strings.ReplaceAll(r.encodeQuery(), "+", "&scope="), secret)
	},
	"auth on a subpath": func(p protocolCaller, secret string, r requirementCase) bool {
		var headers []string
		for name, value := range r.listValues() {
			headers = append(headers, "Tessaly-Required-"+name, value)
		}
		return p.isSubrequestAllowed("/v1/auth/orders?scope=of-the-end-user&page=2", secret, headers...)
	},
	"introspection form": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.hasAnswerText(`"active":true`, "/oauth2/introspect", encodeTokenForm(secret)+"&"+r.encodeQuery())
	},
	"introspection query": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.hasAnswerText(`"active":true`, "/oauth2/introspect?"+r.encodeQuery(), encodeTokenForm(secret))
	},
	"tokenreview query": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.hasAnswerText(`"authenticated":true`, "/v1/tokenreview?"+r.encodeQuery(), encodeTokenReview(secret, kubernetesAudience))
	},
	"tokenreview path": func(p protocolCaller, secret string, r requirementCase) bool {
		return p.hasAnswerText(`"authenticated":true`, "/v1/tokenreview/"+r.encodeQuery()+"?timeout=30s", encodeTokenReview(secret, kubernetesAudience))
	},
	"json": func(p protocolCaller, secret string, r requirementCase) bool {
		values := r.listValues()
		values["token"] = secret
		body, _ := json.Marshal(values)
		return p.hasAnswerText(`"CHECK_RESULT_VALID"`, "/v1/check", string(body))
	},
	"envoy": func(p protocolCaller, secret string, r requirementCase) bool {
		request := buildEnvoyRequest(secret)
		request.Attributes.ContextExtensions = r.listValues()
		response := p.sendEnvoyCheckUntilAnswered(request)
		if response.GetOkResponse() == nil {
			require.EqualValues(p.c.t, http.StatusForbidden, response.GetDeniedResponse().GetStatus().GetCode())
			require.Contains(p.c.t, response.GetDeniedResponse().String(), "insufficient_scope")
		}
		return response.GetStatus().GetCode() == 0
	},
}

func (p protocolCaller) isSubrequestAllowed(path, secret string, headers ...string) bool {
	result := p.sendUntilAnswered(http.MethodGet, path, "", append(headers, "Authorization", "Bearer "+secret)...)
	if result.statusCode != http.StatusOK {
		require.Equal(p.c.t, http.StatusForbidden, result.statusCode, result.body)
		require.Contains(p.c.t, result.header.Get("WWW-Authenticate"), `error="insufficient_scope"`)
		require.NotContains(p.c.t, result.header, "Tessaly-Account")
	}
	return result.statusCode == http.StatusOK
}

func (p protocolCaller) hasAnswerText(text, path, body string) bool {
	result := p.sendUntilAnswered(http.MethodPost, path, body, "Content-Type", formContentType)
	require.Equal(p.c.t, http.StatusOK, result.statusCode, result.body)
	return strings.Contains(result.body, text)
}

func TestEveryAdapterEnforcesRequirements(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		secret, files := c.createRequirementToken(), c.issueClientCertificate("proxy", "tessaly:check")
		for name, isAccepted := range requirementAdapters {
			t.Run(name, func(t *testing.T) {
				caller := c.withTest(t).openProtocolCaller("a1", files)
				for _, testCase := range requirementCases {
					require.Equal(t, testCase.expectedReason == "", isAccepted(caller, secret, testCase), "%+v", testCase)
				}
			})
		}
	})
}

func TestAdaptersRefuseAmbiguousRequests(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret, caller := c.createRequirementToken(), c.openProtocolCaller("a1", c.issueClientCertificate("proxy", "tessaly:check"))
	t.Run("malformed requirement", func(t *testing.T) {
		for _, query := range []string{"scopes=nope", "scope=", "scope", "scope=%20", "scope=%", "scope=ledger:read;scope=nope%22", "audience=", "audience=search&audience=ledger"} {
			for path, body := range map[string]string{"/v1/auth": "", "/oauth2/introspect": encodeTokenForm(secret), "/v1/tokenreview": encodeTokenReview(secret, "ledger")} {
				headers := []string{"Content-Type", formContentType}
				if body == "" {
					headers = []string{"Authorization", "Bearer " + secret}
				}
				require.Equal(t, http.StatusBadRequest, caller.send(http.MethodPost, path+"?"+query, body, headers...).statusCode, "%s?%s", path, query)
			}
		}
		request := buildEnvoyRequest(secret)
		request.Attributes.ContextExtensions = map[string]string{"scopes": "nope"}
		require.EqualValues(t, codes.InvalidArgument, caller.sendEnvoyCheckUntilAnswered(request).GetStatus().GetCode())
	})
	t.Run("alias of an identity header", func(t *testing.T) {
		for _, name := range []string{"tessaly_account", "tessaly.account", "tessaly-account_uid", "tessaly~scopes", "tessaly_audiences"} {
			for _, path := range []string{"/v1/auth", "/v1/auth/orders"} {
				result := caller.sendUntilAnswered(http.MethodGet, path, "", "Authorization", "Bearer "+secret, name, "root")
				require.Equal(t, http.StatusForbidden, result.statusCode, name)
			}
			request := buildEnvoyRequest(secret)
			request.Attributes.Request.Http.Headers[name] = "root"
			require.EqualValues(t, codes.PermissionDenied, caller.sendEnvoyCheckUntilAnswered(request).GetStatus().GetCode(), name)
		}
	})
	t.Run("review without a matching audience", func(t *testing.T) {
		unbound := c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token
		for _, body := range []string{encodeTokenReview(unbound), encodeTokenReview(unbound, kubernetesAudience), encodeTokenReview(secret)} {
			require.True(t, caller.hasAnswerText(`"authenticated":false`, "/v1/tokenreview", body))
		}
		require.True(t, caller.hasAnswerText(`"audiences":["ledger"]`, "/v1/tokenreview?audience=ledger", encodeTokenReview(secret)))
	})
}
