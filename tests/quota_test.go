package tests

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

// buildLongestNames returns count distinct scopes or audiences of the greatest length.
func buildLongestNames(label string, count int) (names []string) {
	for index := range count {
		name := fmt.Sprintf("%s-%d-", label, index)
		names = append(names, name+strings.Repeat("x", registry.MaxScopeLength-len(name)))
	}
	return names
}

// openWriter returns a client with a new admin token for the names that start with prefix.
func (c *testCluster) openWriter(prefix string, limits client.IssueToken) *client.Client {
	limits.Account, limits.Scopes = "admins/"+prefix+"writer", []string{"tessaly:revoke:" + prefix, "tessaly:write:" + prefix}
	c.commitWrite(client.CreateAccount{Name: limits.Account, Scopes: limits.Scopes})
	return c.openAdminClient("a1", c.commitWrite(limits).Token)
}

func (c *testCluster) setIndexMemoryLimit(limit config.ByteSize, names ...string) {
	for _, name := range names {
		c.reconfigureNode(name, func(node *config.Node) { node.Gateway.IndexMemoryLimit = limit })
	}
}

// Only b1 and c1 have the low limit, and the writer uses a1.
func TestWriterCannotExhaustTheMemoryOfTheMedianGateway(t *testing.T) {
	const limit, account = 96 * config.MiB, "bulk/tokens"
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.extendTimeout(longTestTimeout)
	c.setIndexMemoryLimit(limit, "b1", "c1")
	readRatio := func(name string) float64 { return c.readMetric(name, "tessaly_gateway_index_limit_ratio") }
	c.waitUntil(func() error {
		if ratio := readRatio("a1"); ratio < 5e-4 {
			return fmt.Errorf("ratio=%f, expected that of the low limit", ratio)
		}
		return nil
	})
	c.pinLeader(account, "b1")
	writer, other := c.openWriter("bulk/", client.IssueToken{RevocationsPerMinute: 100_000}), c.openWriter("payments/", client.IssueToken{})
	scopes, tokenCount := buildLongestNames("scope", registry.MaxScopeCount), 0
	issueUntilRefused := func(name string) (issued []client.WriteResult) {
		c.commitWrite(client.CreateAccount{Name: name, Scopes: scopes})
		// The text of a token's audiences is 4 KiB, and is charged twice.
		for len(issued)*8<<10 < int(limit) {
			operations := make([]client.Operation, 100)
			for index := range operations {
				tokenCount++
				operations[index] = client.IssueToken{Account: name, Scopes: scopes, Audiences: buildLongestNames(fmt.Sprint(tokenCount), registry.MaxAudienceCount)}
			}
			results, err := writer.WriteBatch(c.ctx, operations)
			for _, result := range results {
				if result.Err == nil {
					issued = append(issued, result.WriteResult)
				}
			}
			// The leader counts an upper bound for the tokens that no gateway has measured yet.
			// A refusal after an attempt without an answer leaves the outcome unknown.
			if client.OutcomeOf(err) == client.OutcomeRejected && readRatio("a1") >= 0.75 {
				require.Equal(t, client.ReasonLimitExceeded, client.ReasonOf(err), "error=%v", err)
				require.ErrorContains(t, err, "gateway.index_memory_limit")
				require.Less(t, readRatio("c1"), 0.8)
				return issued
			}
		}
		require.FailNow(t, "the writer was not refused")
		return nil
	}
	waitForRelease := func() {
		for _, name := range c.listGateways() {
			c.waitUntil(func() error {
				if ratio := readRatio(name); ratio > 0.25 {
					return fmt.Errorf("node=%s: ratio=%f, expected a release", name, ratio)
				}
				return nil
			})
		}
	}
	requireRelease := func(operations ...client.Operation) {
		_, err := writer.WriteBatch(c.ctx, operations)
		require.NoError(t, err)
		waitForRelease()
	}

	issued := issueUntilRefused(account)
	_, err := other.WriteBatch(c.ctx, []client.Operation{client.CreateAccount{Name: ledgerAccount}, client.IssueToken{Account: ledgerAccount}})
	require.NoError(t, err, "another principal is not refused")
	c.requireValid(issued[0].Token)
	var revocations []client.Operation
	for _, each := range issued {
		revocations = append(revocations, client.RevokeToken{TokenID: each.TokenID})
	}
	requireRelease(revocations...)

	issued = issueUntilRefused(account + "-revoked")
	requireRelease(client.RevokeAccount{Name: account + "-revoked"})
	c.requireInvalid(issued[0].Token, reasonRevoked)

	issueUntilRefused(account + "-deleted")
	requireRelease(client.DeleteAccount{Name: account + "-deleted"})

	require.NoError(t, c.KillNodes("c1"))
	c.startNodes("c1")
	c.requireInvalid(issued[0].Token, reasonRevoked)
	require.Less(t, readRatio("c1"), 0.25, "a snapshot loads no list of a revoked token")
}

