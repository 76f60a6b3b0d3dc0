package devcluster

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startScript runs script as the first node, beside a mock of the link proxy. It returns after the script's first line of
// output. The script's input is a pipe, which release closes. The node's next process exits at once.
func startScript(t *testing.T, script string) (c *Cluster, node Node, release func()) {
	c = createStoppedCluster(t)
	manifest := c.Manifest()
	directory := c.getNodeDirectory(manifest.Nodes[0].Name)
	require.NoError(t, os.WriteFile(filepath.Join(directory, logFileName), []byte(stoppingMessage+" of an earlier process\n"), 0o600))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	proxy, command := exec.Command("cat"), exec.Command("sh", "-c", script)
	proxyInput, err := proxy.StdinPipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxyInput.Close() })
	outputReader, outputWriter, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = outputReader.Close(), outputWriter.Close() })
	command.Stdin, command.Stdout = reader, outputWriter

	require.NoError(t, os.MkdirAll(c.getProxyDirectory(), 0o700))
	manifest.ProxyPID, err = c.startProcess(proxy, c.getProxyDirectory())
	require.NoError(t, err)
	manifest.Nodes[0].PID, err = c.startProcess(command, directory)
	require.NoError(t, err)
	manifest.Binary = "true"
	require.NoError(t, c.writeManifest(manifest))
	t.Cleanup(func() { require.NoError(t, c.Down()) })
	_, err = bufio.NewReader(outputReader).ReadString('\n')
	require.NoError(t, err)
	return c, manifest.Nodes[0], func() { _ = writer.Close() }
}

func TestStartWaitsForAnExitingProcess(t *testing.T) {
	c, previous, release := startScript(t, "echo "+stoppingMessage+" >&2; echo; exec cat")
	defer time.AfterFunc(2*signalDelay, release).Stop()
	require.NoError(t, c.StartNode(previous.Name))
	require.NotContains(t, []int{0, previous.PID}, c.Manifest().Nodes[0].PID)
}

func TestStartKeepsARunningProcess(t *testing.T) {
	c, previous, _ := startScript(t, "echo; exec cat")
	require.NoError(t, c.StartNode(previous.Name))
	require.Equal(t, previous.PID, c.Manifest().Nodes[0].PID)
}

func TestZombieHasTheExitingFlag(t *testing.T) {
	command := exec.Command("true")
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return hasExitingFlag(command.Process.Pid) }, time.Minute, pollInterval)
	require.NoError(t, command.Wait())
	require.False(t, hasExitingFlag(os.Getpid()))
}
