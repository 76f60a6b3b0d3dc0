//go:build integration

package tests

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	osuser "os/user"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// listCredentialReplacements maps the paths in the shipped files to a new certificate that may check.
func (c *testCluster) listCredentialReplacements() []string {
	files := c.issueClientCertificate("proxy", "tessaly:check")
	return []string{
		"/etc/tessaly-proxy/client.crt", files.CertificateFile,
		"/etc/tessaly-proxy/client.key", files.KeyFile,
		"/etc/tessaly-proxy/ca.crt", files.LiveCAFile,
	}
}

// requestTargetHeader returns the target that the application received.
const requestTargetHeader = "Request-Target"

// startApplication returns the address of a server that responds with the request's headers.
func startApplication(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(requestTargetHeader, request.RequestURI)
		_ = json.NewEncoder(response).Encode(request.Header)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// waitForProxy returns an end user of the proxy, once it rejects a request without a token.
func (c *testCluster) waitForProxy(address string) protocolCaller {
	user := protocolCaller{c: c, baseURL: "http://" + address, httpClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	c.waitUntil(func() error {
		result, err := user.trySend(http.MethodGet, "/", "")
		if err == nil && result.statusCode != http.StatusUnauthorized {
			return fmt.Errorf("status=%d without a token, expected 401", result.statusCode)
		}
		return err
	})
	return user
}

// startNginx runs the shipped file with the named gateways as its three servers.
func (c *testCluster) startNginx(first, second, third string) protocolCaller {
	return c.startNginxAt(c.getNode(first).HTTPAddress, c.getNode(second).HTTPAddress, c.getNode(third).HTTPAddress)
}

func (c *testCluster) startNginxAt(first, second, third string) protocolCaller {
	directory := c.t.TempDir()
	// systemd would turn "$$" into "$", and two backslashes into one.
	_, script, _ := strings.Cut(readDeployFile(c.t, "nginx/tessaly-boot-id.service.conf", "/run/", directory+"/", "$$", "$", `\\`, `\`), "ExecStartPre=")
	runProgram(c.t, directory, "sh", "-c", script)
	return c.runNginx("nginx/tessaly.conf", append(c.listCredentialReplacements(),
		"/run/", directory+"/", "10.0.1.1:7401", first, "10.0.2.1:7401", second, "10.0.3.1:7401", third)...)
}

// runNginx runs a shipped file with the given replacements.
func (c *testCluster) runNginx(name string, replacements ...string) protocolCaller {
	directory, address := c.t.TempDir(), loopbacktest.ReserveAddress(c.t)
	shipped := writeFile(c.t, directory, "tessaly.conf", readDeployFile(c.t, name, append(replacements, "127.0.0.1:8000", address, "127.0.0.1:8080", startApplication(c.t))...))
	// As root, nginx looks up its workers' group even without workers, and Debian lacks the default one.
	group, err := osuser.LookupGroupId(strconv.Itoa(os.Getgid()))
	require.NoError(c.t, err)
	main := writeFile(c.t, directory, "nginx.conf", fmt.Sprintf(`user nobody %s; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi;
		scgi_temp_path scgi; include %s; }`, group.Name, shipped))
	c.startServer("nginx", "-e", "stderr", "-p", directory, "-c", main)
	return c.waitForProxy(address)
}

func (c *testCluster) startTraefik(gatewayAddress string) protocolCaller {
	return c.runTraefik("traefik/tessaly.yaml", append(c.listCredentialReplacements(), "10.0.1.1:7401", gatewayAddress)...)
}

// runTraefik runs a shipped file with the given replacements.
func (c *testCluster) runTraefik(name string, replacements ...string) protocolCaller {
	directory, address := c.t.TempDir(), loopbacktest.ReserveAddress(c.t)
	dynamic := writeFile(c.t, directory, "tessaly.yaml", readDeployFile(c.t, name, append(replacements, "127.0.0.1:8080", startApplication(c.t))...))
	static := writeFile(c.t, directory, "traefik.yaml", readDeployFile(c.t, "traefik/traefik.yaml", "127.0.0.1:8000", address, "/etc/traefik/tessaly.yaml", dynamic))
	c.startServer("traefik", "--configFile="+static)
	return c.waitForProxy(address)
}

// isolateAfterRevoking cuts off a1 and revokes a token through the majority. a1 then has no usable lease on
// that token's shard.
func (c *testCluster) isolateAfterRevoking(issued client.WriteResult) {
	require.NoError(c.t, c.Isolate("a1"))
	_, err := c.openGatewayClient("b1").Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
	require.NoError(c.t, err)
}

// requireFailClosed takes a proxy that uses only a1 through a token's life, an isolation and a crash.
func (c *testCluster) requireFailClosed(user protocolCaller) {
	t := c.t
	kept := c.createAccountWithToken(ledgerAccount, "ledger:read", "ledger:write")
	revoked, revokedLater := c.commitWrite(client.IssueToken{Account: ledgerAccount}), c.commitWrite(client.IssueToken{Account: ledgerAccount})

	result := user.sendUntilAnswered(http.MethodPost, "/orders?page=2", "body", "Authorization", "Bearer "+revoked.Token,
		"Tessaly-Account", "other", "Tessaly-Scopes", "other", "Tessaly-Audiences", "other", "Tessaly-Token-Id", "other")
	require.Equal(t, http.StatusOK, result.statusCode)
	var received http.Header
	require.NoError(t, json.Unmarshal([]byte(result.body), &received))
	require.Equal(t, []string{ledgerAccount}, received["Tessaly-Account"])
	require.Equal(t, []string{fmt.Sprintf("%016x", revoked.AccountUID)}, received["Tessaly-Account-Uid"])
	require.Equal(t, []string{revoked.TokenID}, received["Tessaly-Token-Id"])
	require.Equal(t, []string{"ledger:read ledger:write"}, received["Tessaly-Scopes"])
	require.Empty(t, strings.Join(received["Tessaly-Audiences"], ""))
	require.NotContains(t, received, "Authorization")

	c.requireRoutesAndHeaders(user, kept.Token)

	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	result = user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+revoked.Token)
	require.Equal(t, http.StatusUnauthorized, result.statusCode)
	require.Contains(t, result.header.Get("WWW-Authenticate"), "invalid_token")

	c.isolateAfterRevoking(revokedLater)
	for _, secret := range []string{revokedLater.Token, kept.Token} {
		require.Equal(t, http.StatusServiceUnavailable, user.send(http.MethodGet, "/", "", "Authorization", "Bearer "+secret).statusCode)
	}
	require.NoError(t, c.Heal())
	require.Equal(t, http.StatusOK, user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+kept.Token).statusCode)

	require.NoError(t, c.KillNodes("a1"))
	require.GreaterOrEqual(t, user.send(http.MethodGet, "/", "", "Authorization", "Bearer "+kept.Token).statusCode, http.StatusInternalServerError)
}

// requireRoutesAndHeaders needs a valid token without the scope of the route /admin.
func (c *testCluster) requireRoutesAndHeaders(user protocolCaller, secret string) {
	t := c.t
	// The largest permitted response.
	account, scopes, audiences := fmt.Sprintf("%0255d", time.Now().UnixNano()), []string{"application:admin"}, []string{}
	for index := range 63 {
		scopes = append(scopes, fmt.Sprintf("%0255d", index))
	}
	for index := range 16 {
		audiences = append(audiences, fmt.Sprintf("%0255d", index))
	}
	c.commitWrite(client.CreateAccount{Name: account, Scopes: scopes})
	administrator := c.commitWrite(client.IssueToken{Account: account, Audiences: audiences}).Token
	for _, path := range []string{"/", "/admin/users"} {
		result := user.sendUntilAnswered(http.MethodGet, path, "", "Authorization", "Bearer "+administrator)
		require.Equal(t, http.StatusOK, result.statusCode)
		require.Contains(t, result.body, scopes[63])
	}

	require.False(t, user.isSubrequestAllowed("/admin/users?scope=ledger:read", secret))
	for _, path := range []string{"//admin", "/orders/../admin", "/%61dmin", "/orders/%2e%2e/admin"} {
		require.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden}, user.sendUntilAnswered(http.MethodGet, path, "", "Authorization", "Bearer "+secret).statusCode, path)
	}
	c.requireUnambiguousPaths(user, secret)
	for _, name := range []string{"Tessaly_Account", "Tessaly.Account", "Tessaly-Account_Uid"} {
		require.NotContains(t, user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+secret, name, "forged").body, "forged", name)
	}
}

func TestNginx(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	user := c.startNginx("a1", "a1", "a1")
	c.moveToPoller(func() { user.send(http.MethodGet, "/", "", "Authorization", "Bearer unknown") })
	c.requireFailClosed(user)
}

func TestNginxFailsOverToAnotherZone(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	user := c.startNginx("a1", "b1", "c1")
	kept, revoked := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.isolateAfterRevoking(revoked)
	require.Equal(t, http.StatusOK, user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+kept.Token).statusCode)
	require.Equal(t, http.StatusUnauthorized, user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+revoked.Token).statusCode)
	require.False(t, user.isSubrequestAllowed("/admin", kept.Token))
	require.Contains(t, user.sendUntilAnswered(http.MethodPost, "/", "body", "Authorization", "Bearer "+kept.Token).body, ledgerAccount)
}

// The gateways are mocks, which refuse one token as a cluster refuses one of a quarantined shard.
func TestRefusedTokenMarksNoGatewayDownInNginx(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	keyPair := filepath.Join(filepath.Dir(c.getNode("a1").LogFile), "node")
	certificate, err := tls.LoadX509KeyPair(keyPair+".crt", keyPair+".key")
	require.NoError(t, err)
	var addresses []string
	for _, zone := range []string{"first-zone", "second-zone", "third-zone"} {
		gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Tessaly-Account", zone+"/"+request.Header.Get("Tessaly-Boot-Id"))
			response.WriteHeader(map[string]int{"": 401, "Bearer refused": 503, "Bearer valid": 200}[request.Header.Get("Authorization")])
		}))
		gateway.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		gateway.StartTLS()
		t.Cleanup(gateway.Close)
		addresses = append(addresses, gateway.Listener.Addr().String())
	}
	user := c.startNginxAt(addresses[0], addresses[1], addresses[2])
	for range 20 {
		require.Equal(t, http.StatusServiceUnavailable, user.send(http.MethodGet, "/", "", "Authorization", "Bearer refused").statusCode)
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(t, err)
	require.Contains(t, user.send(http.MethodGet, "/", "", "Authorization", "Bearer valid").body, "first-zone/"+strings.TrimSpace(string(bootID)))
}

func TestTraefik(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.requireFailClosed(c.startTraefik(c.getNode("a1").HTTPAddress))
}

// TestGrpcurl relies on reflection alone.
func TestGrpcurl(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	files := c.getOperatorFiles()
	call := func(method, request string) string {
		output, _ := exec.CommandContext(c.ctx, "grpcurl", "-cacert", files.LiveCAFile, "-cert", files.CertificateFile, "-key", files.KeyFile,
			"-d", request, c.getNode("a1").GRPCAddress, method).CombinedOutput()
		return string(output)
	}
	callUntilAnswered := func(method, request string) (output string) {
		c.waitUntil(func() error {
			if output = call(method, request); strings.Contains(output, "Unavailable") {
				return fmt.Errorf("method=%s: %s", method, output)
			}
			return nil
		})
		return output
	}
	const check = "tessaly.v1.CheckService/Check"
	issued, revokedLater := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	checkRequest := fmt.Sprintf(`{"token": %q}`, issued.Token)
	envoyRequest := fmt.Sprintf(`{"attributes": {"request": {"http": {"headers": {"authorization": "Bearer %s"}}}}}`, issued.Token)

	c.waitUntil(func() error {
		if output := call("grpc.health.v1.Health/Check", "{}"); !strings.Contains(output, `"SERVING"`) {
			return fmt.Errorf("health check: %s, expected SERVING", output)
		}
		return nil
	})
	require.Contains(t, callUntilAnswered(check, checkRequest), "CHECK_RESULT_VALID")
	require.Contains(t, callUntilAnswered("envoy.service.auth.v3.Authorization/Check", envoyRequest), "okResponse")
	require.Contains(t, callUntilAnswered("tessaly.v1.RegistryService/RevokeToken", fmt.Sprintf(`{"token_id": %q}`, issued.TokenID)), "commitTime")
	require.Contains(t, callUntilAnswered(check, checkRequest), "INVALID_REASON_REVOKED")
	c.isolateAfterRevoking(revokedLater)
	require.Contains(t, call(check, fmt.Sprintf(`{"token": %q}`, revokedLater.Token)), "Code: Unavailable")
}
