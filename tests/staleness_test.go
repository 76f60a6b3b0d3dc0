package tests

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const snapshotsInstalledMetric = "tessaly_raft_installed_snapshots_total"

// No gateway caches what an earlier check returned. See https://github.com/openbao/openbao/issues/3505.
func TestEveryGatewayReturnsTheNewScopes(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		issued := c.createAccountWithToken(ledgerAccount, "ledger:read", "ledger:write")
		for name, response := range c.checkOnEveryGateway(issued.Token) {
			require.Equal(t, []string{"ledger:read", "ledger:write"}, response.GetScopes(), "gateway=%s", name)
		}
		c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Scopes: &[]string{"ledger:read"}})
		for name, response := range c.checkOnEveryGateway(issued.Token) {
			require.Equal(t, []string{"ledger:read"}, response.GetScopes(), "gateway=%s", name)
		}
	})
}

// A node that is 2 s behind never calls an acknowledged token unknown, whatever causes the lag. See
// https://github.com/hashicorp/consul-k8s/pull/887.
func TestLaggingNodeNeverDeniesANewToken(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		c.commitWrite(client.CreateAccount{Name: ledgerAccount})
		c.pinLeader(ledgerAccount, "a1")
		writer, connection := c.openGatewayClient("a1"), c.dialGateway("c1")
		for _, lag := range []struct {
			cause  string
			inject func() error
		}{
			{"apply", func() error { return c.SetApplyDelay(c.ctx, "c1", followerLag) }},
			{"fsync", func() error { return c.SetSyncDelay(c.ctx, "c1", followerLag) }},
			{"network", func() error { return c.SetNetworkDelay("c1", followerLag) }},
		} {
			require.NoError(t, lag.inject())
			issued, err := writer.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
			require.NoError(t, err)
			if response, err := sendCheck(c.ctx, connection, issued.Token); err == nil {
				require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetResult(), "cause=%s, response=%v", lag.cause, response)
			} else {
				require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "cause=%s, error=%v", lag.cause, err)
			}
			_, err = tessalyv1.NewRegistryServiceClient(connection).GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: issued.TokenID})
			if err != nil {
				require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "cause=%s, error=%v", lag.cause, err)
			}
		}
	})
}

// See https://github.com/devtron-labs/devtron/issues/4960.
func TestRecreatedAccountInheritsNoToken(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		first := c.createAccountWithToken(ledgerAccount)
		c.requireValid(first.Token)
		c.commitWrite(client.DeleteAccount{Name: ledgerAccount})
		second := c.createAccountWithToken(ledgerAccount)
		c.requireInvalid(first.Token, tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED)
		c.requireValid(second.Token)

		// A restarted gateway builds its index from stored rows instead of from the stream.
		require.NoError(t, c.KillNodes("b1"))
		c.startNodes("b1")
		c.requireInvalid(first.Token, tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED)
		c.requireValid(second.Token)
	})
}

// The revocation reaches c1 only inside a snapshot. See https://github.com/etcd-io/etcd/issues/13883.
func TestSnapshotInstallationKeepsARevocation(t *testing.T) {
	options := devcluster.Options{ConfigOverrides: map[string]any{
		"raft.retained_log_size": "64KiB", "raft.segment_size": "64KiB", "store.flush_interval": "100ms",
	}}
	runOnBothPaths(t, options, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		c.pinLeader(ledgerAccount, "b1")
		require.NoError(t, c.Isolate("c1"))
		// Appends that the proxy withholds arrive after healing. A leader that is elected during the cut
		// sends c1 only a probe, and none of the later entries.
		c.pinLeader(ledgerAccount, "a1")
		truncateLogsBeyond(c, c.getReplica("a1", ledgerAccount).GetLastIndex()+1)
		monitor.revokeToken(token, "a1")
		revocationIndex := c.getReplica("a1", ledgerAccount).GetLastIndex()
		truncateLogsBeyond(c, revocationIndex+1)
		installedBefore := c.readMetric("c1", snapshotsInstalledMetric)

		require.NoError(t, c.Heal())
		c.waitUntil(func() error {
			replica, installed := c.getReplica("c1", ledgerAccount), c.readMetric("c1", snapshotsInstalledMetric)
			if installed == installedBefore || replica.GetFirstIndex() <= revocationIndex {
				return fmt.Errorf("c1 has installed no snapshot beyond index=%d: %v", revocationIndex, replica)
			}
			return nil
		})
		monitor.waitForAnswers(c.listGateways()...)

		// A gateway that restarts while c1 leads loads its index from the installed state.
		c.pinLeader(ledgerAccount, "c1")
		require.NoError(t, c.KillNodes("b1"))
		c.startNodes("b1")
		monitor.waitForAnswers(c.listGateways()...)
		record, err := c.openGatewayClient("c1").GetToken(c.ctx, token.TokenID)
		require.NoError(t, err)
		require.Equal(t, tessalyv1.RecordState_RECORD_STATE_REVOKED, record.State)
	})
}

// truncateLogsBeyond writes incompressible documents until a1 and b1 have discarded the entry at index.
func truncateLogsBeyond(c *testCluster, index uint64) {
	writer := c.openGatewayClient("a1")
	for _, name := range []string{"a1", "b1"} {
		c.waitUntil(func() error {
			firstIndex := c.getReplica(name, ledgerAccount).GetFirstIndex()
			if firstIndex > index {
				return nil
			}
			document := make([]byte, 64<<10)
			_, _ = rand.Read(document)
			_, err := writer.Write(c.ctx, client.UpdateAccount{Name: ledgerAccount, Document: &document})
			require.NoError(c.t, err)
			return fmt.Errorf("node=%s: first_index=%d, expected more than %d", name, firstIndex, index)
		})
	}
}
