package tests

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/provision"
)

// restartWithOutput replaces a node's process with one that has output as its stdout and stderr.
func (c *testCluster) restartWithOutput(name string, output *os.File) *exec.Cmd {
	require.NoError(c.t, c.StopNodes(name))
	command := c.newRunner().buildCommand("serve", "--json", "--config", provision.Directory(c.Directory()).NodeConfigFile(name))
	command.Stdout, command.Stderr = output, output
	require.NoError(c.t, command.Start())
	require.NoError(c.t, output.Close())
	c.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // The test may have stopped it.
	caller := c.openTokenCaller(name, "")
	c.waitUntil(func() error {
		result, err := caller.trySend(http.MethodGet, "/readyz", "")
		if err == nil && result.statusCode != http.StatusOK {
			return fmt.Errorf("node=%s is not ready: %s", name, result.body)
		}
		return err
	})
	return command
}

func TestNodeDoesNotDependOnTheReaderOfItsLog(t *testing.T) {
	for name, breakPipe := range map[string]func(t *testing.T, reader, writer *os.File){
		"full pipe": func(t *testing.T, _, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, err := writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
		"closed pipe": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			breakPipe(t, reader, writer)
			node := c.restartWithOutput("a1", writer)
			require.NoError(t, node.Process.Signal(syscall.SIGHUP))

			// Each reload logs a line.
			for _, holder := range []string{"first", "second"} {
				files := c.issueClientCertificate(holder, "tessaly:check")
				pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
				require.NoError(t, err)
				c.waitForHandshakes(files, true)
				for _, gateway := range c.listGateways() {
					c.installNodeFile(gateway, "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
				}
				c.waitForHandshakes(files, false)
			}
			// Every quorum now includes a1, which logs the failure.
			c.waitUntilHealthy()
			require.NoError(t, c.KillNodes("c1"))
			require.True(t, c.checkUntilAnswered(c.openGatewayClient("a1"), c.createAccountWithToken(ledgerAccount).Token).Valid)
			require.NoError(t, node.Process.Signal(syscall.SIGTERM))
			require.NoError(t, node.Wait())
		})
	}
}
