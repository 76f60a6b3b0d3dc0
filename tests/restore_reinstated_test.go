package tests

import (
	"fmt"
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
		"restore", "run", "--prefix", "pay/", "--to", formatTime(beforeDeletions), "--changed-by", job, "--block", thief, "--accept-reinstated-writes")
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

func TestBlockedPrincipalsUndoneWritesReturnOnlyIfAccepted(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	job, writeAsJob := c.createWriter("admin/job")
	refusedNames := []string{"deleted-token", "deleted-account", "disabled-account", "later-writer", "deleted-parent", "annotated-token"}
	for _, name := range append([]string{"own-deletion", "untouched-access"}, refusedNames...) {
		c.commitWrite(client.CreateAccount{Name: name})
	}
	parent := c.commitWrite(client.IssueToken{Account: "deleted-parent", TTL: longTokenTTL})
	stolen := writeAsThief(client.IssueToken{Account: "deleted-token"}, client.IssueToken{Account: "deleted-account"},
		client.IssueToken{Account: "disabled-account"}, client.UpdateAccount{Name: "later-writer", Scopes: &[]string{"root"}},
		client.IssueToken{Account: "deleted-parent", ParentID: parent.TokenID},
		client.IssueToken{Account: "own-deletion"}, client.IssueToken{Account: "untouched-access"})
	annotated, document := writeAsThief(client.IssueToken{Account: "annotated-token"}), []byte("document")
	c.commitWrite(client.UpdateToken{TokenID: annotated.TokenID, Document: document})
	target := c.commitWrite(client.UpdateAccount{Name: "later-writer", Document: &document}).CommitTime
	writeAsJob(client.DeleteToken{TokenID: stolen.TokenID}, client.DeleteToken{TokenID: parent.TokenID}, client.DeleteToken{TokenID: annotated.TokenID})
	c.commitWrite(client.DeleteAccount{Name: "deleted-account"})
	c.commitWrite(client.UpdateAccount{Name: "disabled-account", Disabled: new(true)})
	c.commitWrite(client.UpdateAccount{Name: "later-writer", Scopes: &[]string{"read"}})
	c.commitWrite(client.UpdateAccount{Name: "untouched-access", Document: &document})
	writeAsThief(client.DeleteAccount{Name: "own-deletion"})
	c.waitForArchive(time.Now())

	buildArguments := func(subcommand, name string) []string {
		return []string{subcommand, "--prefix", name, "--to", formatTime(target), "--block", job, "--block", thief, "--yes"}
	}
	for _, name := range refusedNames {
		_, stderr := c.runner.runText(exitFailure, append([]string{"restore"}, buildArguments("run", name)...)...)
		assert.Regexp(t, "UNDONE WRITES THAT COME BACK\n"+thief+" +1\n", stderr, "account=%s", name)
		assert.NotContains(t, stderr, "THAT STAY", "account=%s", name)
		assert.NotContains(t, stderr, "Opened job", "account=%s", name)
	}
	for _, name := range []string{"own-deletion", "untouched-access"} {
		stdout, _ := c.runner.runText(exitSuccess, append([]string{"restore"}, buildArguments("plan", name)...)...)
		assert.Contains(t, stdout, "THAT STAY", "account=%s", name)
		assert.NotContains(t, stdout, "--accept-reinstated-writes", "account=%s", name)
	}

	jobID := c.liveRunner.runRestoreCommand(exitSuccess, buildArguments("open", "deleted-token")...).JobID
	_, stderr := c.vaultRunner.runText(exitFailure, "restore", "approve", jobID)
	require.Regexp(t, "vault copy .*: the restore brings back undone writes", stderr)
	c.requireInvalid(stolen.Token, client.InvalidUnknown)
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID, "--wait", "--accept-reinstated-writes")
	c.requireValid(stolen.Token)
}

func TestBlockedPrincipalsIndirectGrantsRequireAcceptance(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	thief, writeAsThief := c.createWriter("admin/thief")
	// The operator removes the access of the accounts under "refused/", and the thief that of those under "allowed/".
	for prefix, commitRemoval := range map[string]func(client.Operation){
		"refused/": func(operation client.Operation) { c.commitWrite(operation) },
		"allowed/": func(operation client.Operation) { writeAsThief(operation) },
	} {
		descendant, disabled, restored := prefix+"descendant", prefix+"disabled", prefix+"restored"
		for _, name := range []string{descendant, disabled, restored} {
			c.commitWrite(client.CreateAccount{Name: name})
		}
		parent := writeAsThief(client.IssueToken{Account: descendant, TTL: longTokenTTL})
		child := c.commitWrite(client.IssueToken{Account: descendant, ParentID: parent.TokenID})
		writeAsThief(client.UpdateAccount{Name: disabled, Scopes: &[]string{"root"}})
		grant := writeAsThief(client.UpdateAccount{Name: restored, Scopes: &[]string{"root"}})
		c.commitWrite(client.DeleteAccount{Name: restored})
		c.restorePrefix(restored, grant.CommitTime)

		target := c.commitWrite(client.CreateAccount{Name: prefix + "unchanged"}).CommitTime
		commitRemoval(client.DeleteToken{TokenID: child.TokenID})
		commitRemoval(client.UpdateAccount{Name: disabled, Disabled: new(true)})
		commitRemoval(client.UpdateAccount{Name: restored, Scopes: &[]string{"read"}})
		// Another writer's document does not remove access.
		for _, name := range []string{descendant, disabled, restored} {
			c.waitForArchive(c.commitWrite(client.UpdateAccount{Name: name, Document: new([]byte("document"))}).CommitTime)
			stdout, _ := c.runner.runText(exitSuccess, "restore", "plan", "--prefix", name, "--to", formatTime(target), "--block", thief)
			if prefix == "refused/" {
				assert.Regexp(t, "UNDONE WRITES THAT COME BACK\n"+thief+" +1\n", stdout, "account=%s", name)
				assert.Contains(t, stdout, "--accept-reinstated-writes", "account=%s", name)
			} else {
				assert.NotContains(t, stdout, "--accept-reinstated-writes", "account=%s", name)
			}
		}
	}
}
