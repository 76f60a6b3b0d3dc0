package tests

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/store/statedb"
)

// recoveryOutput holds the JSON fields of every recovery command.
type recoveryOutput struct {
	AwaitsVault      bool      `json:"awaits_vault"`
	UnreachableNodes []string  `json:"unreachable_nodes"`
	MissingSince     time.Time `json:"missing_since"`
	MissingUntil     time.Time `json:"missing_until"`
	Shards           []struct {
		Shard         uint32   `json:"shard"`
		Epoch         uint64   `json:"epoch"`
		State         string   `json:"state"`
		Source        string   `json:"source"`
		PendingCopies []string `json:"pending_copies"`
		AwaitedStores []string `json:"awaited_stores"`
	} `json:"shards"`
}

func (r commandRunner) runRecoveryCommand(expectedExitCode int, args ...string) (output recoveryOutput) {
	r.t.Helper()
	r.decodeJSON(&output, expectedExitCode, append([]string{"--timeout", "1m", "--yes", "recovery"}, args...)...)
	return output
}

func (o recoveryOutput) requireShards(t *testing.T, expectedState, expectedSourcePrefix string) {
	t.Helper()
	require.NotEmpty(t, o.Shards)
	for _, shard := range o.Shards {
		require.Equal(t, expectedState, shard.State, "shard=%d", shard.Shard)
		require.True(t, strings.HasPrefix(shard.Source, expectedSourcePrefix), "shard=%d source=%s", shard.Shard, shard.Source)
	}
}

// waitForQuarantine returns the status once every recovered shard serves on every running node.
func (c *restoreCluster) waitForQuarantine(expectedSourcePrefix string, lostWrite client.WriteResult) recoveryOutput {
	c.t.Helper()
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(c.t, "quarantined", expectedSourcePrefix)
	require.WithinRange(c.t, lostWrite.CommitTime, status.MissingSince.Add(time.Nanosecond), status.MissingUntil)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	return status
}

func (c *restoreCluster) acceptLoss(status recoveryOutput) {
	c.t.Helper()
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--missing-since", formatTime(status.MissingSince)).requireShards(c.t, "accepted", "")
}

// requireQuarantined requires that every gateway refuses the secrets and a new token of account, although it answers for
// a new account of that shard.
func (c *restoreCluster) requireQuarantined(account string, secrets ...string) {
	c.t.Helper()
	newAccount := fmt.Sprint("quarantine/", time.Now().UnixNano())
	for c.GetShard(newAccount) != c.GetShard(account) {
		newAccount = fmt.Sprint("quarantine/", time.Now().UnixNano())
	}
	c.requireValid(c.createAccountWithToken(newAccount).Token)
	secrets = append(slices.Clip(secrets), c.commitWrite(client.IssueToken{Account: account}).Token)
	for _, name := range c.listGateways() {
		connection := c.dialGateway(name)
		for index, secret := range secrets {
			response, err := sendCheck(c.ctx, connection, secret)
			require.Equal(c.t, client.ReasonUnavailable, client.ReasonOf(err), "gateway=%s token=%d response=%v", name, index, response)
		}
	}
}

