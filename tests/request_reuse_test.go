package tests

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// writeWithRequestID repeats the write until its outcome is known.
func (c *testCluster) writeWithRequestID(writer *client.Client, requestID string, operation client.Operation) (client.WriteResult, error) {
	return callUntilAnswered(c, func() (client.WriteResult, error) {
		return writer.Write(c.ctx, operation, client.WithRequestID(requestID))
	})
}

// The stores restart after the first use, so that only their rows know the ID.
func TestReusedRequestIDIsRefusedOrTakesEffect(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	secrets, update := c.issueTokenOnEach(names), client.UpdateAccount{Name: names[0], Document: new([]byte("first"))}
	first, err := c.writeWithRequestID(c.operator, "used", update)
	require.NoError(t, err)
	require.NoError(t, c.KillNodes("a1", "b1", "c1"))
	c.startNodes("a1", "b1", "c1")

	for _, operation := range []client.Operation{client.RevokePrefix{Prefix: "app/"}, client.RevokeAccountTokens{Account: names[0]}} {
		_, err := c.writeWithRequestID(c.operator, "used", operation)
		require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(err), "operation=%+v", operation)
	}
	c.requireValid(secrets[0])
	c.requireValid(secrets[1])

	_, err = c.writeWithRequestID(c.operator, "used", client.RevokeAccountTokens{Account: names[1]})
	require.NoError(t, err)
	c.requireInvalid(secrets[1], client.InvalidRevoked)
	repeated, err := c.writeWithRequestID(c.operator, "used", update)
	require.NoError(t, err)
	require.Equal(t, first, repeated)
}

func TestConcurrentWritesToAnAccountWithOneIDAreNotBothExecuted(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	writers := []*client.Client{c.openGatewayClient("a1"), c.openGatewayClient("b1")}
	for round := range 20 {
		var writes sync.WaitGroup
		reasons := make([]client.ErrorReason, len(writers))
		for index, writer := range writers {
			writes.Go(func() {
				update := client.UpdateAccount{Name: ledgerAccount, Document: new(fmt.Append(nil, index))}
				_, err := c.writeWithRequestID(writer, fmt.Sprint("round-", round), update)
				reasons[index] = client.ReasonOf(err)
			})
		}
		writes.Wait()
		require.ElementsMatch(t, []client.ErrorReason{client.ReasonOf(nil), client.ReasonRequestIDReused}, reasons)
	}
}

func TestBatchThatIsRepeatedInPartAppliesNothingTwice(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	batch := []client.Operation{client.RevokeAccountTokens{Account: names[0]}, client.RevokeAccountTokens{Account: names[1]}}
	_, err := c.operator.WriteBatch(c.ctx, batch, client.WithRequestID("batch"))
	require.NoError(t, err)
	secrets := c.issueTokenOnEach(names)

	_, err = c.writeWithRequestID(c.operator, "batch", batch[1])
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(err))
	c.requireValid(secrets[1])
}

// Only a repeat is exempt from the limit. The row that the batch finds on its first shard is that of another request.
func TestReusedRequestIDDoesNotLiftTheLimitOnLifetimes(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	_, id := client.GenerateToken(names[1], time.Now().Add(2000*day))
	batch := []client.Operation{client.RevokeAccountTokens{Account: names[0]}, client.IssueToken{Account: names[1], TokenID: id}}
	_, err := c.writeWithRequestID(c.operator, "used", batch[0])
	require.NoError(t, err)

	results, _ := callUntilAnswered(c, func() ([]client.BatchResult, error) {
		return c.operator.WriteBatch(c.ctx, batch, client.WithRequestID("used"))
	})
	// The leader's own limit, which may be higher than the cluster's, would reject the issuance alone.
	for _, result := range results {
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(result.Err))
	}
}

// The next run of a job and a repeat after a renewal send the same bytes, so neither is executed or acknowledged.
func TestRepeatWithAnotherTokenOfTheSameAccountTakesEffectOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	firstToken := c.createAccountWithToken("admin", "tessaly:revoke").Token
	renewedToken := c.commitWrite(client.IssueToken{Account: "admin", Scopes: []string{"tessaly:revoke"}}).Token
	admin, revocation := c.openAdminClient("a1", firstToken), client.RevokeAccountTokens{Account: ledgerAccount}
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("b1"))
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+renewedToken)
	for requestID, expectedError := range map[string]string{
		"step-1": "committed an identical request", c.generateUnsentRequestID(admin, revocation): "began with another admin token",
	} {
		_, err := c.writeWithRequestID(admin, requestID, revocation)
		require.NoError(t, err)
		secret := c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token
		c.waitUntil(func() error {
			_, err := service.RevokeAccountTokens(ctx, &tessalyv1.RevokeAccountTokensRequest{RequestId: requestID, Account: ledgerAccount})
			if require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err)); strings.Contains(err.Error(), expectedError) {
				return nil
			}
			return err
		})
		c.requireValid(secret)
	}
}

// The gateway's last commit time is then older than registry.MaxKnownCommitAge.
func TestWritesResumeAfterAForwardStepOrALongOutage(t *testing.T) {
	const step = registry.MaxKnownCommitAge + time.Minute
	c, stores := startCluster(t, devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}), []string{"a1", "b1", "c1"}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	writer, revocation := c.openGatewayClient("gateway-a1"), client.RevokeAccountTokens{Account: ledgerAccount}
	first, err := c.writeWithRequestID(writer, "first", revocation)
	require.NoError(t, err)
	setClocks := func(offset time.Duration, namePrefix string) {
		for _, name := range stores {
			require.NoError(t, c.SetClockOffset(c.ctx, namePrefix+name, offset))
		}
	}
	setClocks(step, "")
	setClocks(step, "gateway-")
	repeated, err := c.writeWithRequestID(writer, "first", revocation)
	require.NoError(t, err)
	require.Equal(t, first, repeated)

	secret := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: day}).Token
	require.NoError(t, c.KillNodes(stores...))
	setClocks(2*step, "gateway-")
	for _, name := range stores {
		require.NoError(t, c.SetStartClockOffset(name, 2*step))
	}
	c.startNodes(stores...)
	_, err = c.writeWithRequestID(writer, "second", revocation)
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
}
