package tests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// writeAgentProfile returns a profile in zone a, with the given scopes and every gateway.
func (c *testCluster) writeAgentProfile(scopes ...string) string {
	files := c.issueClientCertificate("agent", scopes...)
	profile := &config.Profile{Zone: "zone-a", CAFile: files.LiveCAFile, CertificateFile: files.CertificateFile, KeyFile: files.KeyFile}
	for _, node := range c.ListNodes(devcluster.RoleGateway) {
		profile.Endpoints = append(profile.Endpoints, config.Endpoint{Address: node.GRPCAddress, Zone: node.Zone})
	}
	path := filepath.Join(c.t.TempDir(), "client.toml")
	require.NoError(c.t, config.Write(path, profile))
	return path
}

// startAgent returns a caller of a ready agent, which must stop gracefully when the test ends. A listen address that starts
// with a slash is a Unix socket.
func (c *testCluster) startAgent(address string, scopes ...string) protocolCaller {
	return c.startAgentWithFlags(address, "--config", c.writeAgentProfile(scopes...))
}

func (c *testCluster) startAgentWithFlags(address string, flags ...string) protocolCaller {
	network, flag, grpcAddress := "tcp", address, loopbacktest.ReserveAddress(c.t)
	if filepath.IsAbs(address) {
		network, flag = "unix", "unix:"+address
	}
	runner, output := c.newRunner(), new(bytes.Buffer)
	runner.ctx = context.WithoutCancel(c.ctx)
	command := runner.buildCommand(append([]string{"agent", "--listen", flag, "--grpc-listen", grpcAddress}, flags...)...)
	command.Stderr = output
	require.NoError(c.t, command.Start())
	connection, err := grpc.NewClient(grpcAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	c.t.Cleanup(func() {
		require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(c.t, command.Wait(), output)
		require.NoError(c.t, connection.Close())
		require.NotContains(c.t, output.String(), "tsr_")
	})
	caller := protocolCaller{c: c, baseURL: "http://agent", httpClient: &http.Client{Transport: transport}, connection: connection}
	c.waitUntil(func() error {
		result, err := caller.trySend(http.MethodGet, "/readyz", "")
		if err == nil && result.statusCode != http.StatusOK {
			return fmt.Errorf("the agent is not ready: %s", result.body)
		}
		return err
	})
	return caller
}

func TestAgentGivesTheGatewaysVerdicts(t *testing.T) {
	c := startCluster(t, devcluster.Options{EnableLeases: true})
	valid := c.createAccountWithProtocolToken(ledgerAccount, "ledger:read")
	revoked, outside := c.issueProtocolToken(ledgerAccount, 0), c.createAccountWithProtocolToken("search/indexer")
	agent := c.startAgent(filepath.Join(t.TempDir(), "s"), "tessaly:check:payments/")
	for _, protocol := range checkProtocols {
		agent.requireVerdict(protocol, revoked.Token, newValidVerdict(ledgerAccount, "ledger:read"), "before the revocation")
	}
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	for _, protocol := range checkProtocols {
		agent.requireVerdict(protocol, valid.Token, newValidVerdict(ledgerAccount, "ledger:read"), "valid")
		for description, secret := range map[string]string{"revoked": revoked.Token, "malformed": valid.Token[1:], "outside the prefix": outside.Token} {
			agent.requireVerdict(protocol, secret, verdictInvalid, description)
		}
	}
	require.True(t, agent.isSubrequestAllowed("/v1/auth?scope=ledger:read", valid.Token))
	require.False(t, agent.isSubrequestAllowed("/v1/auth?scope=ledger:write", valid.Token))

	// The caller has sent no send time.
	c.waitForLeasePath("a1", func(context.Context) error {
		countBefore := c.readMetric("a1", "tessaly_gateway_checks_total")
		if !agent.isSubrequestAllowed("/v1/auth", valid.Token) || c.readMetric("a1", "tessaly_gateway_checks_total") == countBefore {
			return fmt.Errorf("gateway=a1 has not accepted token_id=%s", valid.TokenID)
		}
		return nil
	})

	// Even an operator's token gets nothing but checks.
	operator := "Bearer " + c.createAccountWithToken("operators/all", "tessaly:read", "tessaly:revoke").Token
	for _, route := range [][2]string{{http.MethodPost, "/oauth2/revoke"}, {http.MethodGet, "/v1/accounts"}, {http.MethodGet, "/v1/cluster/status"}} {
		result := agent.send(route[0], route[1], "", "Authorization", operator)
		require.Equal(t, http.StatusNotFound, result.statusCode, route)
	}

	requireHealth := func(expected healthpb.HealthCheckResponse_ServingStatus) {
		c.waitUntil(func() error {
			response, err := healthpb.NewHealthClient(agent.connection).Check(c.ctx, new(healthpb.HealthCheckRequest))
			if require.NoError(t, err); response.GetStatus() != expected {
				return fmt.Errorf("health status=%s, expected %s", response.GetStatus(), expected)
			}
			return nil
		})
	}
	requireHealth(healthpb.HealthCheckResponse_SERVING)
	requirePingsAreAnswered(t, agent.connection.Target())

	require.NoError(t, c.KillNodes("a1", "b1", "c1"))
	requireHealth(healthpb.HealthCheckResponse_NOT_SERVING)
	require.Equal(t, http.StatusServiceUnavailable, agent.send(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+valid.Token).statusCode)
	require.Equal(t, http.StatusServiceUnavailable, agent.send(http.MethodGet, "/readyz", "").statusCode)
}

// requirePingsAreAnswered sends more HTTP/2 pings without a call than grpc-go's default policy accepts.
func requirePingsAreAnswered(t *testing.T, address string) {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = socket.Write([]byte(http2.ClientPreface))
	framer := http2.NewFramer(socket, socket)
	require.NoError(t, errors.Join(err, framer.WriteSettings()))
	for range 10 {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for frameType := http2.FrameSettings; frameType != http2.FramePing; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			frameType = frame.Header().Type
			require.NotEqual(t, http2.FrameGoAway, frameType)
		}
	}
}

