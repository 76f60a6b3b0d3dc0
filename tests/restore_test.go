package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
)

func TestRestorePlanMatchesReportAndCanBeUndone(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	kept, revoked := c.createAccountWithToken("app/deleted"), c.commitWrite(client.IssueToken{Account: "app/deleted"})
	admin := c.createAccountWithToken("app/admin", "tessaly:read")
	deletedToken := c.createAccountWithToken("app/changed", "read")
	c.commitWrite(client.CreateAccount{Name: "other/outside"})
	target := c.commitWrite(client.UpdateAccount{Name: "app/changed", Document: new([]byte("at the target time"))}).CommitTime

	c.commitWrite(client.UpdateAccount{Name: "app/changed", Document: new([]byte("overwritten"))})
	c.commitWrite(client.DeleteToken{TokenID: deletedToken.TokenID})
	lateToken := c.createAccountWithToken("app/late")
	for _, name := range []string{"app/deleted", "app/admin", "other/outside"} {
		c.commitWrite(client.DeleteAccount{Name: name})
	}
	c.waitForArchive(c.revokeAndWatch(revoked).CommitTime)

	plan := c.vaultRunner.runRestoreCommand(exitSuccess, "plan", "--prefix", "app/", "--to", formatTime(target))
	expected := restoreCounts{AccountsRecreated: 2, AccountsReverted: 1, AccountsRemoved: 1, TokensRecreated: 1, TokensRemoved: 1}
	require.Equal(t, expected, plan.restoreCounts)
	require.Equal(t, 1, plan.KeptRevocationCount)
	require.Equal(t, 3, plan.RegrantedAccountCount)
	require.Equal(t, []string{"app/admin"}, plan.RegrantedAdminAccounts)
	require.Equal(t, map[string]int{"operator:operator": 6}, plan.UndoneWrites)
	c.runner.runRestoreCommand(exitUsage, "run", "--prefix", "app/", "--to", formatTime(target))
	require.Equal(t, []string{"app/changed", "app/late"}, c.listAccountNames("app/"), "a plan and an unconfirmed run write nothing")

	job := c.restorePrefix("app/", target)
	require.Equal(t, expected, job.restoreCounts)
	require.Empty(t, c.listAccountNames("other/"))
	require.Equal(t, "at the target time", c.runner.runJSON(exitSuccess, "account", "get", "app/changed").Document)
	for _, token := range []client.WriteResult{kept, admin, deletedToken} {
		c.requireValid(token.Token)
	}
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.requireInvalid(lateToken.Token, client.InvalidUnknown)

	c.restorePrefix("app/", job.OpenTime)
	require.Equal(t, []string{"app/changed", "app/late"}, c.listAccountNames("app/"))
	c.requireValid(lateToken.Token)
}

func TestRestorePlanIncludesWritesThatAreNotAppliedYet(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1})
	target := c.commitWrite(client.CreateAccount{Name: "app/a"}).CommitTime
	c.waitForArchive(target)
	for _, name := range c.listGateways() {
		require.NoError(t, c.SetApplyDelay(c.ctx, name, 300*time.Millisecond))
	}
	c.commitWrite(client.DeleteAccount{Name: "app/a"})
	plan := c.vaultRunner.runRestoreCommand(exitSuccess, "plan", "--prefix", "app/", "--to", formatTime(target))
	require.Equal(t, restoreCounts{AccountsRecreated: 1}, plan.restoreCounts)
}

func TestRestoreNeedsBothAuthorities(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	target := c.commitWrite(client.CreateAccount{Name: "app/a"}).CommitTime
	c.waitForArchive(c.commitWrite(client.DeleteAccount{Name: "app/a"}).CommitTime)
	flags := []string{"--yes", "--prefix", "app/", "--to", formatTime(target)}

	c.vaultRunner.runRestoreCommand(exitUsage, append([]string{"open"}, flags...)...)
	c.liveRunner.runRestoreCommand(exitUsage, append([]string{"run"}, flags...)...)
	c.vaultRunner.runRestoreCommand(exitFailure, "approve", "never-opened")
	jobID := c.openRestore("app/", target)
	c.liveRunner.runRestoreCommand(exitFailure, append([]string{"open"}, flags...)...)
	c.liveRunner.runRestoreCommand(exitFailure, "open", "--yes", "--job", jobID, "--prefix", "other/", "--to", formatTime(target))
	c.liveRunner.runRestoreCommand(exitUsage, "approve", jobID)
	c.liveRunner.runRestoreCommand(exitDenied, "approve", jobID, "--vault-config", c.writeLiveProfileForVault())

	// An approval of anything but the job's own specification is refused.
	service := vaultv1.NewRestoreServiceClient(c.dialVault(c.VaultClientConfigFile(), c.getNode("vault-a").GRPCAddress))
	other := client.Restore{Range: client.KeyRange{Prefix: "app/"}, TargetTime: target.Add(-1)}
	_, err := service.ApproveRestore(c.ctx, &vaultv1.ApproveRestoreRequest{JobId: jobID, Specification: other.BuildSpecification()})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "%v", err)
	job := c.vaultRunner.runRestoreCommand(exitSuccess, "status", jobID)
	require.Equal(t, []string{"open", ""}, []string{job.State, job.ApprovedBy})
	require.Empty(t, c.listAccountNames("app/"))

	require.NotEmpty(t, c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID).ApprovedBy)
	require.Equal(t, "finished", c.liveRunner.runRestoreCommand(exitSuccess, "status", jobID, "--wait").State)
	require.Equal(t, []string{"app/a"}, c.listAccountNames("app/"))
	c.liveRunner.runRestoreCommand(exitFailure, "cancel", jobID)

	for _, runner := range []commandRunner{c.liveRunner, c.vaultRunner} {
		jobID = c.openRestore("app/", target)
		require.Equal(t, "cancelled", runner.runRestoreCommand(exitSuccess, "cancel", jobID).State)
		c.vaultRunner.runRestoreCommand(exitFailure, "approve", jobID)
		runner.runRestoreCommand(exitFailure, "status", jobID, "--wait")
	}
}

