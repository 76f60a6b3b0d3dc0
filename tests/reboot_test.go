package tests

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The end of a1's log is not committed, but b1 and c1 cannot know that after a reboot.
func TestTwoVerifiedVotersServeWithoutTheLongestLog(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	monitor, token := c.startMonitor(ledgerAccount)
	c.waitUntil(func() error {
		c.startNodes("b1", "c1")
		c.pinLeader(ledgerAccount, "a1")
		registryClient := c.openGatewayClient("a1")
		c.checkUntilAnswered(registryClient, token.Token)
		require.NoError(t, c.KillNodes("b1", "c1"))
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := registryClient.Write(ctx, client.IssueToken{Account: ledgerAccount})
		require.Error(t, err)
		replica := c.getReplica("a1", ledgerAccount)
		return expectTrue(replica.GetLastIndex() > replica.GetCommitIndex(), "a1 stepped down before the write")
	})
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.SetNetworkDelay("zone-a", 300*time.Millisecond))
	for _, name := range c.listGateways() {
		require.NoError(t, c.ClearRuntimeDirectory(name))
		c.startNodes(name)
	}
	c.waitUntilVerified("b1", "c1")
	require.NoError(t, c.KillNodes("a1"))
	monitor.waitForAnswers("b1", "c1")
	monitor.revokeToken(token, "b1")
}

// startSlowCopyCluster returns a cluster in which a snapshot takes about a second per document of writeDocuments.
func startSlowCopyCluster(t *testing.T) *restoreCluster {
	overrides := maps.Clone(shortLogOptions.ConfigOverrides)
	overrides["raft.snapshot_rate"] = "64KiB"
	return startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1, ConfigOverrides: overrides})
}

func (c *restoreCluster) writeDocuments(count int) {
	for index := range count {
		document := make([]byte, 64<<10)
		_, _ = rand.Read(document)
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("documents/", index), Document: document})
	}
}

func TestRebootWhileAReplacedDiskIsCopiedNeedsNoOperator(t *testing.T) {
	c := startSlowCopyCluster(t)
	subject := c.createAccountWithToken(ledgerAccount)
	c.writeDocuments(400)
	c.replaceDisks("c1")
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, "a1")
		for _, replica := range status.GetStore().GetReplicas() {
			if slices.ContainsFunc(replica.GetVoters(), func(name string) bool { return !slices.Contains(c.listGateways(), name) }) {
				return fmt.Errorf("group=%d has voters=%v, expected none of a replaced disk", replica.GetGroup(), replica.GetVoters())
			}
		}
		replica := c.getReplica("a1", ledgerAccount)
		return errors.Join(err, expectTrue(slices.Contains(replica.GetLearners(), "c1"), "c1 is no learner"))
	})
	// A write follows the change that leaves the joint configuration.
	c.commitWrite(client.IssueToken{Account: ledgerAccount})

	require.NoError(t, c.KillNodes("b1"))
	require.NoError(t, c.ClearRuntimeDirectory("b1"))
	c.startNodes("b1")
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	require.Equal(t, []string{"a1", "b1"}, c.getReplica("b1", ledgerAccount).GetVoters())
	c.requireInvalid(subject.Token, reasonRevoked)
}

func TestStatusWaitsForAVoterThatNeedsASnapshot(t *testing.T) {
	c := startSlowCopyCluster(t)
	subject := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.StopNodes("a1"))
	c.writeDocuments(12)
	committed := c.getReplica(c.waitForLeader(ledgerAccount, "b1", "c1"), ledgerAccount).GetCommitIndex()
	for _, name := range []string{"b1", "c1"} {
		c.waitUntil(func() error {
			firstIndex := c.getReplica(name, ledgerAccount).GetFirstIndex()
			return expectTrue(firstIndex > committed-8, "node=%s first_index=%d, expected a truncated log", name, firstIndex)
		})
	}
	c.startNodes("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx, "a1"))
	var status struct {
		Healthy bool `json:"healthy"`
	}
	c.liveRunner.decodeJSON(&status, exitSuccess, "cluster", "status")
	if c.getReplica("a1", ledgerAccount).GetAppliedIndex() < committed {
		require.False(t, status.Healthy)
	}

	c.waitUntilSafeToStopAZone()
	require.GreaterOrEqual(t, c.getReplica("a1", ledgerAccount).GetAppliedIndex(), committed)
	require.NoError(t, c.StopNodes("b1"))
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
}
