package tests

import (
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/vault/setup"
)

const day = 24 * time.Hour

// buildShortLogOverrides makes stores discard their log soon after the vault has it.
func buildShortLogOverrides() map[string]any {
	return map[string]any{"raft.retained_log_size": "1MiB", "raft.segment_size": "1MiB", "store.flush_interval": "1s"}
}

// copyReport holds the fields of one copy in `tessaly vault status` and `tessaly vault verify`.
type copyReport struct {
	Copy                string           `json:"copy"`
	Error               string           `json:"error"`
	ArchivedThrough     time.Time        `json:"archived_through"`
	Gaps                []gapReport      `json:"gaps"`
	RestorableIntervals []intervalReport `json:"restorable_intervals"`
	Alarms              []alarmReport    `json:"alarms"`
	Shards              []struct {
		ArchivedSequence    uint64           `json:"archived_sequence"`
		RestorableIntervals []intervalReport `json:"restorable_intervals"`
	} `json:"shards"`
	Damage []struct {
		Object string `json:"object"`
	} `json:"damage"`
	Heads []struct {
		Sequence uint64 `json:"sequence"`
	} `json:"heads"`
}

type intervalReport struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

type alarmReport struct {
	Type    string `json:"type"`
	Message string `json:"message"`
}

type gapReport struct {
	Shard         uint32    `json:"shard"`
	Reason        string    `json:"reason"`
	FirstSequence uint64    `json:"first_sequence"`
	LastSequence  uint64    `json:"last_sequence"`
	Start         time.Time `json:"start"`
	End           time.Time `json:"end"`
	Permanent     bool      `json:"permanent"`
}

func (c *restoreCluster) runVaultCommand(expectedExitCode int, args ...string) []copyReport {
	c.t.Helper()
	var output struct {
		Copies []copyReport `json:"copies"`
	}
	// The command outlives the test's timeout, so that a wait can report its last status.
	runner := c.vaultRunner
	runner.ctx = c.t.Context()
	runner.decodeJSON(&output, expectedExitCode, append([]string{"--timeout", "1m", "vault"}, args...)...)
	return output.Copies
}

// waitForCopies waits until condition accepts the status of every copy. At least one must be running.
func (c *restoreCluster) waitForCopies(condition func(copyReport) error) (copies []copyReport) {
	c.t.Helper()
	c.waitUntil(func() error {
		copies = c.runVaultCommand(exitSuccess, "status")
		for _, status := range copies {
			if err := condition(status); err != nil || status.Error != "" {
				return fmt.Errorf("copy=%s error=%q gaps=%+v alarms=%v: %w", status.Copy, status.Error, status.Gaps, status.Alarms, err)
			}
		}
		return nil
	})
	return copies
}

// waitForCompleteHistory waits until every copy can restore every time from its start through instant.
func (c *restoreCluster) waitForCompleteHistory(instant time.Time) {
	c.t.Helper()
	c.waitForCopies(func(status copyReport) error {
		if status.ArchivedThrough.Before(instant) || len(status.Gaps) > 0 || len(status.RestorableIntervals) != 1 {
			return fmt.Errorf("archived_through=%s restorable_intervals=%v, expected one interval through %s", status.ArchivedThrough, status.RestorableIntervals, instant)
		}
		return nil
	})
}

// waitForOpenGaps waits until every copy reports a gap without an end on every shard.
func (c *restoreCluster) waitForOpenGaps() []copyReport {
	c.t.Helper()
	return c.waitForCopies(func(status copyReport) error {
		for shard := range uint32(c.Manifest().ShardCount) {
			if !slices.ContainsFunc(status.Gaps, func(gap gapReport) bool { return gap.Shard == shard && gap.LastSequence == 0 }) {
				return fmt.Errorf("shard=%d has no open gap", shard)
			}
		}
		return nil
	})
}

// waitForAlarm waits until every copy has an alarm of the type, or until none has.
func (c *restoreCluster) waitForAlarm(alarmType string, isExpected bool) {
	c.t.Helper()
	c.waitForCopies(func(status copyReport) error {
		if slices.ContainsFunc(status.Alarms, func(alarm alarmReport) bool { return alarm.Type == alarmType }) != isExpected {
			return fmt.Errorf("alarm=%s, expected is_raised=%t", alarmType, isExpected)
		}
		return nil
	})
}

// callEveryFeed repeats call on each store until it succeeds, with the certificate of the named vault node.
func (c *restoreCluster) callEveryFeed(vaultNode string, call func(nodepb.FeedServiceClient) error) {
	vaultConfig, err := setup.LoadConfig(setup.Directory(c.Directory()).NodeConfigFile(vaultNode))
	require.NoError(c.t, err)
	credentials, err := pki.Load(vaultConfig.TLS.Files())
	require.NoError(c.t, err)
	for _, node := range c.ListNodes(devcluster.RoleStore) {
		connection, err := transport.Dial(credentials, node.Name, func() (string, error) { return node.NodeAddress, nil })
		require.NoError(c.t, err)
		c.waitUntil(func() error { return call(nodepb.NewFeedServiceClient(connection)) })
		require.NoError(c.t, connection.Close())
	}
}

// findFirstStoredSequence returns the oldest entry of shard 0 that any store offers to the vault.
func (c *restoreCluster) findFirstStoredSequence() uint64 {
	var sequences []uint64
	c.callEveryFeed(c.listVaultNodes()[0], func(feed nodepb.FeedServiceClient) error {
		description, err := feed.DescribeFeed(c.ctx, &nodepb.DescribeFeedRequest{})
		if err == nil {
			sequences = append(sequences, description.GetReplicas()[0].GetFirstSequence())
		}
		return err
	})
	return slices.Min(sequences)
}

func (c *restoreCluster) startVaultNodes(names ...string) {
	c.t.Helper()
	c.startNodes(names...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx, names...))
}

// versionedAccount is the account whose document tells which time a restore has returned to.
const versionedAccount = "app/versioned"

// writeVersion sets the document of versionedAccount, which must exist.
func (c *restoreCluster) writeVersion(document string) client.WriteResult {
	c.t.Helper()
	return c.commitWrite(client.UpdateAccount{Name: versionedAccount, Document: new([]byte(document))})
}

func (c *restoreCluster) requireRestoredVersion(target time.Time, expectedDocument string) {
	c.t.Helper()
	c.restorePrefix("app/", target)
	account, err := c.operator.GetAccount(c.ctx, versionedAccount)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedDocument, string(account.Document))
}

func generateDocument(size int) []byte {
	document := make([]byte, size)
	_, _ = rand.Read(document) // It never fails.
	return document
}
