package tests

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func (c *testCluster) getHTTP(name, path string) (statusCode int, body string) {
	c.t.Helper()
	statusCode, body, err := c.GetHTTP(c.ctx, name, path)
	require.NoError(c.t, err)
	return statusCode, body
}

// readMetric returns the sum of a metric's series on the named node.
func (c *testCluster) readMetric(name, metric string) (sum float64) {
	c.t.Helper()
	_, body := c.getHTTP(name, "/metrics")
	isPresent := false
	for line := range strings.Lines(body) {
		if strings.HasPrefix(line, metric+" ") || strings.HasPrefix(line, metric+"{") {
			fields := strings.Fields(line)
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			require.NoError(c.t, err)
			sum, isPresent = sum+value, true
		}
	}
	require.True(c.t, isPresent, "node=%s has no metric %s", name, metric)
	return sum
}

func (c *testCluster) waitForHTTPStatus(name, path string, expected int) {
	c.t.Helper()
	c.waitUntil(func() error {
		if actual, body := c.getHTTP(name, path); actual != expected {
			return fmt.Errorf("node=%s, path=%s: status=%d, expected %d: %s", name, path, actual, expected, body)
		}
		return nil
	})
}

func TestIsolatedNodeIsLiveButNotReady(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.waitForHTTPStatus("a1", "/readyz", http.StatusOK)
	require.NoError(t, c.Isolate("a1"))
	c.waitForHTTPStatus("a1", "/readyz", http.StatusServiceUnavailable)
	statusCode, _ := c.getHTTP("a1", "/livez")
	require.Equal(t, http.StatusOK, statusCode)
	c.waitForHTTPStatus("b1", "/readyz", http.StatusOK)
	require.NoError(t, c.Heal())
	c.waitForHTTPStatus("a1", "/readyz", http.StatusOK)
}
