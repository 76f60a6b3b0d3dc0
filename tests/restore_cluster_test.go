package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

const (
	// longTokenTTL outlasts the clock step that makes the sweep run.
	longTokenTTL            = 30 * 24 * time.Hour
	backgroundWriteInterval = 5 * time.Millisecond
	bulkBatchSize           = 1000
)

// restoreCluster is a cluster with a vault. Until the test ends it receives writes under "background/", and
// checks of every token that was passed to watchRevoked.
type restoreCluster struct {
	*testCluster
	// liveRunner and vaultRunner have one profile each, and runner has both.
	liveRunner, vaultRunner, runner commandRunner

	// clockStepCount grows when setLiveClockOffset starts and when it ends, so it is odd during a step.
	clockStepCount atomic.Int64
	// backgroundWriteMutex is held during each background write, so a test can suspend them.
	backgroundWriteMutex sync.Mutex

	mutex          sync.Mutex
	revokedSecrets []string
	// refutedCount counts the background checks that found a revoked token invalid.
	refutedCount atomic.Int64
}

// restoreOutput holds the JSON fields of a plan and of a job.
type restoreOutput struct {
	JobID                  string         `json:"job_id"`
	State                  string         `json:"state"`
	ApprovedBy             string         `json:"approved_by"`
	OpenTime               time.Time      `json:"open_time"`
	CloseTime              time.Time      `json:"close_time"`
	Conflicts              []string       `json:"conflicts"`
	KeptWrites             []keptWrite    `json:"kept_writes"`
	KeptRevocationCount    int            `json:"kept_revocation_count"`
	RegrantedAccountCount  int            `json:"regranted_account_count"`
	RegrantedAdminAccounts []string       `json:"regranted_admin_accounts"`
	UndoneWrites           map[string]int `json:"undone_writes"`
	HistoryIncomplete      bool           `json:"history_incomplete"`
	restoreCounts
}

type restoreCounts struct {
	AccountsRecreated int `json:"accounts_recreated"`
	AccountsReverted  int `json:"accounts_reverted"`
	AccountsRemoved   int `json:"accounts_removed"`
	TokensRecreated   int `json:"tokens_recreated"`
	TokensReverted    int `json:"tokens_reverted"`
	TokensRemoved     int `json:"tokens_removed"`
}

type keptWrite struct {
	Account string `json:"account"`
	Field   string `json:"field"`
}

func startRestoreCluster(t *testing.T, options devcluster.Options) *restoreCluster {
	c := startIdleRestoreCluster(t, options)
	c.startBackgroundLoad()
	return c
}

// startIdleRestoreCluster omits the background load, which does not expect a loss of quorum.
func startIdleRestoreCluster(t *testing.T, options devcluster.Options) *restoreCluster {
	return newRestoreCluster(startClusterWithVault(t, options))
}

func newRestoreCluster(base *testCluster) *restoreCluster {
	c := &restoreCluster{testCluster: base}
	c.liveRunner, c.vaultRunner, c.runner = c.newRunner(), c.newRunner(), c.newRunner()
	c.liveRunner.environment = append(c.liveRunner.environment, "TESSALY_VAULT_CONFIG=")
	c.vaultRunner.environment = []string{"TESSALY_VAULT_CONFIG=" + c.VaultClientConfigFile()}
	c.runner.environment = append(c.runner.environment, c.vaultRunner.environment...)
	return c
}

func (c *restoreCluster) startBackgroundLoad() {
	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			if err := c.createBackgroundAccount(ctx, fmt.Sprint("background/", index)); err != nil && ctx.Err() == nil {
				c.t.Errorf("background write: %v", err)
			}
			time.Sleep(backgroundWriteInterval)
		}
	})
	for _, name := range c.listGateways() {
		for _, check := range c.openCheckFuncs(name) {
			goroutines.Go(func() { c.checkRevokedTokens(ctx, name, check) })
		}
	}
	c.t.Cleanup(func() {
		cancel()
		goroutines.Wait()
	})
}

// createBackgroundAccount accepts one failure: a clock step between two attempts expires the request ID, so the second
// attempt finds the account that the first has created.
func (c *restoreCluster) createBackgroundAccount(ctx context.Context, name string) error {
	c.backgroundWriteMutex.Lock()
	defer c.backgroundWriteMutex.Unlock()
	initialCount := c.clockStepCount.Load()
	_, err := c.operator.Write(ctx, client.CreateAccount{Name: name})
	if overlapsStep := initialCount%2 == 1 || c.clockStepCount.Load() != initialCount; overlapsStep && client.ReasonOf(err) == client.ReasonAlreadyExists {
		return nil
	}
	return err
}

// setLiveClockOffset steps every live node's clock forward, and returns when every shard commits at the new time.
func (c *restoreCluster) setLiveClockOffset(offset time.Duration) {
	// A shard's clock_mismatch gap starts at its last entry before the step, which must follow the test's earlier writes.
	c.waitForArchive(time.Now())
	c.clockStepCount.Add(1)
	defer c.clockStepCount.Add(1)
	for _, name := range c.listGateways() {
		require.NoError(c.t, c.SetClockOffset(c.ctx, name, offset))
	}
	c.waitForArchive(time.Now().Add(offset))
}

