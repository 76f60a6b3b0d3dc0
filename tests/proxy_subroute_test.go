//go:build integration

package tests

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// startProxiesWithSubroute adds a route that requires database:admin to the shipped files.
func (c *testCluster) startProxiesWithSubroute(nginxLocation, traefikRule string) map[string]protocolCaller {
	address := c.getNode("a1").HTTPAddress
	return map[string]protocolCaller{
		"nginx": c.runNginx("nginx/tessaly.conf", append(c.listCredentialReplacements(),
			"/run/", c.t.TempDir()+"/", "10.0.1.1:7401", address, "10.0.2.1:7401", address, "10.0.3.1:7401", address,
			"location / {", "location "+nginxLocation+` { set $tessaly_requirement "&scope=database:admin"; proxy_pass http://`+startApplication(c.t)+"; }\nlocation / {",
		)...),
		"traefik": c.runTraefik("traefik/tessaly.yaml", append(c.listCredentialReplacements(), "10.0.1.1:7401", address,
			"  routers:\n", "  routers:\n    database: {rule: '"+traefikRule+"', middlewares: [tessaly-database], service: application}\n",
			"    remove-token:\n", "    tessaly-database: {forwardAuth: {<<: *forward-auth, address: 'https://"+address+"/v1/auth?scope=database:admin'}}\n    remove-token:\n",
		)...),
	}
}

func TestDocumentedSubrouteRequiresItsOwnScope(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	applicationAdmin, databaseAdmin := c.createAccountWithToken("application", "application:admin"), c.createAccountWithToken("database", "database:admin")
	for name, user := range c.startProxiesWithSubroute("~* ^/admin/db", "PathRegexp(`(?i)^/admin/db`)") {
		for _, path := range []string{"/admin/db", "/Admin/DB/x"} {
			require.Equal(t, http.StatusForbidden, user.sendRawTarget(path, applicationAdmin.Token).statusCode, "proxy=%s path=%s", name, path)
			require.Equal(t, http.StatusOK, user.sendRawTarget(path, databaseAdmin.Token).statusCode, "proxy=%s path=%s", name, path)
		}
	}
}

func TestPrefixSubrouteRequiresItsOwnScope(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	applicationAdmin := c.createAccountWithToken("application", "application:admin")
	statusCodes := map[string]int{}
	for name, user := range c.startProxiesWithSubroute("/admin/db", "PathPrefix(`/admin/db`)") {
		statusCodes[name] = user.sendRawTarget("/admin/db", applicationAdmin.Token).statusCode
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, map[string]int{"nginx": http.StatusForbidden, "traefik": http.StatusForbidden}, statusCodes)
	})
}
