//go:build integration

package tests

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// startNginxWithRoutes adds a location for each key of requirements to the shipped file.
func (c *testCluster) startNginxWithRoutes(requirements map[string]string) protocolCaller {
	address, application, routes := c.getNode("a1").HTTPAddress, startApplication(c.t), ""
	for location, requirement := range requirements {
		routes += fmt.Sprintf("location %s { set $tessaly_requirement %q; proxy_pass http://%s; }\n", location, requirement, application)
	}
	return c.runNginx("nginx/tessaly.conf", append(c.listCredentialReplacements(),
		"/run/", c.t.TempDir()+"/", "10.0.1.1:7401", address, "10.0.2.1:7401", address, "10.0.3.1:7401", address,
		"satisfy all;", routes+"satisfy all;",
	)...)
}

// startTraefikWithRoutes adds routers that require database:admin to the shipped file.
func (c *testCluster) startTraefikWithRoutes(rules ...string) protocolCaller {
	address, routers := c.getNode("a1").HTTPAddress, "  routers:\n"
	for index, rule := range rules {
		routers += fmt.Sprintf("    route%d: {rule: '%s', middlewares: [tessaly-database], service: application}\n", index, rule)
	}
	middleware := "    tessaly-database: {forwardAuth: {<<: *forward-auth, address: 'https://" + address + "/v1/auth?scope=database:admin'}}\n"
	return c.runTraefik("traefik/tessaly.yaml", append(c.listCredentialReplacements(),
		"10.0.1.1:7401", address, "  routers:\n", routers, "    remove-token:\n", middleware+"    remove-token:\n",
	)...)
}

func TestSubrouteOfAnyFormRequiresItsOwnScope(t *testing.T) {
	const requirement = "&scope=database:admin"
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	applicationToken := c.createAccountWithToken("application", "application:admin").Token
	databaseToken := c.createAccountWithToken("database", "database:admin").Token
	for name, user := range map[string]protocolCaller{
		"nginx":   c.startNginxWithRoutes(map[string]string{"/admin/prefix": requirement, "= /admin/x": requirement, "~* ^/admin/db": requirement}),
		"traefik": c.startTraefikWithRoutes("PathPrefix(`/admin/prefix`)", "Path(`/admin/x`)", "PathRegexp(`(?i)^/admin/db`)"),
	} {
		assertAdmitsOnly := func(admittedToken, deniedToken string, paths ...string) {
			for _, path := range paths {
				assert.Equal(t, http.StatusForbidden, user.sendRawTarget(path, deniedToken).statusCode, "proxy=%s path=%s", name, path)
				assert.Equal(t, http.StatusOK, user.sendRawTarget(path, admittedToken).statusCode, "proxy=%s path=%s", name, path)
			}
		}
		assertAdmitsOnly(databaseToken, applicationToken, "/admin/prefix/a", "/admin/x", "/admin/db", "/Admin/DB/x")
		assertAdmitsOnly(applicationToken, databaseToken, "/admin", "/admin/other", "/ADMIN/other")
	}
}

func TestNginxRouteWithoutARequirementDoesNotOpenTheAdminPaths(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	secret := c.createAccountWithToken(ledgerAccount).Token
	user := c.startNginxWithRoutes(map[string]string{`~ \.php$`: "", "/admin/status": "&"})
	for path, expected := range map[string]int{
		"/index.php": http.StatusOK, "/admin/index.php": http.StatusForbidden, "/Admin/index.php": http.StatusForbidden, "/admin/status": http.StatusOK,
	} {
		assert.Equal(t, expected, user.sendRawTarget(path, secret).statusCode, path)
	}
}
