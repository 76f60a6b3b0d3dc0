package tests

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/pki"
)

const (
	formContentType    = "application/x-www-form-urlencoded"
	kubernetesAudience = "https://kubernetes.default.svc"
)

// protocolCaller calls one gateway with one credential, as third-party software does.
type protocolCaller struct {
	c          *testCluster
	baseURL    string
	httpClient *http.Client
	connection *grpc.ClientConn
	// authorization is the caller's own Authorization header, if any.
	authorization string
}

type httpResult struct {
	statusCode int
	header     http.Header
	body       string
}

// issueClientCertificate writes a certificate with scopes, and returns its files with the CA's.
func (c *testCluster) issueClientCertificate(name string, scopes ...string) pki.Files {
	output := filepath.Join(c.t.TempDir(), name)
	args := []string{"cluster", "issue-certificate", "client", name, "--dir", filepath.Dir(c.Manifest().CAFile), "--output", output}
	for _, scope := range scopes {
		args = append(args, "--scope", scope)
	}
	c.newRunner().runText(exitSuccess, args...)
	return pki.Files{CertificateFile: output + ".crt", KeyFile: output + ".key", LiveCAFile: c.Manifest().CAFile}
}

func (c *testCluster) getOperatorFiles() pki.Files {
	manifest := c.Manifest()
	return pki.Files{CertificateFile: manifest.OperatorCertificateFile, KeyFile: manifest.OperatorKeyFile, LiveCAFile: manifest.CAFile}
}

func (c *testCluster) loadTLSConfig(files pki.Files) *tls.Config {
	loaded, err := pki.Load(files)
	require.NoError(c.t, err)
	return loaded.ClientConfig(pki.RoleNode, "")
}

func (c *testCluster) openProtocolCaller(gateway string, files pki.Files) protocolCaller {
	node, tlsConfig := c.getNode(gateway), c.loadTLSConfig(files)
	connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	require.NoError(c.t, err)
	httpClient := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: tlsConfig},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	c.t.Cleanup(func() {
		httpClient.CloseIdleConnections()
		_ = connection.Close()
	})
	return protocolCaller{c: c, baseURL: "https://" + node.HTTPAddress, httpClient: httpClient, connection: connection}
}

// createAccountWithProtocolToken is createAccountWithToken for a token that all of checkProtocols accept.
func (c *testCluster) createAccountWithProtocolToken(account string, scopes ...string) client.WriteResult {
	c.t.Helper()
	c.commitWrite(client.CreateAccount{Name: account, Scopes: scopes})
	return c.issueProtocolToken(account, 0)
}

func (c *testCluster) issueProtocolToken(account string, ttl time.Duration) client.WriteResult {
	c.t.Helper()
	return c.commitWrite(client.IssueToken{Account: account, TTL: ttl, Audiences: []string{kubernetesAudience}})
}

// openTokenCaller returns a caller without a certificate. authorization may be empty.
func (c *testCluster) openTokenCaller(gateway, authorization string) protocolCaller {
	caller := c.openProtocolCaller(gateway, pki.Files{LiveCAFile: c.Manifest().CAFile})
	caller.authorization = authorization
	return caller
}