// watchNeverValid checks secret on every gateway until stop is called, and fails the test on a valid answer.
func (c *restoreCluster) watchNeverValid(secret string) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	for _, name := range c.listGateways() {
		connection := c.dialGateway(name)
		goroutines.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(monitorCheckInterval) {
				if response, _ := sendCheck(ctx, connection, secret); response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID {
					c.t.Errorf("gateway=%s: a revoked token is valid", name)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		goroutines.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// replaceDisks restarts the named stores with empty data directories, and keeps the old ones for RestoreData.
func (c *restoreCluster) replaceDisks(names ...string) {
	require.NoError(c.t, c.KillNodes(names...))
	for _, name := range names {
		require.NoError(c.t, c.SaveData(name))
		require.NoError(c.t, c.WipeData(name))
	}
	c.startNodes(names...)
}

// waitUntilListening waits for nodes that cannot become ready.
func (c *restoreCluster) waitUntilListening(names ...string) {
	for _, name := range names {
		c.waitUntil(func() error {
			_, err := c.GetNodeStatus(c.ctx, name)
			return err
		})
	}
}

// waitUntilLost waits until a dry run finds expectedCount lost shards and exactly the expected unreachable nodes.
func (c *restoreCluster) waitUntilLost(expectedCount int, expectedUnreachable ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		var plan recoveryOutput
		stdout, err := c.liveRunner.buildCommand("--json", "recovery", "force", "--dry-run").Output()
		if err := cmp.Or(err, json.Unmarshal(stdout, &plan)); err != nil {
			return fmt.Errorf("%w: %s", err, stdout)
		}
		if len(plan.Shards) != expectedCount || !slices.Equal(plan.UnreachableNodes, expectedUnreachable) {
			return fmt.Errorf("plan=%+v, expected %d shards and unreachable_nodes=%v", plan, expectedCount, expectedUnreachable)
		}
		return nil
	})
}

// replaceLiveCA gives every stopped live node, and the operator, a certificate of a new CA with the same cluster ID.
func (c *restoreCluster) replaceLiveCA() {
	directory := provision.Directory(c.Directory())
	cluster := provision.Cluster{ID: c.Manifest().ClusterID, VaultCAFile: c.Manifest().VaultCAFile}
	for _, name := range c.listGateways() {
		node, err := config.LoadNode(directory.NodeConfigFile(name))
		require.NoError(c.t, err)
		cluster.Nodes = append(cluster.Nodes, *node)
	}
	require.NoError(c.t, os.Remove(directory.CAFile()))
	require.NoError(c.t, os.Remove(directory.CAKeyFile()))
	_, err := provision.InitializeCluster(directory, cluster)
	require.NoError(c.t, err)
	c.operator = c.openClient(func(*client.Options) {})
}

// registryContent is everything that a caller can observe under "data/".
type registryContent struct {
	Accounts []client.Account
	Tokens   []client.Token
	Checks   []client.CheckResult
}

// writeEveryKindOfRow returns the secrets of tokens in every state.
func (c *restoreCluster) writeEveryKindOfRow() (secrets []string) {
	for index := range 40 {
		// The names differ in length, because the vault's index orders some rows by length first.
		name := fmt.Sprintf("data/%d/%s", index%10, strings.Repeat("x", 1+index*7%11)+fmt.Sprint(index))
		c.commitWrite(client.CreateAccount{Name: name, Scopes: []string{"read", "write"}, Document: []byte(strings.Repeat(name, index*100))})
		first := c.commitWrite(client.IssueToken{Account: name, Scopes: []string{"read"}, Audiences: []string{name}, Document: []byte(name)})
		secrets = append(secrets, first.Token, c.commitWrite(client.IssueToken{Account: name}).Token)
		c.commitWrite([]client.Operation{
			client.RevokeToken{TokenID: first.TokenID}, client.DeleteToken{TokenID: first.TokenID}, client.RevokeAccount{Name: name},
			client.RevokeAccountTokens{Account: name}, client.RevokePrefix{Prefix: name}, client.DeleteAccount{Name: name},
			client.UpdateAccount{Name: name, Disabled: new(true)}, client.UpdateToken{TokenID: first.TokenID, Document: []byte("updated")},
		}[index%8])
	}
	return secrets
}

func (c *restoreCluster) readContent(secrets []string) (content registryContent) {
	for _, name := range c.listAccountNames("data/") {
		account, err := c.operator.GetAccount(c.ctx, name)
		require.NoError(c.t, err)
		content.Accounts = append(content.Accounts, account)
		for listed, err := range c.operator.ListTokens(c.ctx, name) {
			require.NoError(c.t, err)
			token, err := c.operator.GetToken(c.ctx, listed.ID)
			require.NoError(c.t, err)
			content.Tokens = append(content.Tokens, token)
		}
	}
	for _, secret := range secrets {
		content.Checks = append(content.Checks, c.checkUntilAnswered(c.operator, secret))
	}
	return content
}

func TestRebuildFromTheVaultAlone(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	secrets := c.writeEveryKindOfRow()
	expected := c.readContent(secrets)
	deleted := c.createAccountWithToken("old/deleted")
	c.commitWrite(client.DeleteAccount{Name: "old/deleted"})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(subject.CommitTime)

	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	lostRevocation := c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	lostToken := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	require.NoError(t, c.KillNodes(c.listGateways()...))
	c.replaceLiveCA()
	c.replaceDisks(c.listGateways()...)
	c.startNodes(c.listVaultNodes()...)
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listVaultNodes()...))
	stopWatching := c.watchNeverValid(subject.Token)

	c.vaultRunner.runRecoveryCommand(exitFailure, "approve")
	output, _ := c.liveRunner.buildCommand("--yes", "recovery", "rebuild", "--shards", fmt.Sprint(testShardCount), "--voters-per-zone", "2").CombinedOutput()
	require.Contains(t, string(output), "voters_per_zone=2")
	require.True(t, c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", fmt.Sprint(testShardCount)).AwaitsVault)
	c.liveRunner.runRecoveryCommand(exitSuccess, "status").requireShards(t, "awaiting_vault", "")
	c.liveRunner.runRecoveryCommand(exitUsage, "approve")
	// The wait for approval, and later the quarantine, survive a crash of every node.
	c.restartLiveNodes()
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve").requireShards(t, "forming", "vault:")
	c.waitForQuarantine("vault:", lostRevocation)
	c.restartLiveNodes()
	status := c.waitForQuarantine("vault:", lostRevocation)

	c.requireQuarantined(ledgerAccount, append(secrets, subject.Token, lostToken.Token)...)
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	c.waitUntil(func() error {
		_, err := service.RotateToken(c.ctx, &tessalyv1.RotateTokenRequest{TokenId: subject.TokenID, RequestId: "rotate"})
		require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err), "error=%v", err)
		return expectTrue(strings.Contains(err.Error(), "quarantine"), "error=%v, expected the shard's answer", err)
	})
	c.liveRunner.runRecoveryCommand(exitFailure, "accept", "--missing-since", formatTime(status.MissingSince.Add(time.Nanosecond)))
	c.requireQuarantined(ledgerAccount, subject.Token)
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.acceptLoss(status)
	c.requireInvalid(subject.Token, reasonRevoked)
	c.requireInvalid(lostToken.Token, tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN)
	require.Equal(t, expected, c.readContent(secrets))

	for _, vaultCopy := range c.waitForArchive(time.Now()) {
		require.Len(t, vaultCopy.Gaps, testShardCount)
	}
	stdout, _ := c.vaultRunner.buildCommand("--json", "vault", "status").Output()
	require.Contains(t, string(stdout), "epoch_boundary")
	require.NotContains(t, string(stdout), "entries_missing")
	_, stderr := c.runner.runText(exitFailure, "restore", "plan", "--prefix", "old/", "--to", formatTime(lostRevocation.CommitTime))
	require.Contains(t, stderr, "restorable intervals")
	c.restorePrefix("old/", deleted.CommitTime)
	c.requireValid(deleted.Token)
	stopWatching()
}

