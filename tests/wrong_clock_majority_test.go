package tests

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// stepClocksOfTwoZones leaves the clock of c1, and those of the vault, correct.
func (c *testCluster) stepClocksOfTwoZones(offset time.Duration) {
	for _, name := range []string{"a1", "b1"} {
		require.NoError(c.t, c.SetClockOffset(c.ctx, name, offset))
	}
}

// pollForCheckResult reports whether the named gateway answers a check of secret with result before timeout.
func (c *testCluster) pollForCheckResult(gateway, secret string, result tessalyv1.CheckResult, timeout time.Duration) bool {
	connection := c.dialGateway(gateway)
	for startTime := time.Now(); time.Since(startTime) < timeout; time.Sleep(pollInterval) {
		response, err := sendCheck(c.ctx, connection, secret)
		if client.ReasonOf(err) != client.ReasonUnavailable {
			require.NoError(c.t, err)
		}
		if response.GetResult() == result {
			return true
		}
	}
	return false
}

func TestTwoWrongClocksDoNotDecideExpiry(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	expired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * time.Second})
	unexpired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 30 * time.Minute})
	require.True(t, c.pollForCheckResult("c1", expired.Token, tessalyv1.CheckResult_CHECK_RESULT_INVALID, testTimeout))

	c.stepClocksOfTwoZones(-time.Hour)
	isValid := c.pollForCheckResult("c1", expired.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout)
	require.False(t, isValid, "an expired token is valid")

	c.stepClocksOfTwoZones(time.Hour)
	isInvalid := c.pollForCheckResult("c1", unexpired.Token, tessalyv1.CheckResult_CHECK_RESULT_INVALID, 2*refusalTimeout)
	require.False(t, isInvalid, "a token is invalid before its expiry")

	c.stepClocksOfTwoZones(0)
	c.requireValid(unexpired.Token)
}

func TestTokenThatExpiresUnderTwoSlowClocksIsNotRotated(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	longLived := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	subject := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * time.Second})
	c.stepClocksOfTwoZones(-time.Hour)
	for _, name := range c.listGateways() {
		c.waitForProblem(name, "do not establish the time")
	}
	time.Sleep(time.Until(subject.CommitTime.Add(5 * time.Second)))

	// Without a TTL the gateway would read the token first, and refuse that.
	request := &tessalyv1.RotateTokenRequest{TokenId: subject.TokenID, Ttl: durationpb.New(day)}
	_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")).RotateToken(c.ctx, request)
	require.ErrorContains(t, err, "may have expired")
	c.requireValid(longLived.Token)
	c.commitWrite(client.RevokeToken{TokenID: longLived.TokenID})
	c.requireInvalid(longLived.Token, reasonRevoked)
}

func TestOneWrongClockRefusesNothingAfterEveryNodeRestarts(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		offset   time.Duration
		isReboot bool
	}{
		"fast": {time.Hour, false}, "slow, with a reboot": {-time.Hour, true}, "fast, with a reboot": {time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 1})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			expired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * time.Second})
			unexpired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 30 * time.Minute})
			require.True(t, c.pollForCheckResult("a1", expired.Token, tessalyv1.CheckResult_CHECK_RESULT_INVALID, testTimeout))
			for _, name := range c.listGateways() {
				c.waitUntil(func() error {
					_, err := os.Stat(filepath.Join(c.getNode(name).DataDirectory, "agreed-time"))
					return err
				})
			}
			require.NoError(t, c.KillNodes(c.listGateways()...))
			for _, name := range c.listGateways() {
				if scenario.isReboot {
					require.NoError(t, c.ClearRuntimeDirectory(name))
				}
			}
			require.NoError(t, c.SetStartClockOffset("c1", scenario.offset))
			// Two zones that agree would serve until they reach the third.
			c.startNodes("c1", "a1")
			c.waitForProblem("a1", "clock")
			c.startNodes("b1")

			c.requireInvalid(expired.Token, tessalyv1.InvalidReason_INVALID_REASON_EXPIRED)
			if scenario.isReboot && scenario.offset > 0 {
				// Two slow clocks after a longer outage look the same.
				isValid := c.pollForCheckResult("a1", unexpired.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, time.Second)
				knownbug.AllowFailure(t, func(t assert.TestingT) { assert.True(t, isValid, "a valid token is refused") })
				require.NoError(t, c.SetClockOffset(c.ctx, "c1", 0))
			}
			c.requireValid(unexpired.Token)
		})
	}
}

