package tests

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// incidentOutput holds the JSON fields of a plan, a job and a timeline that an operator follows in an incident.
type incidentOutput struct {
	SuspectPrincipal  string    `json:"suspect_principal"`
	SuggestedTime     time.Time `json:"suggested_time"`
	RegrantedAccounts []string  `json:"regranted_accounts"`
	EarlierWrites     struct {
		UndoTime time.Time `json:"undo_time"`
		Series   []struct {
			Operation string `json:"operation"`
			Count     int    `json:"count"`
		} `json:"series"`
	} `json:"earlier_writes"`
}

func (c *restoreCluster) openAdminClient(secret string) *client.Client {
	return c.openClient(func(options *client.Options) {
		options.TLS = options.TLS.Clone()
		options.TLS.Certificates, options.TLS.GetClientCertificate, options.AdminToken = nil, nil, secret
	})
}

func TestRestoreReturnsEveryStoredFormatAndSize(t *testing.T) {
	base := startClusterWithVault(t, devcluster.Options{})
	// Each shape takes four consecutive writes, which the race detector stretches to minutes on a busy machine.
	base.extendTimeout(longTestTimeout)
	c := newRestoreCluster(base)
	c.startBackgroundLoad()
	generator, shapes := dataset.Generator{Seed: 1}, dataset.BoundaryShapes()
	tokens := make([]client.WriteResult, len(shapes))
	for index, shape := range shapes {
		name, document := "app/"+shape.String(), generator.BuildDocument(uint64(index), shape)
		c.commitWrite(client.CreateAccount{Name: name, Scopes: generator.AccountScopes(index, 0), Document: document})
		tokens[index] = c.commitWrite(client.IssueToken{Account: name, Document: document})
	}
	target := tokens[len(tokens)-1].CommitTime
	for index, shape := range shapes {
		c.commitWrite(client.UpdateAccount{Name: "app/" + shape.String(), Scopes: &[]string{"replaced"}, Document: new([]byte("replaced"))})
		c.commitWrite([]client.Operation{
			client.DeleteToken{TokenID: tokens[index].TokenID}, client.UpdateToken{TokenID: tokens[index].TokenID, Document: []byte("replaced")},
		}[index%2])
	}
	c.restorePrefix("app/", target)
	for index, shape := range shapes {
		account, err := c.operator.GetAccount(c.ctx, "app/"+shape.String())
		require.NoError(t, err)
		token, err := c.operator.GetToken(c.ctx, tokens[index].TokenID)
		require.NoError(t, err)
		for _, actual := range [][]byte{account.Document, token.Document} {
			require.True(t, bytes.Equal(generator.BuildDocument(uint64(index), shape), actual), "shape=%s", shape)
		}
		require.Equal(t, generator.AccountScopes(index, 0), account.Scopes)
	}
}

