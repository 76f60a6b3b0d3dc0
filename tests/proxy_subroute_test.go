//go:build integration

package tests

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// routeCluster has an agent, and a token for each combination of the scopes application:admin and database:admin.
type routeCluster struct {
	*testCluster
	tokens       map[string]string
	agentAddress string
}

func startRouteCluster(t *testing.T) routeCluster {
	c := routeCluster{startCluster(t, devcluster.Options{ShardCount: 1}), map[string]string{}, loopbacktest.ReserveAddress(t)}
	for name, scopes := range map[string][]string{
		"neither": nil, "application": {"application:admin"}, "database": {"database:admin"}, "both": {"application:admin", "database:admin"},
	} {
		c.tokens[name] = c.createAccountWithToken(name, scopes...).Token
	}
	c.startAgent(c.agentAddress, "tessaly:check")
	return c
}

// startNginxWithRoutes runs both shipped files with mapLines, and with a location for each key of requirements.
func (c routeCluster) startNginxWithRoutes(mapLines string, requirements map[string]string) []protocolCaller {
	address, application, routes := c.getNode("a1").HTTPAddress, startApplication(c.t), ""
	for location, requirement := range requirements {
		routes += fmt.Sprintf("location %s { set $tessaly_requirement %q; proxy_pass http://%s; }\n", location, requirement, application)
	}
	additions := []string{"satisfy all;", routes + "satisfy all;", "~*^/admin ", mapLines + "~*^/admin "}
	return []protocolCaller{
		c.runNginx("nginx/tessaly.conf", slices.Concat(additions, c.listCredentialReplacements(),
			[]string{"/run/", c.t.TempDir() + "/", "10.0.1.1:7401", address, "10.0.2.1:7401", address, "10.0.3.1:7401", address})...),
		c.runNginx("nginx/tessaly-agent.conf", append(additions, shippedAgentAddress, c.agentAddress)...),
	}
}

// startTraefikWithRoutes runs both shipped files with a router for each key of middlewaresByRule. The middleware tessaly-database
// requires database:admin.
func (c routeCluster) startTraefikWithRoutes(middlewaresByRule map[string]string) []protocolCaller {
	address, routers := c.getNode("a1").HTTPAddress, "  routers:\n"
	for rule, middlewares := range middlewaresByRule {
		routers += fmt.Sprintf("    route%d: {rule: '%s', middlewares: [%s], service: application}\n", len(routers), rule, middlewares)
	}
	listAdditions := func(baseURL string) []string {
		middleware := "    tessaly-database: {forwardAuth: {<<: *forward-auth, address: '" + baseURL + "/v1/auth?scope=database:admin'}}\n"
		return []string{"  routers:\n", routers, "    remove-token:\n", middleware + "    remove-token:\n"}
	}
	return []protocolCaller{
		c.runTraefik("traefik/tessaly.yaml", slices.Concat(listAdditions("https://"+address), c.listCredentialReplacements(), []string{"10.0.1.1:7401", address})...),
		c.runTraefik("traefik/tessaly-agent.yaml", append(listAdditions("http://"+c.agentAddress), shippedAgentAddress, c.agentAddress)...),
	}
}

// assertAdmitsOnly expects 200 for the tokens of admittedNames, and refusalCode for the others.
func (c routeCluster) assertAdmitsOnly(t assert.TestingT, users []protocolCaller, admittedNames []string, refusalCode int, paths ...string) {
	for index, user := range users {
		for _, path := range paths {
			for name, secret := range c.tokens {
				expected := refusalCode
				if slices.Contains(admittedNames, name) {
					expected = http.StatusOK
				}
				assert.Equal(t, expected, user.sendRawTarget(path, secret).statusCode, "proxy_index=%d path=%s token=%s", index, path, name)
			}
		}
	}
}

var (
	allTokenNames         = []string{"neither", "application", "database", "both"}
	applicationTokenNames = []string{"application", "both"}
	databaseTokenNames    = []string{"database", "both"}
)

