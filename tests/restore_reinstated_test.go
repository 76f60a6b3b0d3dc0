package tests

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

type reinstatedWrites struct {
	Counts   map[string]int `json:"counts"`
	UndoTime time.Time      `json:"undo_time"`
}

func (c *restoreCluster) planReinstatedWrites(target time.Time, flags ...string) reinstatedWrites {
	var plan struct {
		ReinstatedWrites reinstatedWrites `json:"reinstated_writes"`
	}
	c.waitForArchive(time.Now())
	c.runner.decodeJSON(&plan, exitSuccess, append([]string{"restore", "plan", "--prefix", "pay/", "--to", formatTime(target)}, flags...)...)
	return plan.ReinstatedWrites
}

// createWriter returns the principal of a new admin token, and a function that commits a batch with it and returns the first result.
func (c *restoreCluster) createWriter(account string) (string, func(...client.Operation) client.WriteResult) {
	admin := c.createAccountWithToken(account, "tessaly:write")
	writer := c.openAdminClient(admin.Token)
	return "token:" + admin.TokenID, func(operations ...client.Operation) client.WriteResult {
		results, err := writer.WriteBatch(c.ctx, operations)
		require.NoError(c.t, err)
		return results[0].WriteResult
	}
}

func TestSecondRestoreReportsTheWritesThatTheFirstHasUndone(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	thief, writeAsThief := c.createWriter("admin/thief")
	job, writeAsJob := c.createWriter("admin/job")
	var deletions []client.Operation
	for index := range 30 {
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("pay/", index)})
		deletions = append(deletions, client.DeleteAccount{Name: fmt.Sprint("pay/", index)})
	}
	beforeTheft := c.commitWrite(client.CreateAccount{Name: "pay/deleted"}).CommitTime
	first := writeAsThief(client.UpdateAccount{Name: "pay/0", Scopes: &[]string{"root"}})
	stolen := writeAsThief(client.IssueToken{Account: "pay/0"}, client.DeleteAccount{Name: "pay/deleted"},
		client.UpdateAccount{Name: "pay/1", Document: new([]byte("damaged"))})
	// This write changes no field, and makes the operator the last writer of the stolen scope.
	beforeDeletions := c.commitWrite(client.UpdateAccount{Name: "pay/0", Disabled: new(false)}).CommitTime
	writeAsJob(deletions...)
	require.Empty(t, c.planReinstatedWrites(beforeDeletions).Counts)
	c.restorePrefix("pay/", beforeTheft, "--changed-by", thief)

	plan := c.planReinstatedWrites(beforeDeletions)
	require.Equal(t, map[string]int{thief: 4}, plan.Counts)
	require.Equal(t, first.CommitTime.UnixNano()-1, plan.UndoTime.UnixNano())
	_, stderr := c.runner.runText(exitUsage,
		"restore", "run", "--prefix", "pay/", "--to", formatTime(beforeDeletions), "--changed-by", job, "--block", thief)
	require.Contains(t, stderr, "UNDONE WRITES THAT COME BACK")
	require.Contains(t, stderr, "although undone writes of "+thief+" come back?")
	require.NotContains(t, stderr, "THAT STAY")

	var timeline incidentOutput
	c.runner.decodeJSON(&timeline, exitSuccess, "vault", "timeline", "--prefix", "pay/")
	require.Equal(t, job, timeline.SuspectPrincipal)
	require.Equal(t, plan.UndoTime, timeline.SuggestedTime)
	stdout, _ := c.runner.runText(exitSuccess, "vault", "timeline")
	require.Contains(t, stdout, "This time precedes the burst")
	c.restorePrefix("pay/", timeline.SuggestedTime, "--changed-by", job)
	c.requireInvalid(stolen.Token, client.InvalidUnknown)
	require.Len(t, c.listAccountNames("pay/"), len(deletions)+1)
}

func TestPlanReportsABlockedPrincipalsWritesThatAnOperatorHasUndone(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	c.commitWrite(client.CreateAccount{Name: "pay/a"})
	ownDeletion, stolen := writeAsThief(client.IssueToken{Account: "pay/a"}), writeAsThief(client.IssueToken{Account: "pay/a"})
	writeAsThief(client.DeleteToken{TokenID: ownDeletion.TokenID})
	c.commitWrite(client.DeleteToken{TokenID: stolen.TokenID})
	require.Empty(t, c.planReinstatedWrites(stolen.CommitTime).Counts)
	require.Equal(t, map[string]int{thief: 1}, c.planReinstatedWrites(stolen.CommitTime, "--block", thief).Counts)
}

func TestPlanNeverSaysThatWithdrawnAccessOfABlockedPrincipalStays(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	job, writeAsJob := c.createWriter("admin/job")
	for _, name := range []string{"deleted-token", "deleted-account", "later-writer", "own-deletion"} {
		c.commitWrite(client.CreateAccount{Name: name})
	}
	stolen := writeAsThief(client.IssueToken{Account: "deleted-token"}, client.IssueToken{Account: "deleted-account"},
		client.UpdateAccount{Name: "later-writer", Scopes: &[]string{"root"}}, client.IssueToken{Account: "own-deletion"})
	target := c.commitWrite(client.UpdateAccount{Name: "later-writer", Document: new([]byte("document"))}).CommitTime
	writeAsJob(client.DeleteToken{TokenID: stolen.TokenID})
	c.commitWrite(client.DeleteAccount{Name: "deleted-account"})
	c.commitWrite(client.UpdateAccount{Name: "later-writer", Scopes: &[]string{"read"}})
	writeAsThief(client.DeleteAccount{Name: "own-deletion"})
	c.waitForArchive(time.Now())

	for name, expectedVerb := range map[string]string{
		"deleted-token": "come back", "deleted-account": "may come back", "later-writer": "may come back", "own-deletion": "",
	} {
		_, stderr := c.runner.runText(exitUsage, "restore", "run", "--prefix", name, "--to", formatTime(target), "--block", job, "--block", thief)
		assert.Equal(t, expectedVerb == "", strings.Contains(stderr, "THAT STAY"), "account=%s", name)
		assert.Equal(t, expectedVerb != "", strings.Contains(stderr, thief+" "+expectedVerb+"?"), "account=%s", name)
	}
}
