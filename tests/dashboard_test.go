//go:build integration

package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

func (c *testCluster) startPrometheus() protocolCaller {
	configuration := "global: {scrape_interval: 1s}\nscrape_configs:\n"
	for role, caFile := range map[devcluster.Role]string{devcluster.RoleStore: c.Manifest().CAFile, devcluster.RoleVault: c.Manifest().VaultCAFile} {
		var targets []string
		for _, node := range c.ListNodes(role) {
			targets = append(targets, fmt.Sprintf("%q", node.HTTPAddress))
		}
		configuration += fmt.Sprintf("  - {job_name: %s, scheme: https, tls_config: {ca_file: %q}, static_configs: [{targets: [%s]}]}\n",
			role, caFile, strings.Join(targets, ", "))
	}
	address := loopbacktest.ReserveAddress(c.t)
	c.startServer("prometheus", "--config.file", writeTemporaryFile(c.t, configuration), "--storage.tsdb.path", c.t.TempDir(), "--web.listen-address", address)
	return protocolCaller{c: c, baseURL: "http://" + address, httpClient: new(http.Client)}
}

func TestEveryDashboardQueryHasANumber(t *testing.T) {
	c := startClusterWithVault(t, devcluster.Options{ShardCount: 2})
	prometheus, issued := c.startPrometheus(), c.createAccountWithToken(ledgerAccount)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readDeployFile(t, "grafana/dashboard.json")), &dashboard))
	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queryCount++
			query := url.Values{"query": {"(" + strings.ReplaceAll(target.Expr, "$__rate_interval", "1m") + ") >= -Inf"}}
			c.waitUntil(func() error {
				for range 50 {
					c.checkUntilAnswered(c.operator, issued.Token)
				}
				c.commitWrite(client.RevokeAccountTokens{Account: "other"})
				result, err := prometheus.trySend(http.MethodGet, "/api/v1/query?"+query.Encode(), "")
				if err != nil {
					return err
				}
				return expectTrue(strings.Contains(result.body, `"value":[`), "query=%q has status=%d: %s", target.Expr, result.statusCode, result.body)
			})
		}
	}
	require.Greater(t, queryCount, 20)
}