func TestNginxRouteAddsToTheRequirementOfThePath(t *testing.T) {
	const requirement = "&scope=database:admin"
	c := startRouteCluster(t)
	users := c.startNginxWithRoutes(`~*^/admin/mapped "`+requirement+`"; ~*^/admin/status "";`, map[string]string{
		"/admin/prefix": requirement, "= /admin/x": requirement, "~* ^/admin/db": requirement, `~ \.sql$`: requirement, `~ \.php$`: "", `~ \.png$`: "&",
	})
	c.assertAdmitsOnly(t, users, []string{"both"}, http.StatusForbidden, "/admin/prefix/a", "/admin/x", "/admin/db", "/Admin/DB/x", "/admin/a.sql", "/%61dmin/a.sql")
	c.assertAdmitsOnly(t, users, applicationTokenNames, http.StatusForbidden, "/admin", "/ADMIN/other", "/admin/a.php", "/Admin/a.php", "/admin/a.png")
	c.assertAdmitsOnly(t, users, databaseTokenNames, http.StatusForbidden, "/a.sql", "/admin/mapped", "/Admin/Mapped/a.php")
	c.assertAdmitsOnly(t, users, allTokenNames, 0, "/a.php", "/a.png", "/admin/status")
}

func TestTraefikRouterBelowAdminRequiresItsOwnScope(t *testing.T) {
	c := startRouteCluster(t)
	users := c.startTraefikWithRoutes(map[string]string{
		"PathPrefix(`/admin/prefix`)": "tessaly-database", "Path(`/admin/x`)": "tessaly-database", "PathRegexp(`(?i)^/admin/db`)": "tessaly-database, remove-admin-token",
		"Host(`host`) && !PathRegexp(`(?i)^/admin`)": "tessaly, remove-token",
	})
	c.assertAdmitsOnly(t, users, databaseTokenNames, http.StatusForbidden, "/admin/prefix/a", "/admin/x", "/admin/db", "/Admin/DB/x")
	c.assertAdmitsOnly(t, users, applicationTokenNames, http.StatusForbidden, "/admin", "/admin/other", "/ADMIN/other")
	c.assertAdmitsOnly(t, users, allTokenNames, 0, "/orders", "/orders/admin", "/orders?next=http://host/admin")
}

func TestBroadTraefikRouterDoesNotOpenTheAdminPaths(t *testing.T) {
	c := startRouteCluster(t)
	users := c.startTraefikWithRoutes(map[string]string{
		"Host(`host`)": "tessaly", "PathRegexp(`\\.sql$`)": "tessaly-database, remove-token", "PathRegexp(`\\.bak$`)": "tessaly-database",
	})
	c.assertAdmitsOnly(t, users, allTokenNames, 0, "/orders")
	c.assertAdmitsOnly(t, users, databaseTokenNames, http.StatusForbidden, "/a.sql")
	c.assertAdmitsOnly(t, users, nil, http.StatusFound, "/admin", "/ADMIN/x?a=b", "/%61dmin", "/%41dmin/x", "/orders/../admin", "/orders/%2e%2e/admin", "//admin",
		"http://host/admin", "http://host:80/admin", "http://user@host/admin", "ftp://host/admin")
	for _, user := range users {
		refusal := user.sendRawTarget("/admin/a.sql", c.tokens["database"])
		assert.Equal(t, http.StatusFound, refusal.statusCode)
		assert.Equal(t, http.StatusBadRequest, user.sendRawTarget(refusal.header.Get("Location"), c.tokens["database"]).statusCode)
	}
	// This router has none of the shipped middlewares.
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.NotEqual(t, http.StatusOK, users[0].sendRawTarget("/admin/a.bak", c.tokens["database"]).statusCode)
	})
}

func TestCatchAllInTheNginxMapDoesNotOpenTheAdminPaths(t *testing.T) {
	c := startRouteCluster(t)
	users := c.startNginxWithRoutes(`default "&scope=database:admin"; `, nil)
	c.assertAdmitsOnly(t, users, applicationTokenNames, http.StatusForbidden, "/admin", "/Admin/users")
	c.assertAdmitsOnly(t, users, databaseTokenNames, http.StatusForbidden, "/orders", "/_TESSALY", "/_tessaly.html")
}

func TestRewriteToAnAdminPathRequiresItsScope(t *testing.T) {
	c := startRouteCluster(t)
	// The key has two locations: one that rewrites, and a broad one.
	users := c.startNginxWithRoutes("", map[string]string{`^~ /v1/ { rewrite ^/v1(/.*)$ $1 last; } location ~ \.php$`: ""})
	c.assertAdmitsOnly(t, users, applicationTokenNames, http.StatusForbidden, "/v1/admin", "/admin/a.php")
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		c.assertAdmitsOnly(t, users, applicationTokenNames, http.StatusForbidden, "/v1/admin/a.php")
	})
}
