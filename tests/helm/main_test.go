//go:build integration && linux

// Package helm tests the container image and the Helm charts on a real Kubernetes control plane. Stand-ins replace the
// kubelet, cert-manager and the cluster's DNS.
package helm

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	repositoryDirectory = "../.."
	// imageVariable holds the directory of the unpacked image, and is set only inside the test's namespaces.
	imageVariable = "TESSALY_TEST_IMAGE_DIRECTORY"
	testTimeout   = 20 * time.Minute
	pollInterval  = 200 * time.Millisecond
)

// runProgram requires that a program succeeds, and returns its stdout.
func runProgram(ctx context.Context, t *testing.T, name string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, name, args...)
	command.Stderr, command.WaitDelay = &stderr, 5*time.Second
	output, err := command.Output()
	require.NoError(t, err, "%s %q\n%s%s", name, args, output, &stderr)
	return string(output)
}

// rerunInNamespaces runs the test again in a network without a route to any other. All of its processes end with it.
func rerunInNamespaces(t *testing.T) {
	t.Log(runProgram(t.Context(), t, "unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc",
		os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$"))
}

// testCluster is a Kubernetes cluster. Its context ends at the first failure of a background task.
type testCluster struct {
	t         *testing.T
	ctx       context.Context
	cancel    context.CancelFunc
	directory string
	tasks     sync.WaitGroup
	api       apiClient
}

func (c *testCluster) locateFile(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *testCluster) writeFile(name, content string) string {
	require.NoError(c.t, os.WriteFile(c.locateFile(name), []byte(content), 0o600))
	return c.locateFile(name)
}

// scriptPrelude redirects `kubectl -n NAMESPACE exec deploy/NAME -- COMMAND` to the namespace's admin pod.
const scriptPrelude = `cd "$0"
kubectl() { if [[ ${3-} == exec ]]; then bash "./$2.${4#deploy/}" "${@:6}"; else command kubectl "$@"; fi; }
`

func (c *testCluster) runScript(script string) string {
	c.t.Helper()
	return runProgram(c.ctx, c.t, "bash", "-euo", "pipefail", "-c", scriptPrelude+script, c.directory)
}

func (c *testCluster) reportFailure(err error) {
	if err != nil && c.ctx.Err() == nil {
		c.t.Error(err)
		c.cancel()
	}
}

// startLoop repeats step until the test ends. An error fails the test.
func (c *testCluster) startLoop(interval time.Duration, step func() error) {
	c.tasks.Go(func() {
		for ; c.ctx.Err() == nil; time.Sleep(interval) {
			c.reportFailure(step())
		}
	})
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	for err := check(); err != nil; err = check() {
		time.Sleep(pollInterval)
		require.NoError(c.t, c.ctx.Err(), "last error: %v", err)
	}
}

func (c *testCluster) printLogs() {
	paths, _ := filepath.Glob(c.locateFile("*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		c.t.Logf("%s:\n%s", filepath.Base(path), content[max(0, len(content)-3<<10):])
	}
}