func (c *restoreCluster) restartLiveNodes() {
	require.NoError(c.t, c.KillNodes(c.listGateways()...))
	c.startNodes(c.listGateways()...)
	c.waitUntilListening(c.listGateways()...)
}

// Stores a1 and b1 are lost. The surviving store or the vault has one revocation, and only the gateways have another.
func TestForcedRecoveryUsesTheNewestCopy(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"store:c1", "vault:"} {
		t.Run(source, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{GatewaysPerZone: 1})
			c.liveRunner.runRecoveryCommand(exitFailure, "force")
			secrets := c.writeEveryKindOfRow()
			expected := c.readContent(secrets)
			kept, subject := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
			if source == "vault:" {
				require.NoError(t, c.KillNodes("c1"))
				c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: kept.TokenID}).CommitTime)
				require.NoError(t, c.KillNodes(c.listVaultNodes()...))
			} else {
				// Without b1, an acknowledged write is in the log of c1, although c1 may not know that it committed.
				require.NoError(t, c.KillNodes(append(c.listVaultNodes(), "b1")...))
				c.commitWrite(client.RevokeToken{TokenID: kept.TokenID})
				require.NoError(t, c.KillNodes("c1"))
				require.NoError(t, c.ClearRuntimeDirectory("c1"))
				c.startNodes("b1")
			}
			lostRevocation := c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
			stopWatching := c.watchNeverValid(subject.Token)
			c.replaceDisks("a1", "b1")
			c.startNodes(append(c.listVaultNodes(), "c1")...)
			require.NoError(t, c.WaitUntilReady(c.ctx, c.listVaultNodes()...))
			c.waitUntilLost(testShardCount)

			require.True(t, c.liveRunner.runRecoveryCommand(exitSuccess, "force").AwaitsVault)
			c.liveRunner.runRecoveryCommand(exitFailure, "force")
			c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
			status := c.waitForQuarantine("", lostRevocation)
			require.True(t, strings.HasPrefix(status.Shards[c.GetShard(ledgerAccount)].Source, source), "status=%+v", status)
			if source == "vault:" {
				// The vault's state has replaced the seed's. How much of the history c1 had depends on timing.
				c.requireAbandonedSequence("c1", c.GetShard(ledgerAccount), 1)
			}
			c.requireQuarantined(ledgerAccount, kept.Token, subject.Token)
			for id, expectedState := range map[string]client.RecordState{kept.TokenID: client.StateRevoked, subject.TokenID: client.StateQuarantined} {
				token, err := c.operator.GetToken(c.ctx, id)
				require.NoError(t, err)
				require.Equal(t, expectedState, token.State)
			}

			stopWatching()
			c.acceptLoss(status)
			c.requireInvalid(kept.Token, reasonRevoked)
			// The gateways that had received this revocation agree with those that had not.
			c.requireValid(subject.Token)
			require.Equal(t, expected, c.readContent(secrets))
			c.waitForArchive(time.Now())
		})
	}
}