// fillIndex creates account with tokens that take over three quarters of the lowest index limit, and less than all of it.
func (c *restoreCluster) fillIndex(account string) {
	c.commitWrite(client.CreateAccount{Name: account})
	for batchIndex := range 50 {
		c.writeInBulk(100, func(index int) client.Operation {
			return client.IssueToken{Account: account, Audiences: buildLongestNames(fmt.Sprint(len(account), "-", 100*batchIndex+index), registry.MaxAudienceCount)}
		})
	}
}

func TestOneSmallGatewayIsReportedAndStopsNoIssuance(t *testing.T) {
	c := &restoreCluster{testCluster: startCluster(t, devcluster.Options{ShardCount: 1})}
	c.setIndexMemoryLimit(64*config.MiB, "c1")
	c.fillIndex("bulk/tokens")
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, "c1")
		if problems := strings.Join(status.GetProblems(), "; "); err == nil && !strings.Contains(problems, "index_memory_limit=64MiB") {
			return fmt.Errorf("problems=%q, expected the limit", problems)
		}
		return err
	})
}

// Only c1 has the low limit, and the writer uses a1.
func TestWriterCannotExhaustTheMemoryOfTheSmallestGateway(t *testing.T) {
	const limit, account = 64 * config.MiB, "bulk/tokens"
	c := &restoreCluster{testCluster: startCluster(t, devcluster.Options{ShardCount: 1})}
	c.extendTimeout(longTestTimeout)
	c.setIndexMemoryLimit(limit, "c1")
	c.pinLeader(account, "b1")
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	issued := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	accounts := []string{account, account + "-2"}
	for _, name := range accounts {
		c.fillIndex(name)
	}
	requireUnloaded := func() {
		c.waitUntil(func() error {
			status, err := c.GetNodeStatus(c.ctx, "c1")
			if err != nil {
				return err
			}
			tokenCount := c.readMetric("c1", "tessaly_gateway_index_tokens")
			if problems := strings.Join(status.GetProblems(), "; "); tokenCount > 0 || !strings.Contains(problems, "index_memory_limit=64MiB") {
				return fmt.Errorf("token_count=%.0f problems=%q, expected no index and the limit", tokenCount, problems)
			}
			return nil
		})
		c.waitForHTTPStatus("c1", "/readyz/gateway", http.StatusServiceUnavailable)
	}
	requireUnloaded()
	require.NoError(t, c.KillNodes("c1"))
	earlierLog, err := os.ReadFile(c.getNode("c1").LogFile)
	require.NoError(t, err)
	c.startNodes("c1")
	// A replica that lags may send a smaller snapshot. The load of all 10,000 tokens must stop at the limit.
	c.waitUntil(func() error {
		log, err := os.ReadFile(c.getNode("c1").LogFile)
		require.NoError(t, err)
		laterLog := string(log[len(earlierLog):])
		require.NotRegexp(t, `loaded validity snapshot.* token_count=\d{5}`, laterLog)
		return expectTrue(strings.Contains(laterLog, "not serving a shard"), "log=%s, expected a stopped load", laterLog)
	})
	requireUnloaded()
	// Its store still serves.
	c.pinLeader(account, "c1")
	c.commitWrite(client.RevokeToken{TokenID: issued.TokenID})

	for _, name := range accounts {
		c.commitWrite(client.RevokeAccount{Name: name})
	}
	c.waitForHTTPStatus("c1", "/readyz/gateway", http.StatusOK)
	c.requireInvalid(issued.Token, reasonRevoked)
}

// No write follows the change of the limit, as none need follow an election.
func TestFullIndexIsSweptWithoutAWrite(t *testing.T) {
	const account = "bulk/tokens"
	c := &restoreCluster{testCluster: startCluster(t, devcluster.Options{ShardCount: 1})}
	c.pinLeader(account, "b1")
	c.fillIndex(account)
	c.commitWrite(client.DeleteAccount{Name: account})
	c.pinLeader(account, "a1")
	c.setIndexMemoryLimit(64*config.MiB, "b1", "c1")
	c.waitUntil(func() error {
		if tokenCount := c.readMetric("a1", "tessaly_gateway_index_tokens"); tokenCount > 0 {
			return fmt.Errorf("token_count=%.0f, expected the sweep of the deleted account", tokenCount)
		}
		return nil
	})
}

