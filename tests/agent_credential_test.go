package tests

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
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

func TestHalfClosedConnectionGetsItsAnswerOnEveryRoute(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	clientSecret := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true}).Token
	const formType, jsonType = "application/x-www-form-urlencoded", "application/json"
	dialer := &tls.Dialer{Config: c.loadTLSConfig(c.getOperatorFiles())}
	for _, test := range []struct{ route, contentType, body string }{
		{"GET /v1/accounts/" + ledgerAccount, jsonType, ""},
		{"POST /v1/tokens", jsonType, `{"account": "` + ledgerAccount + `"}`},
		{"POST /v1/check", jsonType, `{"token": "` + issued.Token + `", "scope": "a\/b"}`},
		{"POST /oauth2/token", formType, "grant_type=client_credentials&client_id=" + ledgerAccount + "&client_secret=" + clientSecret},
		{"POST /oauth2/revoke", formType, "token=" + issued.Token},
	} {
		connection, err := dialer.DialContext(c.ctx, "tcp", c.getNode("a1").HTTPAddress)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: gateway\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", test.route, test.contentType, len(test.body), test.body)
		require.NoError(t, err)
		require.NoError(t, connection.(*tls.Conn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(response.Body.Close(), connection.(*tls.Conn).NetConn().Close()))
		assert.Equal(t, http.StatusOK, response.StatusCode, test.route)
	}
}
