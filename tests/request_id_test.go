package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// createAccountOnEveryShard returns names under "app/", by shard.
func (c *testCluster) createAccountOnEveryShard() []string {
	names := make([]string, c.Manifest().ShardCount)
	for index, createdCount := 0, 0; createdCount < len(names); index++ {
		if name := fmt.Sprint("app/", index); names[c.GetShard(name)] == "" {
			names[c.GetShard(name)] = name
			c.commitWrite(client.CreateAccount{Name: name})
			createdCount++
		}
	}
	return names
}

func (c *testCluster) issueTokenOnEach(names []string) (secrets []string) {
	for _, name := range names {
		secrets = append(secrets, c.commitWrite(client.IssueToken{Account: name}).Token)
	}
	return secrets
}

// The issuances fill the first part of the batch, which leaves no record when it is refused.
func TestRepeatOfAPartlyRefusedBatchKeepsItsOrder(t *testing.T) {
	const issuanceCount = 256
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	scopes := []string{"tessaly:revoke", "tessaly:write"}
	admin := c.openAdminClient("a1", c.createAccountWithToken("admin", scopes...).Token)
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	var batch []client.Operation
	for range issuanceCount {
		_, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
		batch = append(batch, client.IssueToken{Account: ledgerAccount, TokenID: id})
	}
	batch = append(batch, client.RevokeAccountTokens{Account: ledgerAccount}, client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)})

	c.commitWrite(client.UpdateAccount{Name: "admin", Scopes: new(scopes[:1])})
	results, _ := admin.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.NoError(t, results[issuanceCount].Err)
	require.ErrorContains(t, results[issuanceCount+1].Err, "lacks scope")

	c.commitWrite(client.UpdateAccount{Name: "admin", Scopes: &scopes})
	results, _ = admin.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	for _, result := range results[:issuanceCount] {
		require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(result.Err))
	}
	require.NoError(t, results[issuanceCount+1].Err)
	c.requireLedgerDisabled()
}

func TestRefusedRequestLeavesItsIDFree(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names, writer := c.createAccountOnEveryShard(), c.openWriter("app/", client.IssueToken{})
	_, err := writer.Write(c.ctx, client.UpdateAccount{Name: names[0], Scopes: &[]string{"tessaly:read"}}, client.WithRequestID("refused"))
	require.ErrorContains(t, err, "operator certificate")
	if client.OutcomeOf(err) == client.OutcomeRejected {
		_, err = writer.Write(c.ctx, client.IssueToken{Account: names[0]}, client.WithRequestID("refused"))
		require.NoError(t, err)
	}
}

func TestRepeatIsRecognizedAfterSomeOfItsRefusedSecretsAreImported(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{}))
	writer := c.openWriter("payments/", client.IssueToken{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "before"))
	batch := []client.Operation{client.CreateAccount{Name: "payments/other"}}
	for _, secret := range []string{"before", "between", "never"} {
		batch = append(batch, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
	}
	first, err := writer.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.ErrorContains(t, err, "operations[2]")
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "between"))

	repeated, _ := writer.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.Equal(t, first[:2], repeated[:2])
	require.ErrorContains(t, repeated[2].Err, "is not revoked")
	require.ErrorContains(t, repeated[3].Err, "without a prefix")
}

func TestRepeatIsRecognizedAfterItsRefusedSecretIsImported(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	writer := c.openWriter("payments/", client.IssueToken{})
	batch := []client.Operation{client.CreateAccount{Name: ledgerAccount}, client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")}}
	first, err := writer.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.ErrorContains(t, err, "without a prefix")
	// The second token has the same secret, so it must not count as expired.
	ended := describeImport(ledgerAccount, "secret")
	ended.ExpireTime = time.Now().Add(-time.Minute)
	_, err = c.operator.ImportTokens(c.ctx, []client.ImportedToken{describeImport(ledgerAccount, "secret"), ended}, client.ImportOptions{})
	assert.ErrorContains(t, err, "already imported")

	repeated, _ := writer.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.Equal(t, first[0], repeated[0])
	require.ErrorContains(t, repeated[1].Err, "is not revoked")
}

func TestRepeatIsRecognizedAfterTheLimitOnLifetimesIsLowered(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	_, id := client.GenerateToken(ledgerAccount, time.Now().Add(10*day))
	issuance, writer := client.IssueToken{Account: ledgerAccount, TokenID: id}, c.openGatewayClient("a1")
	c.pinLeader(ledgerAccount, "a1")
	first, err := writer.Write(c.ctx, issuance, client.WithRequestID("issue"))
	require.NoError(t, err)

	path := filepath.Join(c.Directory(), "nodes", "c1", "node.toml")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, c.KillNodes("c1"))
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`max_token_lifetime = .*`).ReplaceAll(content, []byte(`max_token_lifetime = "48h"`)), 0o600))
	c.startNodes("c1")
	c.waitUntil(func() error {
		_, err := writer.Write(c.ctx, client.IssueToken{Account: ledgerAccount, TTL: 10 * day})
		return checkCount("reason", int(client.ReasonOf(err)), int(client.ReasonInvalidArgument))
	})
	repeated, err := writer.Write(c.ctx, issuance, client.WithRequestID("issue"))
	require.NoError(t, err)
	require.Equal(t, first, repeated)
}