func (c *restoreCluster) checkRevokedTokens(ctx context.Context, gateway string, check checkFunc) {
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(monitorCheckInterval)
		c.mutex.Lock()
		secrets := c.revokedSecrets
		c.mutex.Unlock()
		if len(secrets) == 0 {
			continue
		}
		checkCtx, cancel := context.WithTimeout(ctx, monitorCheckTimeout)
		isValid, _, err := check(checkCtx, secrets[index%len(secrets)])
		cancel()
		if isValid {
			c.t.Errorf("gateway=%s: revoked token number %d is valid", gateway, index%len(secrets))
			return
		} else if err == nil {
			c.refutedCount.Add(1)
		}
	}
}

// watchRevoked fails the test if a later check finds the token valid.
func (c *restoreCluster) watchRevoked(secret string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.revokedSecrets = append(c.revokedSecrets, secret)
}

func (c *restoreCluster) revokeAndWatch(token client.WriteResult) client.WriteResult {
	result := c.commitWrite(client.RevokeToken{TokenID: token.TokenID})
	c.watchRevoked(token.Token)
	return result
}

func formatTime(instant time.Time) string { return instant.Format(time.RFC3339Nano) }

// runRestoreCommand runs `tessaly restore` with args.
func (r commandRunner) runRestoreCommand(expectedExitCode int, args ...string) (output restoreOutput) {
	r.t.Helper()
	r.decodeJSON(&output, expectedExitCode, append([]string{"--timeout", "1m", "restore"}, args...)...)
	return output
}

// restorePrefix runs a whole restore, and requires that it finishes.
func (c *restoreCluster) restorePrefix(prefix string, target time.Time, flags ...string) restoreOutput {
	c.t.Helper()
	job := c.runner.runRestoreCommand(exitSuccess, append([]string{"run", "--yes", "--prefix", prefix, "--to", formatTime(target)}, flags...)...)
	require.Equal(c.t, "finished", job.State)
	return job
}

func (c *restoreCluster) openRestore(prefix string, target time.Time) (jobID string) {
	c.t.Helper()
	return c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--prefix", prefix, "--to", formatTime(target)).JobID
}

// writeInBulk commits operations for the indexes below count, and returns the last commit time.
func (c *restoreCluster) writeInBulk(count int, build func(index int) client.Operation) (last time.Time) {
	c.t.Helper()
	for start := 0; start < count; start += bulkBatchSize {
		var operations []client.Operation
		for index := start; index < min(start+bulkBatchSize, count); index++ {
			operations = append(operations, build(index))
		}
		results, err := c.operator.WriteBatch(c.ctx, operations)
		require.NoError(c.t, err)
		for _, result := range results {
			require.NoError(c.t, result.Err)
			if result.CommitTime.After(last) {
				last = result.CommitTime
			}
		}
	}
	return last
}

func (c *restoreCluster) listAccountNames(prefix string) (names []string) {
	c.t.Helper()
	for account, err := range c.operator.ListAccounts(c.ctx, client.KeyRange{Prefix: prefix}) {
		require.NoError(c.t, err)
		names = append(names, account.Name)
	}
	return names
}

func (c *restoreCluster) listVaultNodes() []string {
	return devcluster.ListNames(c.ListNodes(devcluster.RoleVault))
}

// vaultCopyStatus holds the fields of a copy in `tessaly vault status`.
type vaultCopyStatus struct {
	ArchivedThrough time.Time `json:"archived_through"`
	Gaps            []struct {
		Permanent bool `json:"permanent"`
	} `json:"gaps"`
}

// waitForArchive waits until every copy has archived every shard through instant.
func (c *restoreCluster) waitForArchive(instant time.Time) (copies []vaultCopyStatus) {
	c.t.Helper()
	c.waitUntil(func() error {
		var status struct {
			Copies []vaultCopyStatus `json:"copies"`
		}
		// The exit code also reflects gaps and alarms, which some tests cause on purpose.
		stdout, _ := c.vaultRunner.buildCommand("--json", "vault", "status").Output()
		if err := json.Unmarshal(stdout, &status); err != nil || len(status.Copies) == 0 {
			return fmt.Errorf("vault status=%q, expected a list of copies", stdout)
		}
		for _, vaultCopy := range status.Copies {
			if vaultCopy.ArchivedThrough.Before(instant) {
				return fmt.Errorf("archived_through=%s, expected %s", vaultCopy.ArchivedThrough, instant)
			}
		}
		copies = status.Copies
		return nil
	})
	return copies
}

// fillVaultDisks restarts every vault node with a free-space minimum that stops its ingest.
func (c *restoreCluster) fillVaultDisks() {
	c.reconfigureVaultNodes(func(node *setup.Config) { node.MinimumFreeSpace = 1 << 30 * config.GiB })
}

func (c *restoreCluster) reconfigureVaultNodes(adjust func(*setup.Config)) {
	require.NoError(c.t, c.StopNodes(c.listVaultNodes()...))
	for _, name := range c.listVaultNodes() {
		path := setup.Directory(c.Directory()).NodeConfigFile(name)
		vaultConfig, err := setup.LoadConfig(path)
		require.NoError(c.t, err)
		adjust(vaultConfig)
		require.NoError(c.t, config.Write(path, vaultConfig))
	}
	c.startNodes(c.listVaultNodes()...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, c.listVaultNodes()...))
}
