package tests

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	writerCount = 12
	// writesBeforeKill is the number of acknowledged writes that precede each kill.
	writesBeforeKill = 300
)

// writeHistory is what one writer knows about its own account.
type writeHistory struct {
	account string
	// acknowledgedVersion is the document of the last acknowledged update. The next may have committed.
	acknowledgedVersion int
	validTokens         []string
	revokedTokens       []string
}

// writeUntilFailure issues, revokes and updates in turn. It records only acknowledged writes.
func (h *writeHistory) writeUntilFailure(ctx context.Context, registryClient *client.Client, writeCount *atomic.Int64) error {
	for {
		issued, err := registryClient.Write(ctx, client.IssueToken{Account: h.account})
		if err != nil {
			return err
		}
		h.validTokens = append(h.validTokens, issued.Token)
		if issued, err = registryClient.Write(ctx, client.IssueToken{Account: h.account}); err != nil {
			return err
		}
		if _, err = registryClient.Write(ctx, client.RevokeToken{TokenID: issued.TokenID}); err != nil {
			return err
		}
		h.revokedTokens = append(h.revokedTokens, issued.Token)
		document := fmt.Append(nil, h.acknowledgedVersion+1)
		if _, err = registryClient.Write(ctx, client.UpdateAccount{Name: h.account, Document: &document}); err != nil {
			return err
		}
		h.acknowledgedVersion++
		writeCount.Add(4)
	}
}

func (h *writeHistory) verify(c *testCluster, registryClient *client.Client) {
	account, err := registryClient.GetAccount(c.ctx, h.account)
	require.NoError(c.t, err)
	require.Contains(c.t, []string{fmt.Sprint(h.acknowledgedVersion), fmt.Sprint(h.acknowledgedVersion + 1)}, string(account.Document))
	for _, secret := range h.validTokens {
		result := c.checkUntilAnswered(registryClient, secret)
		require.True(c.t, result.Valid, "account=%s, reason=%s", h.account, result.Reason)
	}
	for _, secret := range h.revokedTokens {
		result := c.checkUntilAnswered(registryClient, secret)
		require.Equal(c.t, client.CheckResult{Reason: reasonRevoked}, result, "account=%s", h.account)
	}
}

// killAllDuringWrites kills every node while writers are running, and returns their histories.
func killAllDuringWrites(c *testCluster, prefix string) []*writeHistory {
	ctx, cancel := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var writeCount atomic.Int64
	histories := make([]*writeHistory, writerCount)
	for index := range histories {
		history := &writeHistory{account: fmt.Sprintf("%s/%d", prefix, index)}
		histories[index] = history
		c.commitWrite(client.CreateAccount{Name: history.account, Document: []byte("0")})
		writers.Go(func() {
			if err := history.writeUntilFailure(ctx, c.operator, &writeCount); ctx.Err() == nil {
				c.t.Errorf("account=%s: a write failed before the writers were stopped: %v", history.account, err)
			}
		})
	}
	expected := writeCount.Load() + writesBeforeKill
	c.waitUntil(func() error {
		if actual := writeCount.Load(); actual < expected {
			return fmt.Errorf("write_count=%d, expected %d", actual, expected)
		}
		return nil
	})
	require.NoError(c.t, c.KillNodes(c.listGateways()...))
	return histories
}

func TestKillingEveryProcessLosesNoAcknowledgedWrite(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		var histories []*writeHistory
		for _, failure := range []string{"crash", "reboot"} {
			histories = append(histories, killAllDuringWrites(c, failure)...)
			for _, name := range c.listGateways() {
				if failure == "reboot" {
					require.NoError(t, c.ClearRuntimeDirectory(name))
				}
				c.startNodes(name)
			}
			require.NoError(t, c.WaitUntilReady(c.ctx))
		}
		for _, name := range c.listGateways() {
			registryClient := c.openGatewayClient(name)
			var verifiers sync.WaitGroup
			for _, history := range histories {
				verifiers.Go(func() {
					t.Run(name+"/"+history.account, func(t *testing.T) { history.verify(c.withTest(t), registryClient) })
				})
			}
			verifiers.Wait()
		}
	})
}

// Checks continue throughout the start-up. See https://github.com/keycloak/keycloak/issues/31296.
func TestRevocationSurvivesARebootOfEveryNode(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		monitor.revokeToken(token, "a1")
		require.NoError(t, c.KillNodes(c.listGateways()...))
		for _, name := range c.listGateways() {
			require.NoError(t, c.ClearRuntimeDirectory(name))
			c.startNodes(name)
		}
		monitor.waitForAnswers(c.listGateways()...)
		c.requireInvalid(token.Token, reasonRevoked)
	})
}

func TestRollingRestartKeepsServing(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 6})
	monitor, token := c.startMonitor(ledgerAccount)
	for index, name := range c.listGateways() {
		require.NoError(t, c.StopNodes(name))
		issued := c.commitWrite(client.IssueToken{Account: ledgerAccount})
		if index == 2 {
			monitor.revokeToken(token, "a1")
		}
		c.startNodes(name)
		require.NoError(t, c.WaitUntilReady(c.ctx))
		c.requireValid(issued.Token)
	}
	monitor.waitForAnswers(c.listGateways()...)
}

// Only a1 and c1 have the revocation. Then a1 dies and c1 returns with a disk that lacks it, so b1 and
// c1 are a majority that knows nothing of it. They must wait for a1 instead of electing a leader.
func TestLostDiskDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(*testCluster) error{
		"old disk":   func(c *testCluster) error { return c.RestoreData("c1") },
		"empty disk": func(c *testCluster) error { return c.WipeData("c1") },
		"lost log": func(c *testCluster) error {
			c.removeDataFiles("c1", "raft")
			return nil
		},
		"lost log after a reboot": func(c *testCluster) error {
			c.removeDataFiles("c1", "raft")
			return c.ClearRuntimeDirectory("c1")
		},
		"old disk after a reboot": func(c *testCluster) error {
			require.NoError(c.t, c.ClearRuntimeDirectory("c1"))
			return c.RestoreData("c1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			monitor, token := c.startMonitor(ledgerAccount)
			require.NoError(t, c.KillNodes("c1"))
			require.NoError(t, c.SaveData("c1"))
			c.startNodes("c1")
			require.NoError(t, c.WaitUntilReady(c.ctx))
			require.NoError(t, c.KillNodes("b1"))
			monitor.revokeToken(token, "a1")

			require.NoError(t, c.KillNodes("a1", "c1"))
			require.NoError(t, loseDisk(c))
			c.startNodes("b1", "c1")
			for _, name := range []string{"b1", "c1"} {
				c.waitUntil(func() error {
					_, err := c.GetNodeStatus(c.ctx, name)
					return err
				})
			}
			for start := time.Now(); time.Since(start) < refusalTimeout; time.Sleep(pollInterval) {
				require.Empty(t, c.GetLeaders(c.ctx)[c.GetShard(ledgerAccount)], "a leader was elected without the revocation")
			}
			for _, name := range []string{"b1", "c1"} {
				registryClient := c.openGatewayClient(name)
				requireRefusals(c, map[string]func(context.Context) error{name + " check": func(ctx context.Context) error {
					_, err := registryClient.Check(ctx, token.Token)
					return err
				}})
			}

			c.startNodes("a1")
			monitor.waitForAnswers(c.listGateways()...)
			c.requireInvalid(token.Token, reasonRevoked)
		})
	}
}
