package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A client repeats a slow call. The stopped store stands for a voter that does not answer the repeat in time.
func TestRepeatedTrustDiskCallSkipsTheGroupsOfItsFirstAttempt(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilSafeToStopAZone()
	require.NoError(t, c.KillNodes("b1", "c1"))
	require.NoError(t, c.ClearRuntimeDirectory("b1"))
	c.startNodes("b1")
	service, request := tessalyv1.NewClusterServiceClient(c.dialGateway("a1")), &tessalyv1.ForceVerificationRequest{AllStores: true, ValidateOnly: true}
	c.waitUntil(func() error {
		plan, err := service.ForceVerification(c.ctx, request)
		request.PlanTopologyVersion = new(plan.GetTopologyVersion())
		return expectTrue(len(plan.GetGroups()) == 2, "plan=%v error=%v, expected 2 groups", plan, err)
	})
	c.trustDisks(nil)

	require.NoError(t, c.KillNodes("b1"))
	request.ValidateOnly = false
	repeat, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.ForceVerificationResponse, error) { return service.ForceVerification(c.ctx, request) })
	require.NoError(t, err)
	require.Empty(t, repeat.GetGroups())
	require.Empty(t, repeat.GetProblems())
}

func TestRepeatedForcedRecoveryCallSkipsTheGroupsOfItsFirstAttempt(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	c.waitUntilSafeToStopAZone()
	c.replaceDisks("a1", "b1")
	c.waitUntilLost(1)
	service, request := tessalyv1.NewRecoveryServiceClient(c.dialGateway("c1")), &tessalyv1.StartRecoveryRequest{ConfirmedShards: []uint32{0}, ValidateOnly: true}
	c.waitUntil(func() error {
		plan, err := service.StartRecovery(c.ctx, request)
		request.PlanTopologyVersion = new(plan.GetTopologyVersion())
		return expectTrue(len(plan.GetShards()) == 1, "plan=%v error=%v, expected 1 shard", plan, err)
	})
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--endpoint", c.getNode("c1").GRPCAddress)

	require.NoError(t, c.KillNodes("a1", "b1"))
	request.ValidateOnly = false
	repeat, err := callUntilAnswered(c.testCluster, func() (*tessalyv1.RecoveryPlan, error) { return service.StartRecovery(c.ctx, request) })
	require.NoError(t, err)
	require.Empty(t, repeat.GetShards())
	require.False(t, repeat.GetMetadataLost())
}
