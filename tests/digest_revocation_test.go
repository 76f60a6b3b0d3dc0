package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func (c *testCluster) revokeByDigest(secret string) client.WriteResult {
	c.t.Helper()
	return c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
}

func TestRevocationByDigestCoversANativeTokenThatAppearsLater(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	for _, name := range c.createAccountOnEveryShard() {
		old := c.commitWrite(client.IssueToken{Account: name})
		secret, id := token.Generate(token.SlotOf(name), token.ExpiryAt(time.Now().Add(time.Hour)))
		require.Zero(t, c.revokeByDigest(secret).AccountUID)
		for _, operation := range []client.Operation{
			client.IssueToken{Account: name, TokenID: id.String()}, client.RotateToken{TokenID: old.TokenID, NewTokenID: id.String()},
		} {
			_, err := callUntilAnswered(c, func() (client.WriteResult, error) { return c.operator.Write(c.ctx, operation) })
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(err), "operation=%+v", operation)
		}
		c.requireInvalid(secret, client.InvalidUnknown)
		c.requireValid(old.Token)

		_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
			return c.operator.Write(c.ctx, client.RevokeToken{TokenID: id.Digest().BuildWildcardID().String()})
		})
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "a wildcard ID has no quota")
	}
}

func TestOpenRestoreKeepsALaterRevocationByDigest(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	deleted, orphaned := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("payments/deleted")
	kept := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.commitWrite(client.DeleteToken{TokenID: deleted.TokenID})
	c.commitWrite(client.DeleteToken{TokenID: kept.TokenID})
	c.commitWrite(client.DeleteAccount{Name: "payments/deleted"})
	c.waitForArchive(time.Now())
	jobID := c.openRestore("payments/", kept.CommitTime)
	c.revokeByDigest(deleted.Token)
	c.revokeByDigest(orphaned.Token)

	var report struct {
		TokensRecreated int `json:"tokens_recreated"`
	}
	c.runner.decodeJSON(&report, exitSuccess, "--timeout", "1m", "restore", "approve", jobID, "--wait")
	require.Equal(t, 2, report.TokensRecreated)
	c.requireValid(kept.Token)
	c.requireInvalid(deleted.Token, client.InvalidRevoked)
	c.requireInvalid(orphaned.Token, client.InvalidRevoked)
}

func TestRevocationByDigestCoversANativeTokenThatIsImportedOnAnotherShard(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	importSecret := func(secret string) (revoke func() (*tessalyv1.WriteResult, error)) {
		require.NoError(t, c.importToken(describeImport(names[0], secret)).Err)
		require.True(t, c.checkUntilAnswered(c.openGatewayClient("gateway-a1"), secret).Valid)
		return func() (*tessalyv1.WriteResult, error) {
			return service.RevokeToken(c.ctx, &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)})
		}
	}
	native := c.commitWrite(client.IssueToken{Account: names[1]}).Token
	_, err := callUntilAnswered(c, importSecret(native))
	require.NoError(t, err)
	c.requireInvalid(native, client.InvalidRevoked)

	// Without the other shard, the revocation of an imported token takes effect and is not acknowledged.
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	for secret := "secret"; ; secret += "+" {
		if digest, _ := token.ComputeImportedDigest(secret); digest.Slot().Shard(2) == 0 {
			_, err := importSecret(secret)()
			require.ErrorContains(t, err, "has taken effect at least in part")
			require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
			c.requireInvalid(secret, client.InvalidRevoked)
			return
		}
	}
}

func TestBatchRevokesByDigestOnHealthyShardsWhileAShardIsUnreachable(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	var secrets [2]string
	for secret := "secret"; secrets[0] == "" || secrets[1] == ""; secret += "+" {
		digest, _ := token.ComputeImportedDigest(secret)
		secrets[digest.Slot().Shard(2)] = secret
	}
	c.requireImport(client.ImportImported, describeImport(names[0], secrets[0]))
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))

	request := new(tessalyv1.BatchWriteRequest)
	for _, secret := range secrets {
		revocation := &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)}
		request.Operations = append(request.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: revocation}})
	}
	response, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).BatchWrite(c.ctx, request)
	if err == nil && response.GetResults()[1].GetError() == nil {
		t.Skip("an election has moved the leader of shard 1 to a reachable store")
	}
	t.Logf("BatchWrite: err=%v", err)
	result := c.checkUntilAnswered(c.openGatewayClient("gateway-b1"), secrets[0])
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.False(t, result.Valid, "the alias and the token are on the healthy shard")
	})
}

func TestRevocationOfAnImportedDigestCoversANativeTokenThatAppearsLater(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	for _, revoker := range []*client.Client{c.operator, c.openWriter("app/", client.IssueToken{})} {
		for _, name := range names {
			secret, id := client.GenerateToken(name, time.Now().Add(time.Hour))
			require.NoError(t, c.importToken(describeImport(names[0], secret)).Err)
			_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
				return revoker.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
			})
			require.NoError(t, err)
			_, err = callUntilAnswered(c, func() (client.WriteResult, error) {
				return c.operator.Write(c.ctx, client.IssueToken{Account: name, TokenID: id})
			})
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(err))
			c.requireInvalid(secret, client.InvalidUnknown)
		}
	}
}

