package cli

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
)

func TestParseTargetTime(t *testing.T) {
	now := time.Date(2027, 1, 7, 15, 0, 0, 0, time.UTC)
	for text, expectedAge := range map[string]time.Duration{
		"2027-01-07T14:30:00Z":           30 * time.Minute,
		"2027-01-07 15:30:00+01:00":      30 * time.Minute,
		"2027-01-07 15:30:00 +01:00":     30 * time.Minute,
		"2027-01-07t14:59:59.999999999z": 1,
		"10m ago":                        10 * time.Minute,
		"1h 30m ago":                     90 * time.Minute,
		"14d ago":                        14 * 24 * time.Hour,
		"1d12h ago":                      36 * time.Hour,
	} {
		actual, err := parseTargetTime(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expectedAge, now.Sub(actual), text)
	}
	for text, expectedMessage := range map[string]string{
		"2027-01-07T14:30:00":   "has no offset",
		"2027-01-07 14:30:00.5": "as in 2027-01-07T14:30:00.5Z",
		"2027-01-07":            "has no offset",
		"-5m ago":               "expected a duration",
		"ago":                   "expected a duration",
		"99999999d ago":         "expected a duration",
		"10m":                   "expected RFC 3339",
		"":                      "expected RFC 3339",
	} {
		_, err := parseTargetTime(text, now)
		require.ErrorContains(t, err, expectedMessage, text)
		require.Equal(t, exitUsage, getExitCode(err), text)
	}
}

func TestRestoreProgressShowsRateAndRemainingTime(t *testing.T) {
	start := time.Now()
	progress := restoreProgress{
		planned: restoreChangesOutput{AccountsRecreated: 10_000}, startTime: start,
		first: restoreChangesOutput{AccountsRecreated: 500}, last: restoreChangesOutput{AccountsRecreated: 2500, RestoredBytes: 3e6},
	}
	_, text := progress.describe(start.Add(2 * time.Second))
	require.Equal(t, "25%, 2500 records, 1000/s, 1.5 MB/s, 8s left", text)

	progress.planned = restoreChangesOutput{}
	_, text = progress.describe(start.Add(2 * time.Second))
	require.Equal(t, "2500 records, 1000/s, 1.5 MB/s", text)
}

func TestRestoreNeedsExactlyOneExplicitRange(t *testing.T) {
	for _, flags := range []restoreFlags{{}, {selectsAll: true, readFlags: readFlags{keyRange: client.KeyRange{End: "m"}}}} {
		flags.target = "1m ago"
		_, err := flags.buildRestore()
		require.ErrorContains(t, err, "exactly one range")
		require.Equal(t, exitUsage, getExitCode(err))
	}
	restore, err := (&restoreFlags{selectsAll: true, target: "1m ago"}).buildRestore()
	require.NoError(t, err)
	require.Zero(t, restore.Range)
}

func TestShardIsUnservableOnlyIfNoCopyCanApplyIt(t *testing.T) {
	type result = copyResult[*vaultv1.GetApprovalResponse]
	buildResult := func(shards ...uint32) result {
		return result{value: &vaultv1.GetApprovalResponse{Approval: new(vaultv1.RestoreApproval), UnservableShards: shards}}
	}
	unapproved := result{value: new(vaultv1.GetApprovalResponse)}
	require.Equal(t, []uint32{2}, slices.Compact(listUnservableShards([]result{buildResult(1, 2), buildResult(2, 3), unapproved})))
	require.Empty(t, listUnservableShards([]result{buildResult(1), buildResult()}))
	require.Empty(t, listUnservableShards([]result{buildResult(1), {err: context.DeadlineExceeded}}))
}
