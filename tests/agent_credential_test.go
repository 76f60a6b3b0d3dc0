package tests

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/pki"
)

func TestAgentWithARefusedCertificateHasNoAnswer(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	secret, profilePath := c.createAccountWithProtocolToken(ledgerAccount).Token, c.writeAgentProfile("tessaly:check")
	agent := c.startAgentWithFlags(loopbacktest.ReserveAddress(t), "--config", profilePath)
	profile, err := config.LoadProfile(profilePath)
	require.NoError(t, err)
	pair, err := tls.LoadX509KeyPair(profile.CertificateFile, profile.KeyFile)
	require.NoError(t, err)
	for _, name := range c.listGateways() {
		c.installNodeFile(name, "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
	}
	c.waitForHandshakes(pki.Files{CertificateFile: profile.CertificateFile, KeyFile: profile.KeyFile, LiveCAFile: profile.CAFile}, false)
	for range 3 {
		require.Equal(t, verdictUnavailable, agent.checkBySubrequest(http.MethodGet, "/v1/auth", secret))
	}
}

func TestHalfClosedConnectionGetsItsAnswer(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	secret, address := c.createAccountWithToken(ledgerAccount).Token, loopbacktest.ReserveAddress(t)
	c.startAgentWithFlags(address, "--config", c.writeAgentProfile("tessaly:check"), "--timeout", "1m")
	for range 10 {
		connection, err := new(net.Dialer).DialContext(c.ctx, "tcp", address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "GET /v1/auth HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer %s\r\n\r\n", secret)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}