// writeLiveProfileForVault returns a profile with the vault's endpoints and the live operator's certificate.
func (c *restoreCluster) writeLiveProfileForVault() string {
	profile, err := config.LoadProfile(c.VaultClientConfigFile())
	require.NoError(c.t, err)
	profile.CertificateFile, profile.KeyFile = c.Manifest().OperatorCertificateFile, c.Manifest().OperatorKeyFile
	path := c.t.TempDir() + "/profile.toml"
	require.NoError(c.t, config.Write(path, profile))
	return path
}

func (c *restoreCluster) dialVault(profilePath, address string) *grpc.ClientConn {
	profile, err := config.LoadProfile(profilePath)
	require.NoError(c.t, err)
	credentials, err := pki.Load(profile.TLSFiles(pki.DomainVault))
	require.NoError(c.t, err)
	connection, err := vault.Dial(credentials, "", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestRestoreKeepsWritesAfterTheFence(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	revoked := c.createAccountWithToken("app/deleted")
	replaced := c.createAccountWithToken("app/replaced")
	target := c.commitWrite(client.CreateAccount{Name: "app/merged", Scopes: []string{"old"}, Document: []byte("old")}).CommitTime
	c.commitWrite(client.UpdateAccount{Name: "app/merged", Scopes: &[]string{"bad"}, Document: new([]byte("bad"))})
	c.commitWrite(client.DeleteAccount{Name: "app/replaced"})
	c.waitForArchive(c.commitWrite(client.DeleteAccount{Name: "app/deleted"}).CommitTime)

	jobID := c.openRestore("app/", target)
	c.commitWrite(client.UpdateAccount{Name: "app/merged", Document: new([]byte("new"))})
	replacement := c.createAccountWithToken("app/replaced")
	c.revokeAndWatch(revoked)
	job := c.vaultRunner.runRestoreCommand(exitFailure, "approve", jobID, "--wait")

	require.Equal(t, "finished", job.State)
	require.Equal(t, []string{"app/replaced"}, job.Conflicts)
	require.Equal(t, []keptWrite{{Account: "app/merged", Field: "document"}}, job.KeptWrites)
	merged := c.runner.runJSON(exitSuccess, "account", "get", "app/merged")
	require.Equal(t, []string{"old", "new"}, append(merged.Scopes, merged.Document))
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.requireInvalid(replaced.Token, client.InvalidAccountDeleted)
	c.requireValid(replacement.Token)

	// Without a concurrent write, the name returns to its first UID, and only that one's tokens are valid.
	c.restorePrefix("app/", target)
	c.requireValid(replaced.Token)
	c.requireInvalid(replacement.Token, client.InvalidUnknown)
}

func TestRestoreOfOnePrincipalsChanges(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	admin := c.createAccountWithToken("jobs/cleanup", "tessaly:write")
	cleanup := c.openAdminClient(admin.Token)
	c.commitWrite(client.CreateAccount{Name: "app/by-operator"})
	target := c.commitWrite(client.CreateAccount{Name: "app/by-job"}).CommitTime
	_, err := cleanup.Write(c.ctx, client.DeleteAccount{Name: "app/by-job"})
	require.NoError(t, err)
	c.waitForArchive(c.commitWrite(client.DeleteAccount{Name: "app/by-operator"}).CommitTime)

	principal := "token:" + admin.TokenID
	jobID := c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--prefix", "app/", "--to", formatTime(target), "--changed-by", principal, "--block", principal).JobID
	err = c.writeUntilAnswered(cleanup, client.CreateAccount{Name: "app/blocked"})
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID, "--wait")
	require.Equal(t, []string{"app/by-job"}, c.listAccountNames("app/"))
}

func TestRestoreRefusesTimesOutsideHistory(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	created := c.commitWrite(client.CreateAccount{Name: "app/a"}).CommitTime
	c.waitForArchive(created)
	for _, target := range []string{"15d ago", formatTime(created.Add(time.Hour)), "2611-07-29T15:00:00Z"} {
		c.requireRefusedTime(target)
	}
	// The live cluster cannot know what the vault has, so such a job opens, but is never approved.
	jobID := c.openRestore("app/", created.Add(-time.Hour))
	require.Contains(t, c.vaultRunner.runJSON(exitFailure, "restore", "approve", jobID).Error.Message, "restorable intervals")
	require.Equal(t, []string{"app/a"}, c.listAccountNames("app/"))
}

// requireRefusedTime requires that a restore to target names the restorable intervals and opens no job.
func (c *restoreCluster) requireRefusedTime(target string) {
	c.t.Helper()
	output := c.runner.runJSON(exitFailure, "restore", "run", "--yes", "--prefix", "app/", "--to", target)
	require.Regexp(c.t, `restorable intervals: \S+Z to \S+Z`, output.Error.Message)
	jobs, err := c.operator.ListRestores(c.ctx)
	require.NoError(c.t, err)
	require.Empty(c.t, jobs)
}
