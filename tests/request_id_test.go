package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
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

// The first attempt goes to a gateway that cannot reach one shard's leader.
func TestRepeatedPrefixRevocationCoversTokensBeforeItsCommitTime(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "c1")
	c.pinLeader(names[1], "a1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	revocation := &tessalyv1.RevokePrefixRequest{Prefix: "app/", RequestId: "revoke"}
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).RevokePrefix(ctx, revocation)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))

	secrets := c.issueTokenOnEach(names)
	_, err = c.operator.Write(c.ctx, client.RevokePrefix{Prefix: revocation.Prefix}, client.WithRequestID(revocation.RequestId))
	require.NoError(t, err)
	require.NoError(t, c.Heal())
	for _, secret := range secrets {
		c.requireInvalid(secret, client.InvalidRevoked)
	}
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

func TestPrefixRevocationCoversExactlyTheTokensBeforeItsCommitTime(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	names := c.createAccountOnEveryShard()
	issued := make([]client.WriteResult, 60)
	var revocation client.WriteResult
	var writes errgroup.Group
	for index := range issued {
		writes.Go(func() (err error) {
			issued[index], err = c.operator.Write(c.ctx, client.IssueToken{Account: names[index%len(names)]})
			return err
		})
		if time.Sleep(300 * time.Microsecond); index == len(issued)/3 {
			writes.Go(func() (err error) {
				revocation, err = c.operator.Write(c.ctx, client.RevokePrefix{Prefix: "app/"})
				return err
			})
		}
	}
	require.NoError(t, writes.Wait())
	c.assertRevokedThrough(t, revocation.CommitTime, issued)
}

func (c *testCluster) assertRevokedThrough(t assert.TestingT, commitTime time.Time, issued []client.WriteResult) {
	for _, result := range issued {
		assert.Equal(t, result.CommitTime.After(commitTime), c.checkUntilAnswered(c.operator, result.Token).Valid,
			"the token has commit_time=%s, and the revocation %s", result.CommitTime, commitTime)
	}
}

// The revocation reaches one shard 150 ms before the other, and tokens are issued on the first throughout.
func TestPrefixRevocationIsExactAcrossASlowLink(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names, revoker := c.createAccountOnEveryShard(), c.openGatewayClient("a1")
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.SetNetworkDelay("c1", 150*time.Millisecond))
	var revocation client.WriteResult
	finished := make(chan error, 1)
	go func() {
		var err error
		revocation, err = revoker.Write(c.ctx, client.RevokePrefix{Prefix: "app/"})
		finished <- err
	}()
	var issued []client.WriteResult
	for len(finished) == 0 {
		result, err := revoker.Write(c.ctx, client.IssueToken{Account: names[0]})
		require.NoError(t, err)
		issued = append(issued, result)
	}
	require.NoError(t, errors.Join(<-finished, c.SetNetworkDelay("c1", 0)))
	c.assertRevokedThrough(t, revocation.CommitTime, issued)
}

// The shard that the first attempt reaches issues again once its hold has ended.
func TestInterruptedPrefixRevocationSparesTheTokensAfterItsCommitTime(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names, revocation := c.createAccountOnEveryShard(), client.RevokePrefix{Prefix: "app/"}
	earlier := c.issueTokenOnEach(names)
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	request := &tessalyv1.RevokePrefixRequest{Prefix: revocation.Prefix}
	request.RequestId = requestid.Generate(&tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: request}})
	_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).RevokePrefix(c.ctx, request)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
	require.False(t, c.checkUntilAnswered(c.operator, earlier[0]).Valid)
	// The link would otherwise deliver the attempt when it heals.
	require.NoError(t, c.KillNodes("gateway-a1"))

	issued := []client.WriteResult{c.commitWrite(client.IssueToken{Account: names[1]}), c.commitWrite(client.IssueToken{Account: names[0]})}
	repeated, err := c.operator.Write(c.ctx, revocation, client.WithRequestID(request.RequestId))
	require.NoError(t, err)
	c.assertRevokedThrough(t, repeated.CommitTime, issued[1:])
	knownbug.ExpectFailure(t, func(t assert.TestingT) { c.assertRevokedThrough(t, repeated.CommitTime, issued[:1]) })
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

// The next run of a job and a repeat after a renewal send the same bytes.
func TestRepeatWithAnotherTokenOfTheSameAccountTakesEffectOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	scopes := []string{"tessaly:revoke", "tessaly:write"}
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: scopes})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	writeWithNewToken := func(operation client.Operation) client.WriteResult {
		admin := c.openAdminClient("a1", c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes}).Token)
		result, err := admin.Write(c.ctx, operation, client.WithRequestID("step-1"))
		require.NoError(t, err)
		return result
	}
	for range 2 {
		secret := c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token
		writeWithNewToken(client.RevokeAccountTokens{Account: ledgerAccount})
		c.requireInvalid(secret, client.InvalidRevoked)
	}
	update := client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)}
	first, repeated := writeWithNewToken(update), writeWithNewToken(update)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, first, repeated) })
}
