package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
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
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.False(t, isValid, "an expired token is valid") })

	c.stepClocksOfTwoZones(time.Hour)
	isInvalid := c.pollForCheckResult("c1", unexpired.Token, tessalyv1.CheckResult_CHECK_RESULT_INVALID, 2*refusalTimeout)
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.False(t, isInvalid, "a token is invalid before its expiry") })
}

func TestRestoreUnderTwoWrongClocksIsExactOrRefused(t *testing.T) {
	t.Parallel()
	// The vault tolerates 2 s.
	const offset, expected = 4 * time.Second, "at the target"
	for name, writeHistory := range map[string]func(*restoreCluster) (target time.Time){
		"clocks stay behind": func(c *restoreCluster) time.Time {
			c.stepClocksOfTwoZones(-offset)
			// Commit times stand still until the clocks have reached them again, and the vault refuses that interval.
			resumeTime := time.Now().Add(time.Second)
			c.waitUntil(func() error {
				commitTime := c.writeVersion(expected).CommitTime
				return expectTrue(commitTime.After(resumeTime), "commit_time=%s, expected one after %s", commitTime, resumeTime)
			})
			target := time.Now()
			c.writeVersion("after the target")
			return target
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
			knownbug.AllowFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, string(account.Document)) })
		})
	}
}
