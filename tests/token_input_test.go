package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestTokenCommandsWithInputAsPeopleHaveIt(t *testing.T) {
	cluster := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	cluster.commitWrite(client.CreateAccount{Name: ledgerAccount})
	files := cluster.issueClientCertificate("rotator", "tessaly:write:payments/", "tessaly:revoke:payments/")
	rotatorProfile := filepath.Join(t.TempDir(), "rotator.toml")
	require.NoError(t, os.WriteFile(rotatorProfile, fmt.Appendf(nil, "ca_file = %q\ncertificate_file = %q\nkey_file = %q\n[[endpoints]]\naddress = %q\n",
		files.LiveCAFile, files.CertificateFile, files.KeyFile, cluster.getNode("a1").GRPCAddress), 0o600))
	formatRow := func(secret, cell string) string {
		return ledgerAccount + "," + client.ComputeSHA256(secret) + "," + cell + "\n"
	}

	for name, scenario := range map[string]func(c *testCluster, runner commandRunner){
		"a secret with quotes or spaces is revoked": func(c *testCluster, runner commandRunner) {
			for secret, input := range map[string]string{"first": `"first"`, "with space": "with space", "third": "Bearer third", `'own quotes'`: `'own quotes'`} {
				c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
				runner.withProfile(rotatorProfile).withStdin(input+"\n").runJSON(exitSuccess, "token", "revoke", "-")
				c.requireInvalid(secret, client.InvalidRevoked)
			}
		},
		"a repeat with a generated request ID succeeds only if it revokes a token": func(c *testCluster, runner commandRunner) {
			const secret, input = "repeated", "Bearer repeated"
			runner = runner.withProfile(rotatorProfile).withStdin(input)
			var operations []*tessalyv1.Operation
			for _, text := range []string{input, secret} {
				id, _ := token.IdentifySecret(text)
				operations = append(operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: id.String()}}})
			}
			runner.runJSON(exitUnavailable, "token", "revoke", "-", "--request-id", requestid.Generate(operations...))

			c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
			requestID := requestid.Generate(operations...)
			for range 2 {
				runner.runJSON(exitSuccess, "token", "revoke", "-", "--request-id", requestID)
				c.requireInvalid(secret, client.InvalidRevoked)
			}
		},
		"an ID in quotes is revoked": func(c *testCluster, runner commandRunner) {
			issued := c.commitWrite(client.IssueToken{Account: ledgerAccount})
			runner.withStdin(`"`+issued.TokenID+`"`).runJSON(exitSuccess, "token", "revoke", "-")
			c.requireInvalid(issued.Token, client.InvalidRevoked)
		},
		"a revocation that matches no token fails": func(c *testCluster, runner commandRunner) {
			_, stderr := runner.withStdin("API_KEY=secret").runText(exitFailure, "token", "revoke", "-")
			require.Contains(c.t, stderr, "no token was revoked")
			c.requireImport(client.ImportRevoked, describeImport(ledgerAccount, "API_KEY=secret"))
		},
		"a rotation needs no permission to read": func(c *testCluster, runner commandRunner) {
			c.requireImport(client.ImportImported, describeImport(ledgerAccount, "rotated"))
			c.requireValid(runner.withProfile(rotatorProfile).withStdin("rotated").runJSON(exitSuccess, "token", "rotate", "-").Token)
		},
		"the deletion of an imported secret can be repeated": func(c *testCluster, runner commandRunner) {
			c.requireImport(client.ImportImported, describeImport(ledgerAccount, "deleted"))
			runner = runner.withStdin("deleted")
			first := runner.runJSON(exitSuccess, "token", "delete", "-", "--yes", "--request-id", "deletion")
			require.Equal(c.t, first, runner.runJSON(exitSuccess, "token", "delete", "-", "--yes", "--request-id", "deletion"))
			runner.runJSON(exitFailure, "token", "delete", "-", "--yes")
		},
		"an expiry after the year 9999 in UTC is imported": func(c *testCluster, runner commandRunner) {
			runner.withStdin("account,sha256,expire_time\n"+formatRow("far", "9999-12-31 23:59:59-05")).runText(exitSuccess, "token", "import", "-")
			c.requireValid("far")
		},
		"the start line skips bad records, but no bad header": func(c *testCluster, runner commandRunner) {
			rows := formatRow("skipped", "soon") + formatRow("skipped", `so"on`) + formatRow("next", "")
			runner.withStdin("account,sha256,expires_at\n"+rows).runText(exitFailure, "token", "import", "-", "--start-line", "4")
			runner.withStdin("account,sha256,expire_time\n"+rows).runText(exitSuccess, "token", "import", "-", "--start-line", "4")
			c.requireValid("next")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.withTest(t)
			scenario(c, c.newRunner())
		})
	}
}