func TestOneSlowClockWithoutAnAgreedTimeSetsNoCommitTime(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	require.NoError(t, c.KillNodes(c.listGateways()...))
	for _, name := range c.listGateways() {
		require.NoError(t, c.ClearRuntimeDirectory(name))
		require.NoError(t, os.RemoveAll(filepath.Join(c.getNode(name).DataDirectory, "agreed-time")))
	}
	require.NoError(t, c.SetStartClockOffset("c1", -day))
	c.startNodes(c.listGateways()...)
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	for _, name := range c.listGateways() {
		c.waitForProblem(name, "do not establish the time")
	}

	for _, name := range c.listGateways() {
		service := tessalyv1.NewRegistryServiceClient(c.dialGateway(name))
		// Until a node has reached both other zones, it has no median.
		c.waitUntil(func() error {
			startTime := time.Now()
			issued, err := service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: versionedAccount})
			if err != nil {
				return err
			}
			commitTime := issued.GetCommitTime().AsTime()
			response, err := sendCheck(c.ctx, c.dialGateway(name), issued.GetToken())
			return expectTrue(response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID && commitTime.After(startTime.Add(-clock.MaxSkew)),
				"commit_time=%s response=%v error=%v, expected a valid token from after %s", commitTime, response, err, startTime)
		})
	}
}

func TestRestoreUnderTwoWrongClocksIsExactOrRefused(t *testing.T) {
	t.Parallel()
	// The vault tolerates 2 s.
	const offset, expected = 4 * time.Second, "at the target"
	writeUnderSlowClocks := func(c *restoreCluster) time.Time {
		c.stepClocksOfTwoZones(-offset)
		// If all three step, commit times stand still until the clocks have reached them again, and the vault refuses that interval.
		resumeTime := time.Now().Add(time.Second)
		c.waitUntil(func() error {
			commitTime := c.writeVersion(expected).CommitTime
			return expectTrue(commitTime.After(resumeTime), "commit_time=%s, expected one after %s", commitTime, resumeTime)
		})
		target := time.Now()
		c.writeVersion("after the target")
		return target
	}
	for name, writeHistory := range map[string]func(*restoreCluster) (target time.Time){
		"clocks stay behind": writeUnderSlowClocks,
		"the third clock is behind too": func(c *restoreCluster) time.Time {
			require.NoError(c.t, c.SetClockOffset(c.ctx, "c1", -offset))
			return writeUnderSlowClocks(c)
		},
		"step ends while the vault is down": func(c *restoreCluster) time.Time {
			require.NoError(c.t, c.StopNodes(c.listVaultNodes()...))
			c.stepClocksOfTwoZones(offset)
			c.waitForProblem("c1", "clock")
			c.writeVersion(expected)
			target := time.Now()
			c.stepClocksOfTwoZones(0)
			time.Sleep(offset)
			c.startVaultNodes(c.listVaultNodes()...)
			return target
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
			c.pinLeader(versionedAccount, "c1")
			c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount, Document: []byte("before the target")}).CommitTime)
			target := writeHistory(c)
			c.waitForArchive(target)

			output, err := c.runner.buildCommand("restore", "run", "--yes", "--prefix", "app/", "--to", formatTime(target)).CombinedOutput()
			if err != nil {
				require.Contains(t, string(output), "clock")
				return
			}
			account, err := c.operator.GetAccount(c.ctx, versionedAccount)
			require.NoError(t, err)
			require.Equal(t, expected, string(account.Document))
		})
	}
}
