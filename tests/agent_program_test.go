//go:build integration

package tests

import (
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// shippedAgentAddress is where the shipped files expect the agent.
const shippedAgentAddress = "127.0.0.1:7410"

func TestProgramsBehindTheAgentSurviveAFailedGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{GatewaysPerZone: 1})
	valid := c.createAccountWithProtocolToken(ledgerAccount, "ledger:read", kubernetesScope)
	revoked := c.issueProtocolToken(ledgerAccount, 0)
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	address := loopbacktest.ReserveAddress(t)
	c.startAgent(address, "tessaly:check")

	nginx, traefik := c.runNginx("nginx/tessaly-agent.conf", shippedAgentAddress, address), c.runTraefik("traefik/tessaly-agent.yaml", shippedAgentAddress, address)
	c.requireRoutesAndHeaders(nginx, valid.Token)
	c.requireRoutesAndHeaders(traefik, valid.Token)
	var sends []func() error
	python, node := c.startExampleService("python3", "python/service.py", address), c.startExampleService("node", "node/service.mjs", address)
	for _, user := range []protocolCaller{nginx, traefik, python, node} {
		sends = append(sends, user.buildSend("/", valid.Token, http.StatusOK), user.buildSend("/", revoked.Token, http.StatusUnauthorized))
	}

	apiServer := c.runAPIServer(readDeployFile(t, "kubernetes/webhook-agent.kubeconfig",
		shippedAgentAddress+"/v1/tokenreview", address+"/v1/tokenreview/scope="+kubernetesScope))
	apiServer.waitForReviewStatus(valid.Token, http.StatusCreated)
	writer := c.openGatewayClient("b1")
	c.requireNoFailureThroughGatewayFaults(append(sends, func() error {
		// kube-apiserver caches each token's review.
		issued, err := writer.Write(c.ctx, client.IssueToken{Account: ledgerAccount, Audiences: []string{kubernetesAudience}})
		if err != nil {
			return err
		}
		result, err := apiServer.sendSelfReview(issued.Token)
		if err == nil && result.statusCode != http.StatusCreated {
			return fmt.Errorf("kube-apiserver has status=%d: %s", result.statusCode, result.body)
		}
		return err
	})...)
}

func (c *testCluster) startExampleService(interpreter, script, agentAddress string) protocolCaller {
	address := loopbacktest.ReserveAddress(c.t)
	args := []string{"../deploy/" + script}
	for _, hostPort := range []string{address, agentAddress} {
		_, port, err := net.SplitHostPort(hostPort)
		require.NoError(c.t, err)
		args = append(args, port)
	}
	c.startServer(interpreter, args...)
	return c.waitForProxy(address)
}