// The job writes a few records, and then deletes in a burst.
func TestRunbookForBadAutomationUndoesEarlierWritesAndKeepsTheJobDisabled(t *testing.T) {
	const accountCount = registry.MaxReportEntries + 100
	c := startIdleRestoreCluster(t, devcluster.Options{})
	formatName := func(index int) string { return fmt.Sprint("payments/", index) }
	admin := c.createAccountWithToken("payments/job", "tessaly:write")
	job, principal := c.openAdminClient(admin.Token), "token:"+admin.TokenID
	c.writeInBulk(accountCount+1, func(index int) client.Operation { return client.CreateAccount{Name: formatName(index)} })
	writeAsJob := func(operations ...client.Operation) client.WriteResult {
		results, err := job.WriteBatch(c.ctx, operations)
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		return results[0].WriteResult
	}
	writeAsJob(client.CreateAccount{Name: "outside/a"})
	first := writeAsJob(client.UpdateAccount{Name: formatName(accountCount), Document: new([]byte("damaged"))})
	stolen := writeAsJob(client.IssueToken{Account: formatName(accountCount)})
	writeAsJob(client.UpdateAccount{Name: "payments/job", Document: new([]byte("damaged"))})
	var deletions []client.Operation
	for index := range accountCount {
		deletions = append(deletions, client.DeleteAccount{Name: formatName(index)})
	}
	writeAsJob(deletions...)
	c.waitForArchive(c.commitWrite(client.UpdateAccount{Name: "payments/job", Disabled: new(true)}).CommitTime)

	var timeline, plan incidentOutput
	c.vaultRunner.decodeJSON(&timeline, exitSuccess, "vault", "timeline", "--prefix", "payments/")
	require.Equal(t, principal, timeline.SuspectPrincipal)
	require.True(t, timeline.SuggestedTime.After(first.CommitTime))
	flags := []string{"--prefix", "payments/", "--changed-by", principal, "--block", principal, "--to"}
	c.vaultRunner.decodeJSON(&plan, exitSuccess, append(append([]string{"restore", "plan"}, flags...), formatTime(timeline.SuggestedTime))...)
	undoTime := plan.EarlierWrites.UndoTime
	require.Equal(t, timeline.EarlierWrites, plan.EarlierWrites)
	require.Equal(t, first.CommitTime.UnixNano()-1, undoTime.UnixNano())
	require.Equal(t, "[{update_account 2} {issue_token 1}]", fmt.Sprint(plan.EarlierWrites.Series))
	require.Len(t, plan.RegrantedAccounts, registry.MaxReportEntries)
	stdout, _ := c.vaultRunner.runText(exitSuccess, "vault", "timeline", "--prefix", "payments/")
	require.Regexp(t, `--block '`+principal+`' --to `+undoTime.UTC().Format("2006-01-02T15:04:05.000000000Z"), stdout)

	plan = incidentOutput{}
	c.vaultRunner.decodeJSON(&plan, exitSuccess, append(append([]string{"restore", "plan", "--list-accounts"}, flags...), formatTime(undoTime))...)
	require.Empty(t, plan.EarlierWrites.Series)
	require.Len(t, plan.RegrantedAccounts, accountCount)
	require.NotContains(t, plan.RegrantedAccounts, "payments/job")

	report := c.restorePrefix("payments/", undoTime, "--changed-by", principal, "--block", principal)
	require.Equal(t, []keptWrite{{Account: "payments/job", Field: "disabled"}}, report.KeptWrites)
	require.Len(t, c.listAccountNames("payments/"), accountCount+2)
	require.Empty(t, c.runner.runJSON(exitSuccess, "account", "get", formatName(accountCount)).Document)
	c.requireInvalid(stolen.Token, client.InvalidUnknown)
	c.requireInvalid(admin.Token, client.InvalidAccountDisabled)
}

func TestRestoreReplacesARecreatedAccountDespiteIssuance(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	original := c.createAccountWithToken("app/a")
	c.commitWrite(client.DeleteAccount{Name: "app/a"})
	c.commitWrite(client.CreateAccount{Name: "app/a"})
	jobID := c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--all", "--to", formatTime(original.CommitTime)).JobID
	c.liveRunner.runRestoreCommand(exitSuccess, "cancel", jobID)
	jobID = c.openRestore("app/", original.CommitTime)
	issued := c.commitWrite(client.IssueToken{Account: "app/a"})

	stdout, _ := c.vaultRunner.runText(exitSuccess, "restore", "approve", jobID, "--wait")
	require.Regexp(t, `UNDONE\n+app/a +`+issued.TokenID, stdout)
	c.requireValid(original.Token)
	c.requireInvalid(issued.Token, client.InvalidAccountDeleted)
}

// loseRevocationsThatOneCopyHas forces a recovery without the vault, which stays stopped. Only vault-c has the lost
// revocations. They cover every returned token but that of "app/kept", which is the last to be issued.
func (c *restoreCluster) loseRevocationsThatOneCopyHas() (tokens map[string]client.WriteResult, missingSince string) {
	t := c.t
	tokens = map[string]client.WriteResult{}
	names := []string{"app/token", "app/account", "app/name", "app/prefix/a", "outside/token", "app/kept"}
	for _, name := range names {
		tokens[name] = c.createAccountWithToken(name)
	}
	for _, name := range names {
		if strings.HasPrefix(name, "app/") {
			c.commitWrite(client.DeleteAccount{Name: name})
		}
	}
	// Without b1, an acknowledged write is in the log of c1, and so is everything before it on its shard.
	require.NoError(t, c.KillNodes("b1"))
	c.commitWrite(client.RevokePrefix{Prefix: "unused/"})
	require.NoError(t, c.KillNodes("c1"))
	c.startNodes("b1")
	c.waitForArchive(time.Now())
	require.NoError(t, c.KillNodes("vault-a", "vault-b"))
	for _, operation := range []client.Operation{
		client.RevokeToken{TokenID: tokens["app/token"].TokenID}, client.RevokeToken{TokenID: tokens["outside/token"].TokenID},
		client.RevokeAccount{Name: "app/account"}, client.RevokeAccountTokens{Account: "app/name"}, client.RevokePrefix{Prefix: "app/prefix/"},
	} {
		c.commitWrite(operation)
	}
	// A plan waits until the copy has archived the present.
	now := formatTime(time.Now())
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("restore", "plan", "--all", "--to", now).Run() })
	require.NoError(t, c.StopNodes("vault-c"))
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(testShardCount)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	return tokens, formatTime(status.MissingSince)
}

