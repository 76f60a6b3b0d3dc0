package tests

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	bootstrapv3 "github.com/envoyproxy/go-control-plane/envoy/config/bootstrap/v3"
	routev3 "github.com/envoyproxy/go-control-plane/envoy/config/route/v3"
	extauthzv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/ext_authz/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/router/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/transport_sockets/tls/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/upstreams/http/v3"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const deployDirectory = "../deploy"

// readDeployFile returns a shipped file. replacements alternates texts, which must occur, and their substitutes.
func readDeployFile(t *testing.T, name string, replacements ...string) string {
	content, err := os.ReadFile(filepath.Join(deployDirectory, name))
	require.NoError(t, err)
	for index := 0; index < len(replacements); index += 2 {
		require.Contains(t, string(content), replacements[index])
	}
	return strings.NewReplacer(replacements...).Replace(string(content))
}

// normalizedAdminPaths are in the normal form of RFC 3986, and some applications read each as a path under /admin.
var normalizedAdminPaths = []string{
	"/admin/x", "/Admin/x", "/orders/..;/admin", "/;a/admin", "/%20admin", "/%09admin", "/%2561dmin", "/orders/%252E%252E/admin",
	"/adm%C4%B1n", "/ADM%C4%B0N/x",
}

// matchesEnvoyRoute follows the API's description of prefix, case_sensitive and safe_regex.
func matchesEnvoyRoute(match *routev3.RouteMatch, path string) bool {
	if pattern := match.GetSafeRegex(); pattern != nil {
		return regexp.MustCompile("^(" + pattern.GetRegex() + ")$").MatchString(path)
	} else if match.GetCaseSensitive() != nil && !match.GetCaseSensitive().GetValue() {
		path = strings.ToLower(path)
	}
	return strings.HasPrefix(path, match.GetPrefix())
}

// TestEnvoyConfigurationIsValid applies the schema and the field rules of Envoy's API. It runs no Envoy binary.
func TestEnvoyConfigurationIsValid(t *testing.T) {
	var document map[string]any
	require.NoError(t, yaml.Unmarshal([]byte(readDeployFile(t, "envoy/envoy.yaml")), &document))
	encoded, err := json.Marshal(document)
	require.NoError(t, err)
	bootstrap := new(bootstrapv3.Bootstrap)
	require.NoError(t, protojson.Unmarshal(encoded, bootstrap))

	var filters []*extauthzv3.ExtAuthz
	var routes []*routev3.Route
	require.NoError(t, protorange.Range(bootstrap.ProtoReflect(), func(values protopath.Values) error {
		message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		if filter, ok := message.Interface().(*extauthzv3.ExtAuthz); ok {
			filters = append(filters, filter)
		}
		if route, ok := message.Interface().(*routev3.Route); ok {
			routes = append(routes, route)
		}
		if validator, ok := message.Interface().(interface{ ValidateAll() error }); ok {
			return validator.ValidateAll()
		}
		return nil
	}))
	require.Len(t, filters, 1)
	require.False(t, filters[0].GetFailureModeAllow())
	require.EqualValues(t, 503, filters[0].GetStatusOnError().GetCode())
	findRoute := func(path string) int {
		return slices.IndexFunc(routes, func(route *routev3.Route) bool { return matchesEnvoyRoute(route.GetMatch(), path) })
	}
	require.Equal(t, len(routes)-1, findRoute("/orders/a%20b;version=2"))
	for _, path := range normalizedAdminPaths {
		require.Less(t, findRoute(path), len(routes)-1, "path=%s takes the route without a scope", path)
	}
}

var (
	selectorPattern = regexp.MustCompile(`(tessaly_\w+)(?:\{([^}]*)\})?`)
	matcherPattern  = regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
)

// TestAlertRulesNameExportedSeries requires each metric and label value on an idle cluster, because
// Prometheus sees no increase in a counter that first appears with the event.
func TestAlertRulesNameExportedSeries(t *testing.T) {
	c := startClusterWithVault(t, devcluster.Options{})
	c.createAccountWithToken(ledgerAccount, "read")
	selectors := selectorPattern.FindAllStringSubmatch(readDeployFile(t, "prometheus/alerts.yaml"), -1)
	require.NotEmpty(t, selectors)
	// The vault reports a shard's lag from its first entry on.
	waitForSeries := func(metric, label string) {
		c.waitUntil(func() error {
			var metrics string
			// Only a leader counts a grant.
			for _, name := range []string{"a1", "b1", "c1", "vault-a"} {
				_, body := c.getHTTP(name, "/metrics")
				metrics += body
			}
			for line := range strings.Lines(metrics) {
				if (strings.HasPrefix(line, metric+" ") || strings.HasPrefix(line, metric+"{")) && strings.Contains(line, label) {
					return nil
				}
			}
			return fmt.Errorf("no node exports %s{%s}", metric, label)
		})
	}
	for _, selector := range selectors {
		waitForSeries(selector[1], "")
		for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
			for value := range strings.SplitSeq(matcher[2], "|") {
				waitForSeries(selector[1], matcher[1]+`="`+value+`"`)
			}
		}
	}
}

func TestEveryAlertIsTestedAndDocumented(t *testing.T) {
	alerts := regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(readDeployFile(t, "prometheus/alerts.yaml"), -1)
	require.NotEmpty(t, alerts)
	for _, alert := range alerts {
		require.Contains(t, readDeployFile(t, "prometheus/alerts_test.yaml"), `alertname="`+alert[1]+`"`)
		require.Contains(t, readDeployFile(t, "../docs/monitoring.md"), "`"+alert[1]+"`")
	}
}
