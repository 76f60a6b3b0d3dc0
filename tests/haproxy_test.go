//go:build integration

package tests

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// startHAProxy runs the shipped file, which prefers a1, and returns its address.
func (c *testCluster) startHAProxy() string {
	address := loopbacktest.ReserveAddress(c.t)
	c.startServer("haproxy", "-db", "-f", writeFile(c.t, c.t.TempDir(), "haproxy.cfg", readDeployFile(c.t, "haproxy/haproxy.cfg",
		"127.0.0.1:7411", address, "/etc/tessaly-proxy/ca.crt", c.Manifest().CAFile,
		"10.0.1.1:7401", c.getNode("a1").HTTPAddress, "10.0.2.1:7401", c.getNode("b1").HTTPAddress, "10.0.3.1:7401", c.getNode("c1").HTTPAddress)))
	return address
}

// waitForChecksOn returns once the named gateway has answered further checks.
func (c *testCluster) waitForChecksOn(name string) {
	c.t.Helper()
	before := c.readMetric(name, "tessaly_gateway_checks_total")
	c.waitUntil(func() error {
		if c.readMetric(name, "tessaly_gateway_checks_total") == before {
			return fmt.Errorf("gateway=%s receives no checks", name)
		}
		return nil
	})
}

func TestTraefikBehindHAProxySurvivesItsGateway(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster) error{
		"isolate": func(c *testCluster) error {
			err := c.Isolate("a1")
			c.waitForHTTPStatus("a1", "/readyz", http.StatusServiceUnavailable)
			return err
		},
		"pause": func(c *testCluster) error { return c.PauseNode("a1") },
		"stop":  func(c *testCluster) error { return c.StopNodes("a1") },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			load := startProxyLoad(c.startTraefik(c.startHAProxy()), "/", c.createAccountWithToken(ledgerAccount).Token)
			load.waitForSuccesses(c)
			c.waitForChecksOn("a1")
			failuresBefore := load.failureCount.Load()
			require.NoError(t, injectFault(c))
			load.waitForSuccesses(c)
			load.stop()
			t.Logf("success_count=%d, failure_count=%d", load.successCount.Load(), load.failureCount.Load()-failuresBefore)
			if name == "stop" {
				require.Equal(t, failuresBefore, load.failureCount.Load(), "last failure: %v", load.lastFailure.Load())
			}
		})
	}
}

func TestKubeAPIServerBehindHAProxySurvivesItsGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	user := c.startAPIServer(c.startHAProxy())
	c.createAccountWithToken(ledgerAccount, kubernetesScope)
	// Each token is new, so that kube-apiserver's cache cannot answer.
	first, second := c.issueProtocolToken(ledgerAccount, 0), c.issueProtocolToken(ledgerAccount, 0)
	user.waitForReviewStatus(first.Token, http.StatusCreated)
	require.Positive(t, c.readMetric("a1", "tessaly_gateway_checks_total"))
	require.NoError(t, c.Isolate("a1"))
	c.waitForHTTPStatus("a1", "/readyz", http.StatusServiceUnavailable)
	user.waitForReviewStatus(second.Token, http.StatusCreated)
}

func TestHAProxyForwardsWhileNoGatewayIsReady(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	caller := c.openProtocolCaller("a1", c.getOperatorFiles())
	caller.baseURL, caller.httpClient.Transport.(*http.Transport).DisableKeepAlives = "https://"+c.startHAProxy(), true
	require.NoError(t, c.KillNodes("a1", "b1"))
	c.waitForHTTPStatus("c1", "/readyz", http.StatusServiceUnavailable)
	// The gateway rejects a malformed token without any shard.
	for range 200 {
		c.waitUntil(func() error {
			result, err := caller.trySend(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer tsr_malformed")
			if err == nil && result.statusCode != http.StatusUnauthorized {
				return fmt.Errorf("status=%d, expected 401", result.statusCode)
			}
			return err
		})
	}
}
