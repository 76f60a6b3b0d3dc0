package tests

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRepeatedIssuanceDoesNotEscapeALostRevocationOfItsName(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"vault", "store"} {
		t.Run(source, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: source == "store", ShardCount: 1})
			c.commitWrite(client.CreateAccount{Name: "by/name"})
			c.commitWrite(client.CreateAccount{Name: "by/prefix"})
			c.stopC1WithEveryWrite()
			early, late := c.commitWrite(client.IssueToken{Account: "by/name"}), c.commitWrite(client.IssueToken{Account: "by/prefix"})
			deleted := c.commitWrite(client.IssueToken{Account: "by/name"})
			c.commitWrite(client.DeleteToken{TokenID: deleted.TokenID})
			c.commitWrite(client.RevokeAccountTokens{Account: "by/name"})
			c.commitWrite(client.RevokePrefix{Prefix: "by/p"})
			unrevoked := c.commitWrite(client.IssueToken{Account: "by/name"})
			if source == "vault" {
				c.waitForArchive(unrevoked.CommitTime)
				require.NoError(t, c.KillNodes(c.listVaultNodes()...))
			}
			c.forceRecoveryFromC1()
			service := tessalyv1.NewRegistryServiceClient(c.dialGateway("c1"))
			repeatIssuance := func(account string, lost client.WriteResult) error {
				_, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.WriteResult, error) {
					return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: account, TokenId: lost.TokenID, RequestId: lost.TokenID})
				})
				return err
			}
			require.NoError(t, repeatIssuance("by/name", early))
			require.NoError(t, repeatIssuance("by/name", deleted))

			if source == "vault" {
				c.startVaultNodes(c.listVaultNodes()...)
			} else {
				c.waitUntilSafeToStopAZone()
				require.NoError(t, c.KillNodes("a1"))
				require.NoError(t, c.RestoreData("a1"))
				c.startNodes("a1")
			}
			c.waitUntilRevoked(early.TokenID)
			c.waitUntilRevoked(deleted.TokenID)
			require.ErrorContains(t, repeatIssuance("by/prefix", late), "was revoked")
			require.NoError(t, repeatIssuance("by/name", unrevoked))
		})
	}
}

// The gateway still repeats an attempt that its caller has abandoned for another gateway.
func TestAttemptFromBeforeARecoveryHasNoEffect(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount, Disabled: true})
	attemptTime := strconv.FormatInt(time.Now().Add(-time.Second).UnixNano(), 10)
	c.stopC1WithEveryWrite()
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(1)
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("c1"))
	result := make(chan error, 1)
	go func() {
		_, err := service.UpdateAccount(c.ctx, &tessalyv1.UpdateAccountRequest{Name: ledgerAccount, Disabled: new(false)})
		result <- err
	}()
	c.waitUntil(func() error {
		return expectTrue(len(result) > 0 || c.readMetric("c1", "tessaly_gateway_reserved_bytes") > 0, "the gateway has not admitted the write")
	})
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(<-result))
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	c.commitWrite(client.CreateAccount{Name: "later"})

	// This attempt has waited in the socket of a paused gateway, or in a proxy.
	_, err := service.UpdateAccount(metadata.AppendToOutgoingContext(c.ctx, tessalyv1.AttemptTimeMetadataKey, attemptTime), &tessalyv1.UpdateAccountRequest{Name: ledgerAccount, Disabled: new(false)})
	require.ErrorContains(t, err, "before the recovery")
	c.requireLedgerDisabled()
}

// Only the leader has logged the rotation. On its return it cannot tell whether that committed, so it sends the revocation.
func TestRepeatCompletesAnUnansweredRotationAcrossTrustedDisks(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	old := c.createAccountWithToken(ledgerAccount)
	leader := c.waitForLeader(ledgerAccount, c.listGateways()...)
	followers := slices.DeleteFunc(c.listGateways(), func(name string) bool { return name == leader })
	replacement, replacementID := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	rotate := func(service tessalyv1.RegistryServiceClient) error {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := service.RotateToken(ctx, &tessalyv1.RotateTokenRequest{TokenId: old.TokenID, NewTokenId: replacementID, RequestId: "rotate"})
		return err
	}
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway(leader))
	require.NoError(t, c.KillNodes(followers...))
	require.Error(t, rotate(service))
	require.NoError(t, errors.Join(c.KillNodes(leader), c.ClearRuntimeDirectory(followers[0]), c.ClearRuntimeDirectory(followers[1])))
	c.startNodes(followers...)
	c.trustOneShard()

	service = tessalyv1.NewRegistryServiceClient(c.dialGateway(followers[0]))
	c.waitUntil(func() error {
		err := rotate(service)
		require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err), "error=%v", err)
		return expectTrue(strings.Contains(err.Error(), "quarantine"), "error=%v, expected the shard's answer", err)
	})
	c.startNodes(leader)
	c.waitUntilListening(leader)
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.waitUntil(func() error {
		err := rotate(service)
		require.NotEqual(t, client.OutcomeRejected, client.OutcomeOf(err), "error=%v", err)
		return err
	})
	c.requireValid(replacement)
	c.requireInvalid(old.Token, reasonRevoked)
}

func TestReturnedStoreSendsOnlyTheRevocationOfALostRotation(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	old := c.createAccountWithToken(ledgerAccount)
	c.stopC1WithEveryWrite()
	replacement := c.commitWrite(client.RotateToken{TokenID: old.TokenID})
	c.forceRecoveryFromC1()
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.waitUntilSafeToStopAZone()

	require.NoError(t, errors.Join(c.KillNodes("a1"), c.RestoreData("a1")))
	c.startNodes("a1")
	c.waitUntilRevoked(old.TokenID)
	require.False(t, c.checkUntilAnswered(c.openGatewayClient("c1"), replacement.Token).Valid)
	c.commitWrite(client.RotateToken{TokenID: old.TokenID, NewTokenID: replacement.TokenID})
	require.True(t, c.checkUntilAnswered(c.openGatewayClient("c1"), replacement.Token).Valid)

	// A file in the place of a replica cannot be opened.
	require.NoError(t, os.MkdirAll(filepath.Join(c.getNode("c1").DataDirectory, "abandoned"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(c.getNode("c1").DataDirectory, "abandoned", "shard-0000-sequence-1"), nil, 0o600))
	c.waitUntilNodesReport("shard-0000-sequence-1", "c1")
}