// The requests are small, but each rewrites an account row of 16 KiB.
func TestAdminTokenIsLimitedByTheBytesThatItsWritesCause(t *testing.T) {
	const bytesPerMinute, account = 1 << 20, "bulk/large"
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.pinLeader(account, "b1")
	c.commitWrite(client.CreateAccount{Name: account, Scopes: buildLongestNames("scope", registry.MaxScopeCount)})
	victim := c.commitWrite(client.IssueToken{Account: account})
	writer := c.openWriter("bulk/", client.IssueToken{WriteBytesPerMinute: bytesPerMinute})

	var err error
	start, committedCount := time.Now(), -1
	for ; err == nil; committedCount++ {
		require.LessOrEqual(t, float64((committedCount-1)*16<<10), bytesPerMinute*(1+time.Since(start).Minutes()))
		_, err = writer.Write(c.ctx, client.UpdateAccount{Name: account, Disabled: new(true)})
	}
	require.Equal(t, client.ReasonLimitExceeded, client.ReasonOf(err), "error=%v", err)
	require.ErrorContains(t, err, "write_bytes_per_minute=1048576")
	require.Greater(t, committedCount*17<<10, bytesPerMinute)

	_, err = writer.Write(c.ctx, client.RevokeToken{TokenID: victim.TokenID})
	require.NoError(t, err)
	c.commitWrite(client.UpdateAccount{Name: account, Disabled: new(false)})
	defaultToken, err := c.operator.GetToken(c.ctx, c.createAccountWithToken("admins/default", "tessaly:write").TokenID)
	require.NoError(t, err)
	require.EqualValues(t, registry.DefaultWriteBytesPerMinute, defaultToken.WriteBytesPerMinute)
}

// A paused gateway holds every release for a lease. Meanwhile the writer must not fill the streams to the others.
func TestBulkWriterHasBoundedBytesAheadOfOtherCallers(t *testing.T) {
	const account, batchCount, partSize = "bulk/large", 12, 256
	c := startCluster(t, devcluster.Options{EnableLeases: true, ShardCount: 1, ConfigOverrides: map[string]any{"lease.duration": "1s"}})
	c.pinLeader(account, "a1")
	c.commitWrite(client.CreateAccount{Name: account, Scopes: buildLongestNames("scope", registry.MaxScopeCount)})
	victim, writer := c.createAccountWithToken(ledgerAccount), c.openWriter("bulk/", client.IssueToken{})
	require.NoError(t, c.PauseNode("c1"))

	var group errgroup.Group
	commitTimes, replyTimes := make([]time.Time, batchCount), make([]time.Time, batchCount)
	for index := range batchCount {
		group.Go(func() error {
			results, err := writer.WriteBatch(c.ctx, slices.Repeat([]client.Operation{client.UpdateAccount{Name: account, Disabled: new(true)}}, partSize))
			if err == nil {
				commitTimes[index], replyTimes[index] = results[0].CommitTime, time.Now()
			}
			return err
		})
	}
	c.commitWrite(client.RevokeToken{TokenID: victim.TokenID})
	require.NoError(t, group.Wait())
	require.NoError(t, c.ResumeNode("c1"))
	c.requireInvalid(victim.Token, reasonRevoked)

	// Each batch of 70 KB is one entry of 4 MiB. The bound allows for the time that the first reply took to arrive.
	firstReplyTime := slices.MinFunc(replyTimes, time.Time.Compare)
	earlyTimes := slices.DeleteFunc(commitTimes, firstReplyTime.Before)
	require.Less(t, len(earlyTimes), batchCount/2, "entries that were proposed before the first was released")
}

// The writes are rejected, so no timeline shows them, but each stores its result.
func TestVaultAlarmNamesThePrincipalThatFillsIt(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	adminToken := c.createAccountWithToken("admins/writer", "tessaly:write")
	c.waitForAlarm("filling", false)
	c.reconfigureVaultNodes(func(node *setup.Config) { node.FillAlarmHorizon.Duration = math.MaxInt64 })

	writer := c.testCluster.openAdminClient("a1", adminToken.Token)
	deletes := slices.Repeat([]client.Operation{client.DeleteAccount{Name: strings.Repeat("x", registry.MaxNameLength)}}, registry.MaxBatchOperations)
	c.waitForCopies(func(status copyReport) error {
		_, err := writer.WriteBatch(c.ctx, deletes)
		require.Equal(t, client.ReasonNotFound, client.ReasonOf(err), "error=%v", err)
		if !slices.ContainsFunc(status.Alarms, func(alarm alarmReport) bool {
			return alarm.Type == "filling" && strings.Contains(alarm.Message, "principal=token:"+adminToken.TokenID)
		}) {
			return fmt.Errorf("alarms=%v, expected one that names the writer", status.Alarms)
		}
		return nil
	})
}