// The old disks of a1 and b1 are a quorum of the abandoned history, in which the token is valid.
func TestOldDisksCannotServeAfterAForcedRecovery(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitUntil(func() error {
		if applied, expected := c.getReplica("c1", ledgerAccount).GetAppliedIndex(), c.getReplica("a1", ledgerAccount).GetCommitIndex(); applied < expected {
			return fmt.Errorf("applied_index=%d, expected %d", applied, expected)
		}
		return nil
	})
	require.NoError(t, c.KillNodes("c1"))
	lostToken := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(testShardCount)
	require.False(t, c.liveRunner.runRecoveryCommand(exitSuccess, "force").AwaitsVault)
	c.waitForQuarantine("store:c1", lostToken)
	require.NoError(t, c.KillNodes("a1"))
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.watchNeverValid(subject.Token)
	c.watchNeverValid(lostToken.Token)

	require.NoError(t, c.KillNodes("b1"))
	for _, name := range []string{"a1", "b1"} {
		require.NoError(t, c.RestoreData(name))
	}
	c.startNodes("a1", "b1")
	c.waitUntilLost(testShardCount)
	registryClient := c.openGatewayClient("a1")
	requireRefusals(c.testCluster, map[string]func(context.Context) error{"write": func(ctx context.Context) error {
		_, err := registryClient.Write(ctx, client.CreateAccount{Name: "abandoned"})
		return err
	}})

	// The second recovery must still state the interval of the first, which nobody has accepted.
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.acceptLoss(c.waitForQuarantine("store:c1", lostToken))
	c.requireInvalid(subject.Token, reasonRevoked)
	c.requireInvalid(lostToken.Token, tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN)

	// Only the old disks have the acknowledged issuance.
	for _, name := range []string{"a1", "b1"} {
		c.requireAbandonedSequence(name, c.GetShard(ledgerAccount), lostToken.Revision)
	}
}

