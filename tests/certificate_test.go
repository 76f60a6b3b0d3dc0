package tests

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

// installNodeFile replaces a file in a node's directory with the concatenation of sources.
func (c *testCluster) installNodeFile(node, name string, sources ...string) {
	var content []byte
	for _, source := range sources {
		data, err := os.ReadFile(source)
		require.NoError(c.t, err)
		content = append(content, data...)
	}
	require.NoError(c.t, atomicfile.Write(filepath.Join(filepath.Dir(c.getNode(node).LogFile), name), content, 0o600))
}

// waitForHandshakes waits until every gateway accepts, or every gateway rejects, a new connection with files.
func (c *testCluster) waitForHandshakes(files pki.Files, expectSuccess bool) {
	c.t.Helper()
	for _, name := range c.listGateways() {
		caller := c.openProtocolCaller(name, files)
		c.waitUntil(func() error {
			caller.httpClient.CloseIdleConnections()
			if _, err := caller.trySend(http.MethodGet, "/livez", ""); (err == nil) != expectSuccess {
				return fmt.Errorf("node=%s: error=%v, expected success=%t", name, err, expectSuccess) //nolint:errorlint // err may be nil.
			}
			return nil
		})
	}
}

// TestCAIsReplacedWithoutRestart follows the procedure in docs/deployment.md, and writes after each step.
func TestCAIsReplacedWithoutRestart(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issued, nodesBefore := c.createAccountWithToken(ledgerAccount), c.Manifest().Nodes
	directory := filepath.Join(t.TempDir(), "next")
	args := []string{"cluster", "init", "--no-vault", "--dir", directory, "--cluster-id", c.Manifest().ClusterID}
	for index, node := range nodesBefore {
		args = append(args, "--node", fmt.Sprintf("name=%s,zone=%s,host=127.0.0.1,port=%d", node.Name, node.Zone, 7400+10*index))
	}
	c.newRunner().runText(exitSuccess, args...)
	oldOperator := c.getOperatorFiles()
	newOperator := pki.Files{CertificateFile: directory + "/operator.crt", KeyFile: directory + "/operator.key", LiveCAFile: directory + "/ca.crt"}
	trustCA := func(files pki.Files, caFile string) pki.Files {
		files.LiveCAFile = caFile
		return files
	}
	writeThroughEveryGateway := func(files pki.Files) {
		for _, name := range c.listGateways() {
			operator := c.openClient(func(options *client.Options) {
				options.Endpoints, options.TLS = []client.Endpoint{{Address: c.getNode(name).GRPCAddress}}, c.loadTLSConfig(files)
			})
			_, err := operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
			require.NoError(t, err)
			require.True(t, c.checkUntilAnswered(operator, issued.Token).Valid)
		}
	}

	for _, name := range c.listGateways() {
		c.installNodeFile(name, "ca.crt", oldOperator.LiveCAFile, newOperator.LiveCAFile)
	}
	c.waitForHandshakes(trustCA(newOperator, oldOperator.LiveCAFile), true)
	writeThroughEveryGateway(oldOperator)

	for _, name := range c.listGateways() {
		for _, file := range []string{"node.crt", "node.key"} {
			c.installNodeFile(name, file, filepath.Join(directory, "nodes", name, file))
		}
	}
	c.waitForHandshakes(newOperator, true)
	writeThroughEveryGateway(trustCA(oldOperator, newOperator.LiveCAFile))

	for _, name := range c.listGateways() {
		c.installNodeFile(name, "ca.crt", newOperator.LiveCAFile)
	}
	c.waitForHandshakes(trustCA(oldOperator, newOperator.LiveCAFile), false)
	writeThroughEveryGateway(newOperator)
	require.NoError(t, c.Refresh())
	require.Equal(t, nodesBefore, c.Manifest().Nodes)
}

func TestDeniedCertificateLosesItsOpenConnections(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret := c.createAccountWithProtocolToken(ledgerAccount).Token
	stolenFiles := c.issueClientCertificate("proxy", "tessaly:check")
	stolen, reissued := c.openProtocolCaller("a1", stolenFiles), c.openProtocolCaller("a1", c.issueClientCertificate("proxy", "tessaly:check"))
	for _, protocol := range checkProtocols {
		stolen.requireVerdict(protocol, secret, newValidVerdict(ledgerAccount, ""), "before the denial")
	}

	pair, err := tls.LoadX509KeyPair(stolenFiles.CertificateFile, stolenFiles.KeyFile)
	require.NoError(t, err)
	for _, name := range c.listGateways() {
		c.installNodeFile(name, "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
	}
	c.waitForHandshakes(stolenFiles, false)
	// The request with a body is last, because a refusal that overtakes the body can end the connection.
	require.Equal(t, verdictDenied, stolen.checkBySubrequest(http.MethodGet, "/v1/auth", secret))
	require.Equal(t, verdictDenied, stolen.checkByIntrospection(secret))
	_, err = sendCheck(c.ctx, stolen.connection, secret)
	require.Error(t, err)
	for _, protocol := range checkProtocols {
		reissued.requireVerdict(protocol, secret, newValidVerdict(ledgerAccount, ""), "another certificate of the same name")
	}
}
