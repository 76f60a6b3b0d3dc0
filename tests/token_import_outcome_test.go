package tests

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A proxy holds the first attempt, and another gateway rejects the second.
func TestImportWithAnAttemptInTransitIsNotRejected(t *testing.T) {
	const documentBytes = 8 << 10
	c := startCluster(t, devcluster.Options{})
	imported := describeImport(ledgerAccount, "secret")
	imported.Document = generateDocument(documentBytes)
	// On a busy machine the client may prefer the other gateway from the start.
	c.waitUntil(func() error {
		proxy := startHoldingProxy(t, c.getNode("a1").GRPCAddress)
		importer := c.openClient(func(options *client.Options) {
			options.Zone = "near"
			options.Endpoints = []client.Endpoint{{Address: proxy.address, Zone: "near"}, {Address: c.getNode("b1").GRPCAddress, Zone: "far"}}
		})
		_, err := importer.GetAccount(c.ctx, ledgerAccount)
		require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
		proxy.gate.Lock()
		defer proxy.gate.Unlock()
		expectedBytes := proxy.receivedBytes.Load() + documentBytes
		_, err = importer.ImportTokens(c.ctx, []client.ImportedToken{imported}, client.ImportOptions{})
		if receivedBytes := proxy.receivedBytes.Load(); receivedBytes < expectedBytes {
			return fmt.Errorf("received_bytes=%d, expected %d", receivedBytes, expectedBytes)
		}
		require.ErrorContains(t, err, "does not exist")
		require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
		return nil
	})
}

// To a gateway, a step of the clocks looks like a pause during which the import waited in its socket.
func TestImportOnAConnectionFromBeforeAPauseHasNoEffect(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	c.waitUntil(func() error {
		_, err := service.GetAccount(c.ctx, &tessalyv1.GetAccountRequest{Name: ledgerAccount})
		return err
	})
	c.stepClocks(requestExpiryStep)
	_, err := service.ImportTokens(c.ctx, &tessalyv1.ImportTokensRequest{Tokens: []*tessalyv1.ImportedToken{{Account: ledgerAccount, Sha256: client.ComputeSHA256("secret")}}})
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "error=%v", err)
	c.requireInvalid("secret", client.InvalidMalformed)
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
}

func TestImportThatAFullIndexRefusesBindsNothing(t *testing.T) {
	const shardCount = 12
	options := avoidElections(devcluster.Options{ShardCount: shardCount})
	options.ConfigOverrides["gateway.index_memory_limit"] = "64MiB"
	c := startCluster(t, options)
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	names := c.createAccountOnEveryShard()
	// The batches have several parts, so the limit is also reached in the middle of one.
	var refused []client.ImportedToken
	for index := 0; len(refused) == 0; {
		var batch []client.ImportedToken
		for ; len(batch) < 300; index++ {
			secret := fmt.Sprint("secret-", index)
			if digest, _ := token.ComputeImportedDigest(secret); digest.Slot().Shard(shardCount) != 0 {
				batch = append(batch, client.ImportedToken{Account: names[0], SHA256: client.ComputeSHA256(secret), Audiences: buildLongestNames(secret, 16)})
			}
		}
		results, _ := c.operator.ImportTokens(c.ctx, batch, client.ImportOptions{})
		for position, result := range results {
			if result.Err != nil {
				require.ErrorContains(t, result.Err, "gateway.index_memory_limit")
			}
			if client.OutcomeOf(result.Err) == client.OutcomeRejected {
				refused = append(refused, client.ImportedToken{Account: names[1], SHA256: batch[position].SHA256})
			}
		}
	}
	_, err := c.operator.ImportTokens(c.ctx, refused, client.ImportOptions{})
	require.NoError(t, err)
}

// The Go client, and so the agent, cannot send such a secret.
func TestSecretThatIsNotUTF8IsInvalidEverywhere(t *testing.T) {
	const secret = "caf\xe9-secret"
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
	require.Equal(t, client.InvalidMalformed, c.checkUntilAnswered(c.operator, secret).Reason)
	result := c.openProtocolCaller("a1", c.getOperatorFiles()).sendUntilAnswered(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+secret)
	require.Equal(t, http.StatusUnauthorized, result.statusCode)
}