func TestAcceptingALossKeepsTheRevocationsThatTheVaultHas(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	tokens, missingSince := c.loseRevocationsThatOneCopyHas()
	revoked := tokens["outside/token"].Token
	c.watchNeverValid(revoked)
	c.liveRunner.runRecoveryCommand(exitFailure, "accept", "--missing-since", missingSince)
	epochs := map[uint32]uint64{}
	for _, shard := range c.liveRunner.runRecoveryCommand(exitSuccess, "status").Shards {
		epochs[shard.Shard] = shard.Epoch
	}
	service := tessalyv1.NewRecoveryServiceClient(c.dialGateway("c1"))
	c.waitUntil(func() error {
		// The call is unavailable while a leader moves.
		_, err := service.AcceptLoss(c.ctx, &tessalyv1.AcceptLossRequest{Epochs: epochs})
		require.Error(t, err)
		return expectTrue(strings.Contains(err.Error(), "revocations that the vault has"), "error=%v, expected a refusal", err)
	})

	c.startVaultNodes("vault-a", "vault-b")
	_, stderr := c.runner.runText(exitFailure, "recovery", "accept", "--yes", "--timeout", "3s", "--missing-since", missingSince)
	require.Contains(t, stderr, "--allow-missing-copies")
	c.startVaultNodes("vault-c")
	c.runner.runRecoveryCommand(exitSuccess, "accept", "--timeout", "1m", "--missing-since", missingSince).requireShards(t, "accepted", "")
	c.requireInvalid(revoked, reasonRevoked)
}

// The other copies start the new epoch without the one that has the revocations.
func TestRestoreReappliesRevocationsThatARecoveryLost(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	tokens, missingSince := c.loseRevocationsThatOneCopyHas()
	target := tokens["app/kept"].CommitTime
	c.liveRunner.runRecoveryCommand(exitSuccess, "accept", "--without-vault", "--missing-since", missingSince)
	c.startVaultNodes("vault-a", "vault-b")
	c.waitUntil(func() error {
		stdout, _ := c.vaultRunner.buildCommand("--json", "restore", "plan", "--all", "--to", formatTime(target)).Output()
		if !strings.Contains(string(stdout), "does not continue the vault's") {
			return fmt.Errorf("plan=%s, expected a refusal", stdout)
		}
		return nil
	})
	for _, name := range []string{"zone-a", "zone-b"} {
		c.runVaultCommand(exitSuccess, "epoch", "open", "--yes", "--copy", name)
		c.waitUntil(func() error {
			if status := c.runVaultCommand(exitSuccess, "status", "--copy", name)[0]; len(status.Gaps) < testShardCount {
				return fmt.Errorf("gaps=%v, expected one epoch boundary for each shard", status.Gaps)
			}
			return nil
		})
	}
	c.watchNeverValid(tokens["app/token"].Token)
	_, stderr := c.runner.runText(exitFailure, "restore", "run", "--yes", "--prefix", "app/", "--to", formatTime(target))
	require.Contains(t, stderr, "--allow-missing-copies")
	c.startVaultNodes("vault-c")
	c.waitForArchive(time.Now())

	var report struct {
		RevocationsReapplied int `json:"revocations_reapplied"`
	}
	c.runner.decodeJSON(&report, exitSuccess, "restore", "run", "--yes", "--timeout", "1m", "--prefix", "app/", "--to", formatTime(target))
	for name, issued := range tokens {
		if name != "app/kept" {
			c.requireInvalid(issued.Token, reasonRevoked)
		}
	}
	c.requireValid(tokens["app/kept"].Token)
	account, err := c.operator.GetAccount(c.ctx, "app/account")
	require.NoError(t, err)
	require.Equal(t, client.StateRevoked, account.State)
	require.Zero(t, report.RevocationsReapplied, "the copy sends its revocations before a restore is approved")

	require.NoError(t, c.StopNodes("vault-c"))
	c.runner.runText(exitSuccess, "restore", "run", "--yes", "--allow-missing-copies", "--prefix", "app/", "--to", formatTime(target))
	c.runner.runText(exitSuccess, "restore", "run", "--yes", "--prefix", "app/", "--to", formatTime(time.Now()))
}
