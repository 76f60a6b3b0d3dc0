package tests

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRejectedRequestWritesNoTombstone(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	_, err := c.operator.Write(c.ctx, client.CreateAccount{Name: ledgerAccount}, client.WithRequestID("used"))
	require.NoError(t, err)
	revocation := client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")}

	_, err = callUntilAnswered(c, func() ([]client.BatchResult, error) {
		return c.operator.WriteBatch(c.ctx, []client.Operation{client.CreateAccount{Name: "malformed name"}, revocation})
	})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	c.requireInvalid("secret", client.InvalidMalformed)

	_, err = callUntilAnswered(c, func() (client.WriteResult, error) {
		return c.operator.Write(c.ctx, revocation, client.WithRequestID("used"))
	})
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(err))
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	c.requireValid("secret")
}

// The gateway's index lacks a token that the same batch issues, as it lacks every token while it loads.
func TestTombstoneDoesNotAffectTheRotationOfANativeToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	secret, id := token.Generate(token.SlotOf(ledgerAccount), token.ExpiryAt(time.Now().Add(time.Hour)))
	c.commitWrite(client.RevokeToken{TokenID: id.Digest().ID().String()})

	results, err := c.operator.WriteBatch(c.ctx, []client.Operation{
		client.IssueToken{Account: ledgerAccount, TokenID: id.String()}, client.RotateToken{TokenID: id.String(), TTL: time.Hour},
	})
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
	c.requireValid(results[1].Token)
}

func TestRevokerOfAPrefixCannotBlockAnImport(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{}))
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	revoker := c.openWriter("other/", client.IssueToken{})
	digest, _ := token.ComputeImportedDigest("secret")
	for _, revocation := range []client.Operation{
		client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")},
		client.RevokeToken{TokenID: digest.BuildID(token.SlotOf(ledgerAccount), token.NoExpiry).String()},
	} {
		_, err := callUntilAnswered(c, func() (client.WriteResult, error) { return revoker.Write(c.ctx, revocation) })
		require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err), "operation=%+v", revocation)
	}
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	c.requireValid("secret")

	// It can still settle an issuance of its own whose outcome is unknown.
	secret, id := client.GenerateToken("other/service", time.Now().Add(time.Hour))
	_, err := revoker.Write(c.ctx, client.RevokeToken{TokenID: id})
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
}

func TestRevokerOfAPrefixCannotBlockAnImportWhoseExpiryItKnows(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	other, owner := c.openWriter("other/", client.IssueToken{}), c.openWriter("payments/", client.IssueToken{})
	for secret, revokers := range map[string][]*client.Client{
		"unauthorized": {other}, "owner first": {owner, other}, "owner last": {other, owner}, "operator first": {c.operator, other}, "operator last": {other, c.operator},
	} {
		imported, expiry := describeImport(ledgerAccount, secret), token.ExpiryAt(time.Now().Add(day))
		imported.ExpireTime = expiry.Time()
		digest, _ := token.ComputeImportedDigest(secret)
		for _, revoker := range revokers {
			_, err := revoker.Write(c.ctx, client.RevokeToken{TokenID: digest.BuildID(token.SlotOf(ledgerAccount), expiry).String()})
			require.NoError(t, err)
		}
		require.NoError(t, c.importToken(imported).Err)
		if len(revokers) == 1 {
			c.requireValid(secret)
		} else {
			c.requireInvalid(secret, client.InvalidRevoked)
		}
	}
}

func TestRevocationByTheDigestOfANativeTokenTakesEffectOrFails(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	names := c.createAccountOnEveryShard()
	secrets := c.issueTokenOnEach(names)
	require.NoError(t, c.importToken(describeImport(names[1], secrets[1])).Err)
	revoker := c.openWriter("other/", client.IssueToken{})
	_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
		return revoker.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secrets[0])})
	})
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	for _, secret := range secrets {
		c.requireValid(secret)
		require.NotZero(t, c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)}).AccountUID)
		c.requireInvalid(secret, client.InvalidRevoked)
	}
}

