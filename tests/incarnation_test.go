package tests

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/provision"
)

// openRoute forwards the connections to address until closeRoute is called, which also ends them.
func openRoute(t *testing.T, address, target string) (closeRoute func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	forward := func(destination, source net.Conn) {
		defer context.AfterFunc(ctx, func() { _ = source.Close() })()
		_, _ = io.Copy(destination, source) // Either side may close first.
		_ = destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", target); err == nil {
				go forward(dialed, accepted)
				go forward(accepted, dialed)
			} else {
				_ = accepted.Close()
			}
		}
	}()
	closeRoute = func() {
		cancel()
		_ = listener.Close()
	}
	t.Cleanup(closeRoute)
	return closeRoute
}

func (c *testCluster) loadNodeConfiguration(name string) *config.Node {
	node, err := config.LoadNode(provision.Directory(c.Directory()).NodeConfigFile(name))
	require.NoError(c.t, err)
	return node
}

// startOnAnotherHost runs node with its own addresses and runtime directory until the test ends, and returns its log file.
func (c *testCluster) startOnAnotherHost(node *config.Node) (logPath string) {
	t, directory := c.t, c.t.TempDir()
	node.Listen = config.Addresses{NodeAddress: loopbacktest.ReserveAddress(t), GRPCAddress: loopbacktest.ReserveAddress(t), HTTPAddress: loopbacktest.ReserveAddress(t)}
	node.RuntimeDirectory = filepath.Join(node.RuntimeDirectory, "another-host")
	require.NoError(t, config.Write(filepath.Join(directory, "node.toml"), node))
	logFile, err := os.Create(filepath.Join(directory, "node.log"))
	require.NoError(t, err)
	defer func() { require.NoError(t, logFile.Close()) }()
	command := c.newRunner().buildCommand("serve", "--config", filepath.Join(directory, "node.toml"))
	command.Stderr = logFile
	exited, err := devcluster.StartChild(command, false)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = command.Process.Kill() // The end of the test's context may have killed it.
		require.ErrorContains(t, <-exited, "killed")
	})
	return logFile.Name()
}

func checkLogMatches(path, pattern string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return expectTrue(regexp.MustCompile(pattern).Match(content), "log=%s lacks %q", path, pattern)
}

// The volume of c1 is detached from an unreachable host, where it hangs, and is attached to another.
func TestSupersededProcessNeverAnswersFromItsLog(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.KillNodes("c1"))
	first, second := c.loadNodeConfiguration("c1"), c.loadNodeConfiguration("c1")
	first.Listen.NodeAddress = loopbacktest.ReserveAddress(t)
	routeClosers := []func(){openRoute(t, c.getNode("c1").NodeAddress, first.Listen.NodeAddress)}
	for _, name := range []string{"a1", "b1"} {
		first.Peers[name] = loopbacktest.ReserveAddress(t)
		routeClosers = append(routeClosers, openRoute(t, first.Peers[name], c.getNode(name).NodeAddress))
	}
	require.NoError(t, config.Write(provision.Directory(c.Directory()).NodeConfigFile("c1"), first))
	c.startNodes("c1")
	c.waitUntilSafeToStopAZone()
	c.requireValid(subject.Token)

	for _, closeRoute := range routeClosers {
		closeRoute()
	}
	require.NoError(t, c.SetSyncDelay(c.ctx, "c1", testTimeout))
	require.NoError(t, c.PauseNode("c1"))
	second.DataDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(second.DataDirectory, os.DirFS(first.DataDirectory)))
	require.NoError(t, c.ResumeNode("c1"))
	c.startOnAnotherHost(second)
	openRoute(t, c.getNode("c1").NodeAddress, second.Listen.NodeAddress)
	c.liveRunner.runText(exitSuccess, "--timeout", "2m", "--endpoint", c.getNode("b1").GRPCAddress, "cluster", "status", "--wait")
	require.NoError(t, c.Isolate("a1"))
	_, err := c.openGatewayClient("b1").Write(c.ctx, client.RevokeToken{TokenID: subject.TokenID})
	require.NoError(t, err)

	connection := c.dialGateway("c1")
	openRoute(t, first.Peers["a1"], c.getNode("a1").NodeAddress)
	c.waitUntil(func() error {
		response, _ := sendCheck(c.ctx, connection, subject.Token)
		require.NotEqual(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetResult())
		return checkLogMatches(c.getNode("c1").LogFile, "newer than this process")
	})
	require.NoError(t, c.KillNodes("c1"))
}
