//go:build integration

package tests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

var scriptPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// listScripts returns the shell blocks of a page under docs/.
func listScripts(t *testing.T, page string) (scripts []string) {
	for _, match := range scriptPattern.FindAllStringSubmatch(readDeployFile(t, "../docs/"+page), -1) {
		scripts = append(scripts, match[1])
	}
	return scripts
}

func TestCurlExampleInAPIDocumentation(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	output := runProgram(t, t.TempDir(), "bash", "-euo", "pipefail", "-c", "DIR=$0\n"+listScripts(t, "api.md")[0], c.Directory())
	require.Contains(t, output, "CHECK_RESULT_VALID")
	require.Contains(t, output, `{"active":false}`)
}

// moveToLoopback gives each machine that script names its own loopback ports.
func moveToLoopback(t *testing.T, script string) string {
	var replacements []string
	for _, match := range regexp.MustCompile(`host=([0-9.]+)`).FindAllStringSubmatch(script, -1) {
		port := loopbacktest.ReservePorts(t, 3)
		replacements = append(replacements, match[0], fmt.Sprint("host=127.0.0.1,port=", port), match[1]+":7402", fmt.Sprint("127.0.0.1:", port+2))
	}
	script = strings.NewReplacer(replacements...).Replace(script)
	require.NotContains(t, script, "10.0.")
	return script
}

// TestDeploymentGuide runs the guide's commands for nine machines on this one. It starts the servers itself, in place
// of the step that installs the systemd units.
func TestDeploymentGuide(t *testing.T) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c, directory, scripts := &testCluster{t: t, ctx: ctx}, t.TempDir(), listScripts(t, "deployment.md")
	require.Len(t, scripts, 5)
	executable, err := os.Executable()
	require.NoError(t, err)
	runScript := func(script string) string {
		prelude := fmt.Sprintf(`tessaly() { timeout %.0f "$0" --timeout %s "$@"; }`, testTimeout.Seconds(), testTimeout)
		return runProgram(t, directory, "bash", "-euo", "pipefail", "-c", prelude+"\n"+script, executable)
	}

	runScript(strings.Replace(moveToLoopback(t, scripts[0]), "cluster init", "cluster init --data-root data --runtime-root run", 1))
	files, err := filepath.Glob(filepath.Join(directory, "*", "nodes", "*", "*.toml"))
	require.NoError(t, err)
	require.Len(t, files, 9)
	for _, file := range files {
		if filepath.Base(file) == "vault.toml" {
			c.startServer(executable, "vault", "serve", "--config", file)
		} else {
			c.startServer(executable, "serve", "--config", file)
		}
	}
	// Unlike the other commands, `vault status` does not wait for a node that is starting.
	runScript("for attempt in {1..600}; do tessaly vault status --vault-config vault/vault-client.toml && break; sleep 0.2; done")
	output := runScript(scripts[2] + scripts[3] + scripts[4] + "tessaly token get - < deployer.token")
	require.Contains(t, output, "is bootstrapped: 6 nodes, 12 shards")
	require.Regexp(t, `state: +healthy`, output)
	require.Regexp(t, `scopes: +tessaly:write:payments/`, output)
	c.waitUntil(func() error {
		if status := runScript("tessaly vault status --vault-config vault/vault-client.toml"); !regexp.MustCompile(`gaps: +0`).MatchString(status) {
			return fmt.Errorf("expected no gap:\n%s", status)
		}
		events := runScript("tessaly vault events --vault-config vault/vault-client.toml || test $? = 3")
		return expectTrue(strings.Contains(events, `"issue_token"`), "events=%s, expected the deployer's token", events)
	})
}