// trySend makes one request. headers alternates names and values.
func (p protocolCaller) trySend(method, path, body string, headers ...string) (httpResult, error) {
	request, err := http.NewRequestWithContext(p.c.ctx, method, p.baseURL+path, strings.NewReader(body))
	require.NoError(p.c.t, err)
	if p.authorization != "" {
		request.Header.Set("Authorization", p.authorization)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	response, err := p.httpClient.Do(request)
	if err != nil {
		return httpResult{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return httpResult{statusCode: response.StatusCode, header: response.Header, body: string(content)}, err
}

func (p protocolCaller) send(method, path, body string, headers ...string) httpResult {
	p.c.t.Helper()
	result, err := p.trySend(method, path, body, headers...)
	require.NoError(p.c.t, err)
	return result
}

// sendUntilAnswered repeats a request while the gateway refuses it.
func (p protocolCaller) sendUntilAnswered(method, path, body string, headers ...string) (result httpResult) {
	p.c.t.Helper()
	p.c.waitUntil(func() error {
		if result = p.send(method, path, body, headers...); result.statusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s: %s", method, path, result.body)
		}
		return nil
	})
	return result
}

func encodeTokenForm(secret string) string { return url.Values{"token": {secret}}.Encode() }

func encodeTokenReview(secret string, audiences ...string) string {
	spec, _ := json.Marshal(map[string]any{"token": secret, "audiences": audiences})
	return fmt.Sprintf(`{"apiVersion":"authentication.k8s.io/v1","kind":"TokenReview","spec":%s}`, spec)
}

func buildEnvoyRequest(secret string) *authv3.CheckRequest {
	return &authv3.CheckRequest{Attributes: &authv3.AttributeContext{Request: &authv3.AttributeContext_Request{
		Time: timestamppb.Now(),
		Http: &authv3.AttributeContext_HttpRequest{Headers: map[string]string{"authorization": "Bearer " + secret}},
	}}}
}

func formatSendTime(instant time.Time) string {
	return fmt.Sprintf("%d.%03d", instant.Unix(), instant.Nanosecond()/int(time.Millisecond))
}

// verdict is a protocol's response in common terms.
type verdict struct {
	outcome         string
	account, scopes string
}

var (
	verdictInvalid     = verdict{outcome: "invalid"}
	verdictUnavailable = verdict{outcome: "unavailable"}
	// verdictDenied means that the caller's own credential was not accepted.
	verdictDenied = verdict{outcome: "denied"}
)

func newValidVerdict(account, scopes string) verdict {
	return verdict{outcome: "valid", account: account, scopes: scopes}
}

// checkProtocol asks about a token, and fails the test unless the response has the protocol's exact form.
type checkProtocol struct {
	name              string
	acceptsAdminToken bool
	check             func(p protocolCaller, secret string) verdict
}

var checkProtocols = []checkProtocol{
	{"introspection", true, protocolCaller.checkByIntrospection},
	{"tokenreview", true, protocolCaller.checkByTokenReview},
	{"json", true, protocolCaller.checkByJSON},
	{"envoy_grpc", false, protocolCaller.checkByEnvoy},
	{"nginx", false, func(p protocolCaller, secret string) verdict {
		return p.checkBySubrequest(http.MethodGet, "/v1/auth?trust_send_time=true", secret)
	}},
	{"traefik", false, func(p protocolCaller, secret string) verdict {
		return p.checkBySubrequest(http.MethodGet, "/v1/auth", secret)
	}},
	{"envoy_http", false, func(p protocolCaller, secret string) verdict {
		return p.checkBySubrequest(http.MethodDelete, "/v1/auth//orders/../../../livez?page=2", secret)
	}},
}

// classifyRefusal returns the verdict of a response that is not an answer.
func (p protocolCaller) classifyRefusal(result httpResult, deniedStatusCodes ...int) verdict {
	if result.statusCode == http.StatusServiceUnavailable {
		require.Equal(p.c.t, "1", result.header.Get("Retry-After"))
		return verdictUnavailable
	}
	require.Contains(p.c.t, deniedStatusCodes, result.statusCode, result.body)
	return verdictDenied
}

func (p protocolCaller) decodeAnswer(result httpResult, document any) {
	require.Equal(p.c.t, "application/json", result.header.Get("Content-Type"))
	require.Equal(p.c.t, "no-store", result.header.Get("Cache-Control"))
	require.NoError(p.c.t, json.Unmarshal([]byte(result.body), document))
}

func (p protocolCaller) checkByIntrospection(secret string) verdict {
	result := p.send(http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret), "Content-Type", formContentType)
	if result.statusCode != http.StatusOK {
		return p.classifyRefusal(result, http.StatusUnauthorized)
	}
	var answer struct {
		Active     bool
		Sub, Scope string
		Exp        int64
	}
	if p.decodeAnswer(result, &answer); !answer.Active {
		require.JSONEq(p.c.t, `{"active": false}`, result.body)
		return verdictInvalid
	}
	require.Greater(p.c.t, answer.Exp, time.Now().Unix())
	return newValidVerdict(answer.Sub, answer.Scope)
}

func (p protocolCaller) checkByTokenReview(secret string) verdict {
	result := p.send(http.MethodPost, "/v1/tokenreview", encodeTokenReview(secret, kubernetesAudience))
	if result.statusCode != http.StatusOK {
		return p.classifyRefusal(result, http.StatusUnauthorized, http.StatusForbidden)
	}
	var answer struct {
		Status struct {
			Authenticated bool
			User          struct {
				Username string
				Groups   []string
			}
		}
	}
	if p.decodeAnswer(result, &answer); !answer.Status.Authenticated {
		require.JSONEq(p.c.t, `{"apiVersion": "authentication.k8s.io/v1", "kind": "TokenReview", "status": {"authenticated": false}}`, result.body)
		return verdictInvalid
	}
	names := append([]string{answer.Status.User.Username}, answer.Status.User.Groups...)
	for index, name := range names {
		var hasPrefix bool
		names[index], hasPrefix = strings.CutPrefix(name, "tessaly:")
		require.True(p.c.t, hasPrefix, "name=%q", name)
	}
	return newValidVerdict(names[0], strings.Join(names[1:], " "))
}

func (p protocolCaller) checkByJSON(secret string) verdict {
	result := p.send(http.MethodPost, "/v1/check", fmt.Sprintf(`{"token": %q}`, secret))
	if result.statusCode != http.StatusOK {
		return p.classifyRefusal(result, http.StatusUnauthorized, http.StatusForbidden)
	}
	var answer commandOutput
	if p.decodeAnswer(result, &answer); answer.Result != "CHECK_RESULT_VALID" {
		require.Equal(p.c.t, "CHECK_RESULT_INVALID", answer.Result)
		return verdictInvalid
	}
	return newValidVerdict(answer.Account, strings.Join(answer.Scopes, " "))
}

func (p protocolCaller) checkBySubrequest(method, path, secret string) verdict {
	result := p.send(method, path, "", "Authorization", "Bearer "+secret, "Tessaly-Send-Time", formatSendTime(time.Now()))
	require.Equal(p.c.t, "no-store", result.header.Get("Cache-Control"))
	switch result.statusCode {
	case http.StatusOK:
		require.Contains(p.c.t, result.header, "Tessaly-Audiences")
		return newValidVerdict(result.header.Get("Tessaly-Account"), result.header.Get("Tessaly-Scopes"))
	case http.StatusUnauthorized:
		require.Equal(p.c.t, `Bearer realm="tessaly", error="invalid_token"`, result.header.Get("WWW-Authenticate"))
		return verdictInvalid
	default:
		return p.classifyRefusal(result, http.StatusForbidden)
	}
}

func (p protocolCaller) checkByEnvoy(secret string) verdict {
	response, err := authv3.NewAuthorizationClient(p.connection).Check(p.c.ctx, buildEnvoyRequest(secret))
	require.NoError(p.c.t, err)
	require.NotNil(p.c.t, response.GetStatus())
	if code := codes.Code(response.GetStatus().GetCode()); code != codes.OK {
		statuses := map[codes.Code]int{codes.Unauthenticated: 401, codes.PermissionDenied: 403, codes.Unavailable: 503}
		require.Contains(p.c.t, statuses, code)
		require.EqualValues(p.c.t, statuses[code], response.GetDeniedResponse().GetStatus().GetCode())
		return map[codes.Code]verdict{codes.Unauthenticated: verdictInvalid, codes.PermissionDenied: verdictDenied, codes.Unavailable: verdictUnavailable}[code]
	}
	headers := map[string]string{}
	for _, option := range response.GetOkResponse().GetHeaders() {
		headers[option.GetHeader().GetKey()] = option.GetHeader().GetValue()
	}
	require.Equal(p.c.t, kubernetesAudience, headers["tessaly-audiences"])
	return newValidVerdict(headers["tessaly-account"], headers["tessaly-scopes"])
}

// requireVerdict compares the first answer with expected. Refusals are retried; answers never are.
func (p protocolCaller) requireVerdict(protocol checkProtocol, secret string, expected verdict, description string) {
	p.c.t.Helper()
	var actual verdict
	p.c.waitUntil(func() error {
		if actual = protocol.check(p, secret); actual == verdictUnavailable && expected != verdictUnavailable {
			return fmt.Errorf("protocol=%s is unavailable", protocol.name)
		}
		return nil
	})
	require.Equal(p.c.t, expected, actual, "protocol=%s, case=%s", protocol.name, description)
}