func TestAgentRefusesOtherHostsAndStrongerCredentials(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner, address := c.newRunner(), loopbacktest.ReserveAddress(t)
	_, stderr := runner.runText(exitUsage, "agent", "--config", c.writeAgentProfile("tessaly:check"), "--listen", "0.0.0.0:0")
	require.Contains(t, stderr, "loopback")
	for _, profile := range []string{c.ClientConfigFile(), c.writeAgentProfile("tessaly:check", "tessaly:read:payments/")} {
		_, stderr = runner.runText(exitDenied, "agent", "--config", profile, "--listen", address, "--timeout", "1m")
		require.Contains(t, stderr, "can do more than check")
	}
}

// requireNoFailureThroughGatewayFaults calls each of send continuously while the agent's nearest gateway is paused, isolated and
// killed. It needs a cluster with gateways of their own.
func (c *testCluster) requireNoFailureThroughGatewayFaults(sends ...func() error) {
	const gateway, requestCount = "gateway-a1", 20
	ctx, cancel := context.WithCancelCause(c.ctx)
	counts := make([]atomic.Int64, len(sends))
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel(nil)
	for index, send := range sends {
		senders.Go(func() {
			for ; ctx.Err() == nil; counts[index].Add(1) {
				if err := send(); err != nil {
					cancel(err)
				}
			}
		})
	}
	waitForRequests := func() {
		for index := range counts {
			expected := counts[index].Load() + requestCount
			c.waitUntil(func() error {
				require.NoError(c.t, context.Cause(ctx))
				if count := counts[index].Load(); count < expected {
					return fmt.Errorf("sender=%d has request_count=%d, expected %d", index, count, expected)
				}
				return nil
			})
		}
	}
	for _, fault := range [][2]func() error{
		{func() error { return c.PauseNode(gateway) }, func() error { return c.ResumeNode(gateway) }},
		{func() error { return c.Isolate(gateway) }, c.Heal},
		{func() error { return c.KillNodes(gateway) }, func() error { return nil }},
	} {
		// The fault must hit a gateway that the agent uses.
		countBefore := c.readMetric(gateway, "tessaly_gateway_checks_total")
		c.waitUntil(func() error {
			if count := c.readMetric(gateway, "tessaly_gateway_checks_total") - countBefore; count < requestCount {
				return fmt.Errorf("gateway=%s has check_count=%v, expected %d", gateway, count, requestCount)
			}
			return nil
		})
		require.NoError(c.t, fault[0]())
		// A write returns only once the gateway's lease has ended.
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
		waitForRequests()
		require.NoError(c.t, fault[1]())
	}
	require.NoError(c.t, context.Cause(ctx))
}

// buildSend returns a function that makes one request with the token, and expects the status.
func (p protocolCaller) buildSend(path, secret string, expectedStatus int) func() error {
	return func() error {
		result, err := p.trySend(http.MethodGet, path, "", "Authorization", "Bearer "+secret)
		if err == nil && result.statusCode != expectedStatus {
			return fmt.Errorf("url=%s has status=%d, expected %d: %s", p.baseURL, result.statusCode, expectedStatus, result.body)
		}
		return err
	}
}

func TestAgentHidesAFailedGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{GatewaysPerZone: 1})
	valid, revoked := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	agent := c.startAgent(loopbacktest.ReserveAddress(t), "tessaly:check")
	c.requireNoFailureThroughGatewayFaults(agent.buildSend("/v1/auth", valid.Token, http.StatusOK), agent.buildSend("/v1/auth", revoked.Token, http.StatusUnauthorized))
}