func TestBatchWithARevocationByDigestKeepsItsOrderAndItsResults(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	revocation := client.RevokeImportedToken{SHA256: client.ComputeSHA256(issued.Token)}
	_, err := callUntilAnswered(c, func() ([]client.BatchResult, error) {
		return c.operator.WriteBatch(c.ctx, []client.Operation{client.RotateToken{TokenID: issued.TokenID, TTL: time.Hour}, revocation})
	})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	c.requireValid(issued.Token)
	for range 2 {
		results, err := c.operator.WriteBatch(c.ctx, []client.Operation{revocation, client.DeleteToken{TokenID: issued.TokenID}}, client.WithRequestID("request"))
		require.NoError(t, err)
		require.Equal(t, issued.AccountUID, results[0].AccountUID)
	}
}

func TestBlockedPrincipalCannotRevokeADeletedTokenByDigest(t *testing.T) {
	c, scopes := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2}), []string{"tessaly:revoke"}
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: scopes})
	admin, deleted := c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes}), c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(c.commitWrite(client.DeleteToken{TokenID: deleted.TokenID}).CommitTime)
	var job struct {
		JobID string `json:"job_id"`
	}
	c.runner.decodeJSON(&job, exitSuccess, "restore", "open", "--prefix", "payments/", "--to", formatTime(deleted.CommitTime), "--block", "token:"+admin.TokenID, "--yes")
	blocked := c.openAdminClient(admin.Token)
	requireDenial := func() {
		_, err := callUntilAnswered(c.testCluster, func() (client.WriteResult, error) {
			return blocked.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(deleted.Token)})
		})
		require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	}
	requireDenial()
	// With a tombstone, the request goes on to the wildcard ID.
	id, _ := token.IdentifySecret(deleted.Token)
	c.commitWrite(client.RevokeToken{TokenID: id.Digest().ID().String()})
	requireDenial()

	c.commitWrite(client.CreateAccount{Name: "outside"})
	c.requireImport(client.ImportImported, describeImport("outside", "secret"))
	ctx, service := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	var outsideErr error
	c.waitUntil(func() error {
		_, outsideErr = service.RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256("secret")})
		if strings.Contains(fmt.Sprint(outsideErr), "is blocked by restore job") {
			return nil
		}
		return outsideErr
	})
	c.requireInvalid("secret", client.InvalidRevoked)
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.NoError(t, outsideErr, "the imported token is outside the job's range")
	})

	c.runner.decodeJSON(new(restoreOutput), exitSuccess, "--timeout", "1m", "restore", "approve", job.JobID, "--wait")
	c.requireValid(deleted.Token)
}

func TestVaultReportsADeletedTokenThatWasRevokedByDigest(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{ShardCount: 2})
	deleted, leaked, live := s.createAccountWithToken("app/deleted"), s.createAccountWithToken("app/leaked"), s.createAccountWithToken("app/live")
	s.writeAsSuspect(client.DeleteToken{TokenID: deleted.TokenID})
	s.writeAsSuspect(client.DeleteToken{TokenID: leaked.TokenID})
	for _, issued := range []client.WriteResult{deleted, leaked, live} {
		s.writeAsSuspect(client.RevokeImportedToken{SHA256: client.ComputeSHA256(issued.Token)})
	}
	s.revokeByDigest(leaked.Token)
	s.waitForArchive(time.Now())

	var plan struct {
		TokensRecreated     int `json:"tokens_recreated"`
		KeptRevocationCount int `json:"kept_revocation_count"`
	}
	s.runner.decodeJSON(&plan, exitSuccess, "restore", "plan", "--prefix", "app/", "--to", formatTime(live.CommitTime))
	require.Equal(t, 2, plan.TokensRecreated)
	require.Equal(t, 3, plan.KeptRevocationCount)

	s.listRevocations()
	secrets := s.reissueTokens(exitSuccess)
	require.Len(t, secrets, 2)
	s.requireValid(secrets[deleted.TokenID].Token)
	s.requireValid(secrets[live.TokenID].Token)
}

func TestRestoreRecreatesTheRecordsOfTokensThatWereRevokedByDigest(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	created := c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	issuance := client.IssueToken{Account: ledgerAccount, Document: []byte("owner=payments")}
	revokedFirst, deletedFirst := c.commitWrite(issuance), c.commitWrite(issuance)
	c.revokeByDigest(revokedFirst.Token)
	target := c.commitWrite(client.DeleteToken{TokenID: revokedFirst.TokenID}).CommitTime.Add(-time.Nanosecond)
	c.commitWrite(client.DeleteToken{TokenID: deletedFirst.TokenID})
	c.revokeByDigest(deletedFirst.Token)
	c.waitForArchive(time.Now())

	plan := c.runner.runRestoreCommand(exitSuccess, "plan", "--prefix", "payments/", "--to", formatTime(target))
	job := c.restorePrefix("payments/", target)
	require.Equal(t, restoreCounts{TokensRecreated: 2}, plan.restoreCounts)
	require.Equal(t, plan.restoreCounts, job.restoreCounts)
	for _, issued := range []client.WriteResult{revokedFirst, deletedFirst} {
		c.requireInvalid(issued.Token, client.InvalidRevoked)
		record, err := c.operator.GetToken(c.ctx, issued.TokenID)
		require.NoError(t, err)
		require.Equal(t, client.StateRevoked, record.State)
		require.Equal(t, issuance.Document, record.Document)
	}

	// The revocation that the job has written is not that of another principal.
	c.waitForArchive(time.Now())
	path := filepath.Join(t.TempDir(), "revoked.jsonl")
	c.runner.runText(exitSuccess, "vault", "revocations", "--principal", "operator:operator", "--from", formatTime(created.CommitTime), "--output", path)
	list, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(list), deletedFirst.TokenID)
	require.NotContains(t, string(list), "revoked_by_others")
}