// requireAbandonedSequence requires that the store has kept one abandoned replica of the shard, which includes sequence.
func (c *restoreCluster) requireAbandonedSequence(name string, shard uint32, sequence uint64) {
	paths, err := filepath.Glob(filepath.Join(c.getNode(name).DataDirectory, "abandoned", fmt.Sprintf("shard-%04d-sequence-*", shard)))
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1, "store=%s", name)
	// The store has the database open while it sends its revocations.
	epochs := map[uint32]uint64{}
	for _, recovered := range c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards {
		epochs[recovered.Shard] = recovered.Epoch
	}
	c.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(paths[0], fmt.Sprint("merged-into-epoch-", epochs[shard])))
		return err
	})
	db, err := statedb.Open(statedb.Options{Directory: paths[0], FS: vfs.Default, CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, db.Close()) }()
	state, err := db.ReadAppliedState(shard)
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, state.GetPosition().GetSequence(), sequence, "store=%s", name)
}

// Two paused stores resume with a leader, a quorum and leases of the abandoned history in memory.
func TestForcedRecoveryLeavesOtherShardsAndFencesPausedStores(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{EnableLeases: true, DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	otherAccount := "other"
	for c.GetShard(otherAccount) == c.GetShard(ledgerAccount) {
		otherAccount += "x"
	}
	monitor, _ := c.startMonitor(otherAccount)
	subject := c.createAccountWithToken(ledgerAccount)
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	survivor, paused := voters[2], voters[:2]
	c.pinLeader(ledgerAccount, paused[0])
	for _, name := range paused {
		require.NoError(t, c.PauseNode(name))
	}
	c.waitUntilLost(1, paused...)
	plan := c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	require.Equal(t, c.GetShard(ledgerAccount), plan.Shards[0].Shard)
	monitor.waitForAnswers(survivor)
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	status.requireShards(t, "quarantined", "store:"+survivor)
	require.Len(t, status.Shards, 1)
	c.acceptLoss(status)
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})

	c.watchNeverValid(subject.Token)
	for _, name := range paused {
		require.NoError(t, c.ResumeNode(name))
	}
	c.requireInvalid(subject.Token, reasonRevoked)
	monitor.waitForAnswers(c.listGateways()...)
}

func TestTimelineSuggestsTheTimeThatUndoesAnIncident(t *testing.T) {
	const accountCount = 300
	c := startIdleRestoreCluster(t, devcluster.Options{})
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: fmt.Sprint("payments/", index)} })
	first := c.commitWrite(client.DeleteAccount{Name: "payments/0"})
	c.waitForArchive(c.writeInBulk(accountCount-1, func(index int) client.Operation { return client.DeleteAccount{Name: fmt.Sprint("payments/", index+1)} }))

	var timeline struct {
		SuggestedTime time.Time `json:"suggested_time"`
	}
	c.vaultRunner.decodeJSON(&timeline, exitSuccess, "vault", "timeline", "--prefix", "payments/")
	require.Equal(t, first.CommitTime.UnixNano()-1, timeline.SuggestedTime.UnixNano())
	c.restorePrefix("payments/", timeline.SuggestedTime)
	require.Len(t, c.listAccountNames("payments/"), accountCount)

	c.waitForArchive(time.Now())
	stdout, _ := c.vaultRunner.runText(exitSuccess, "vault", "history", "payments/0")
	require.Regexp(t, `(?s)restore .*delete_account +operator:operator +account +deleted.*create_account`, stdout)
}