func TestRevocationByDigestIsUnknownUntilEveryShardIsSearched(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	var secret string
	for hasReachableDigest := false; !hasReachableDigest; {
		secret = c.commitWrite(client.IssueToken{Account: names[1]}).Token
		id, _ := token.IdentifySecret(secret)
		hasReachableDigest = id.Digest().Slot().Shard(2) == 0
	}
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	revoke := func() (*tessalyv1.WriteResult, error) {
		return service.RevokeToken(c.ctx, &tessalyv1.RevokeTokenRequest{RequestId: "revoke", ImportedSha256: client.ComputeSHA256(secret)})
	}
	_, err := revoke()
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
	require.NoError(t, c.Heal())
	_, err = callUntilAnswered(c, revoke)
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
}

// Each first attempt has a little more time than the last, so that some end between the tombstone and the request's own entry.
func TestRepeatedRevocationOfASecretReturnsItsFirstCommitTime(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	require.NoError(t, c.SetNetworkDelay("gateway-a1", 10*time.Millisecond))
	stream, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).WriteStream(c.ctx)
	require.NoError(t, err)
	for timeoutMillis, committedCount := uint32(10), 0; committedCount < 5; timeoutMillis += timeoutMillis / 10 {
		requestID := fmt.Sprint("secret-", timeoutMillis)
		id, _ := token.IdentifySecret(requestID)
		revocation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{RequestId: requestID, TokenId: id.String()}}}
		require.NoError(t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{{Operation: revocation, TimeoutMillis: timeoutMillis}}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		if first := response.GetReplies()[0].GetResult(); first.GetError() == nil {
			repeated, err := c.operator.Write(c.ctx, client.RevokeToken{TokenID: id.String()}, client.WithRequestID(requestID))
			require.NoError(t, err)
			require.Equal(t, first.GetCommitTime().AsTime(), repeated.CommitTime)
			committedCount++
		}
	}
}

func TestRestoreKeepsTheRevocationOfADeletedTokenByDigest(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	revoked := c.createAccountWithToken(ledgerAccount)
	kept := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	// Like a tombstone of an earlier release, this leaves the token valid.
	keptID, _ := token.IdentifySecret(kept.Token)
	target := c.commitWrite(client.RevokeToken{TokenID: keptID.Digest().ID().String()}).CommitTime
	c.commitWrite(client.DeleteToken{TokenID: revoked.TokenID})
	c.commitWrite(client.DeleteToken{TokenID: kept.TokenID})
	c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(revoked.Token)})
	c.waitForArchive(time.Now())
	c.restorePrefix("payments/", target)
	c.requireValid(kept.Token)
	c.requireInvalid(revoked.Token, client.InvalidRevoked)
}

// The first attempts are staggered, so that the crash ends some between the reservation of their request ID and their tombstone.
func TestRevocationOfASecretIsRepeatedAfterAGatewayCrashAndAnImport(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	require.NoError(t, c.SetNetworkDelay("gateway-a1", 50*time.Millisecond))
	crashing, other := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")), tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-b1"))
	requests := make([]*tessalyv1.RevokeTokenRequest, 30)
	var attempts sync.WaitGroup
	for index := range requests {
		secret := fmt.Sprint("secret-", index)
		requests[index] = &tessalyv1.RevokeTokenRequest{RequestId: secret, ImportedSha256: client.ComputeSHA256(secret)}
		attempts.Go(func() { _, _ = crashing.RevokeToken(c.ctx, requests[index]) })
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, c.KillNodes("gateway-a1"))
	attempts.Wait()
	for _, request := range requests {
		require.NoError(t, c.importToken(describeImport(ledgerAccount, request.GetRequestId())).Err)
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
			result, err := other.RevokeToken(c.ctx, request)
			require.NotContains(t, fmt.Sprint(err), "in use by a different request")
			return result, err
		})
		require.NoError(t, err)
	}
}
