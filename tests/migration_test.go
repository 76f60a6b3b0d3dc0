//go:build integration

package tests

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

const legacySchema = `
CREATE TABLE service_accounts (name text, scopes text[], disabled boolean);
CREATE TABLE api_tokens (account text, secret_sha256 bytea, scopes text[], expires_at timestamptz, revoked_at timestamptz);
INSERT INTO service_accounts VALUES ('payments/prod/ledger', '{ledger:read,"a,b"}', false), ('payments/off', '{ledger:read}', true);
INSERT INTO api_tokens VALUES
  ('payments/prod/ledger', sha256('sk_valid'), '{ledger:read,"a,b"}', now() + interval '1 year', NULL),
  ('payments/prod/ledger', sha256('sk_unlimited'), '{ledger:read}', NULL, NULL),
  ('payments/prod/ledger', sha256('sk_infinite'), '{ledger:read}', 'infinity', NULL),
  ('payments/prod/ledger', sha256('sk_revoked_in_move'), '{ledger:read}', NULL, NULL),
  ('payments/prod/ledger', sha256('sk_forwarded'), '{ledger:read}', NULL, NULL),
  ('payments/prod/ledger', sha256('sk_revoked'), '{ledger:read}', NULL, now()),
  ('payments/prod/ledger', sha256('sk_expired'), '{ledger:read}', now() - interval '1 minute', NULL),
  ('payments/prod/ledger', sha256('sk_no_scopes'), '{}', NULL, NULL),
  ('payments/off', sha256('sk_disabled'), '{ledger:read}', NULL, NULL)`

// startPostgreSQL returns the shell commands that point psql at a new server, whose time zone is not UTC.
func (c *testCluster) startPostgreSQL() (exports string) {
	// Unlike the test's own, this directory can be reached by another user.
	directory, err := os.MkdirTemp("/tmp", "tessaly-postgresql-")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, os.RemoveAll(directory)) })
	prefix := []string{"env"}
	if os.Getuid() == 0 {
		// PostgreSQL refuses to run as root.
		const nobody = 65534
		require.NoError(c.t, os.Chown(directory, nobody, nobody))
		prefix = []string{"setpriv", fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups"}
	}
	host, port, err := net.SplitHostPort(loopbacktest.ReserveAddress(c.t))
	require.NoError(c.t, err)
	data := filepath.Join(directory, "data")
	runProgram(c.t, directory, prefix[0], append(prefix[1:], "initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C", data)...)
	c.startServer(prefix[0], append(prefix[1:], "postgres", "-D", data, "-h", host, "-p", port, "-k", "", "-F", "-c", "timezone=Asia/Kolkata")...)
	exports = fmt.Sprintf("export PGHOST=%s PGPORT=%s PGUSER=postgres PGDATABASE=postgres\n", host, port)
	c.waitUntil(func() error { return exec.CommandContext(c.ctx, "bash", "-c", exports+"psql -Xc 'SELECT 1'").Run() })
	return exports
}

func TestMigrationGuideFromPostgreSQLToNginx(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	user, exports := c.startNginx("a1", "b1", "c1"), c.startPostgreSQL()
	directory, scripts := t.TempDir(), listScripts(t, "migration.md")
	require.Len(t, scripts, 4)
	executable, err := os.Executable()
	require.NoError(t, err)
	runScript := func(script string, arguments ...string) string {
		prelude := exports + fmt.Sprintf("tessaly() { \"$0\" --config %q --timeout %s \"$@\"; }\n", filepath.Join(c.Directory(), "client.toml"), testTimeout)
		return runProgram(t, directory, "bash", append([]string{"-euo", "pipefail", "-c", prelude + script, executable}, arguments...)...)
	}
	runSQL := func(statements string) { runScript(`psql -X -v ON_ERROR_STOP=1 -c "$1"`, statements) }
	requireStatus := func(expected int, secrets ...string) {
		t.Helper()
		for _, secret := range secrets {
			require.Equal(t, expected, user.sendUntilAnswered(http.MethodGet, "/", "", "Authorization", "Bearer "+secret).statusCode, secret)
		}
	}

	runSQL(legacySchema)
	require.Contains(t, runScript(scripts[0]+scripts[1]), "Would import 6 tokens")
	requireStatus(http.StatusUnauthorized, "sk_valid")
	// The old system goes on between the export and the import.
	runSQL(`UPDATE api_tokens SET revoked_at = now() WHERE secret_sha256 = sha256('sk_revoked_in_move');
		INSERT INTO api_tokens VALUES ('payments/prod/ledger', sha256('sk_new'), '{ledger:read}', NULL, NULL)`)
	revoker := c.openTokenCaller("a1", "Bearer "+c.createAccountWithToken("services/old-system", "tessaly:revoke").Token)
	forwarded := fmt.Sprintf(`{"imported_sha256": %q}`, client.ComputeSHA256("sk_forwarded"))
	require.Equal(t, http.StatusOK, revoker.sendUntilAnswered(http.MethodPost, "/v1/tokens:revokeImported", forwarded, "Content-Type", "application/json").statusCode)
	runScript(scripts[2] + scripts[3])
	// An import of the outdated file revives nothing.
	runScript(scripts[2])

	requireStatus(http.StatusOK, "sk_valid", "sk_unlimited", "sk_infinite", "sk_new")
	requireStatus(http.StatusUnauthorized, "sk_revoked", "sk_revoked_in_move", "sk_forwarded", "sk_expired", "sk_no_scopes", "sk_disabled")
	require.Equal(t, []string{"a,b", "ledger:read"}, c.checkUntilAnswered(c.operator, "sk_valid").Scopes)
	requireStatus(http.StatusOK, c.newRunner().withStdin("sk_valid").runJSON(exitSuccess, "token", "rotate", "-").Token)
	requireStatus(http.StatusUnauthorized, "sk_valid")
}
