package tests

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// reissueScenario follows the runbook's steps for malicious revocations.
type reissueScenario struct {
	*restoreCluster
	stolen                client.WriteResult
	suspect               *client.Client
	listPath, secretsPath string
}

func startReissueScenario(t *testing.T, options devcluster.Options) *reissueScenario {
	s := &reissueScenario{restoreCluster: startIdleRestoreCluster(t, options)}
	s.listPath, s.secretsPath = filepath.Join(t.TempDir(), "revoked.jsonl"), filepath.Join(t.TempDir(), "secrets.jsonl")
	s.stolen = s.createAccountWithToken("services/admin", "tessaly:write", "tessaly:revoke")
	s.suspect = s.openClient(func(options *client.Options) { options.AdminToken = s.stolen.Token })
	return s
}

func (s *reissueScenario) writeAsSuspect(operation client.Operation) {
	_, err := s.suspect.Write(s.ctx, operation)
	require.NoError(s.t, err)
}

func (s *reissueScenario) listRevocations() {
	s.waitForArchive(s.commitWrite(client.RevokeAccountTokens{Account: "services/admin"}).CommitTime)
	s.vaultRunner.runText(exitSuccess, "vault", "revocations", "--principal", "token:"+s.stolen.TokenID, "--from", formatTime(s.stolen.CommitTime), "--output", s.listPath)
}

func (s *reissueScenario) reissueTokens(expectedExitCode int, flags ...string) map[string]reissuedSecret {
	s.liveRunner.runText(expectedExitCode, append([]string{"token", "reissue", s.listPath, "--output", s.secretsPath}, flags...)...)
	return readReissuedSecrets(s.t, s.secretsPath)
}

func TestReissueOmitsTheSuspectsChangesThatOtherWritesRepeat(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{})
	victim := s.createAccountWithToken("apps/widened", "read")
	s.writeAsSuspect(client.UpdateAccount{Name: "apps/widened", Scopes: &[]string{"read", "root"}})
	s.writeAsSuspect(client.CreateAccount{Name: "apps/created", Scopes: []string{"root"}})
	suspectToken, err := s.suspect.Write(s.ctx, client.IssueToken{Account: "apps/widened"})
	require.NoError(t, err)
	s.commitWrite(client.UpdateToken{TokenID: suspectToken.TokenID, Document: []byte("inventory")})
	s.commitWrite(client.IssueToken{Account: "apps/created"})
	for _, name := range []string{"apps/widened", "apps/created"} {
		s.commitWrite(client.UpdateAccount{Name: name, Document: new([]byte("inventory"))})
		s.writeAsSuspect(client.UpdateAccount{Name: name, Document: new([]byte("tampered"))})
		s.commitWrite(client.UpdateAccount{Name: name, Scopes: &[]string{"audit", "read", "root"}})
		s.writeAsSuspect(client.RevokeAccount{Name: name})
	}

	s.listRevocations()
	secrets := s.reissueTokens(exitSuccess)
	assert.Len(t, secrets, 1)
	s.requireValid(secrets[victim.TokenID].Token)
	account, err := s.operator.GetAccount(s.ctx, "apps/widened")
	require.NoError(t, err)
	assert.Equal(t, []string{"audit", "read"}, account.Scopes)
	assert.Equal(t, "inventory", string(account.Document))
	account, err = s.operator.GetAccount(s.ctx, "apps/created")
	require.NoError(t, err)
	assert.Equal(t, client.StateRevoked, account.State)
}

func TestReissueKeepsLaterWithdrawalsOfAccess(t *testing.T) {
	runLongSubtests(t, []string{"before the list", "after the list"}, func(t *testing.T, name string) {
		s := startReissueScenario(t, devcluster.Options{})
		var last client.WriteResult
		for _, account := range []string{"disabled", "disabled-twice", "narrowed", "deleted", "revoked", "tokens-revoked", "token-deleted"} {
			last = s.createAccountWithToken(account, "read", "write")
			s.writeAsSuspect(client.RevokeAccount{Name: account})
		}
		unchanged := s.createAccountWithToken("unchanged", "read")
		s.writeAsSuspect(client.RevokeAccount{Name: "unchanged"})
		s.writeAsSuspect(client.UpdateAccount{Name: "disabled-twice", Disabled: new(true)})
		if name == "after the list" {
			s.listRevocations()
		}
		s.commitWrite(client.UpdateAccount{Name: "disabled", Disabled: new(true)})
		s.commitWrite(client.UpdateAccount{Name: "disabled-twice", Disabled: new(true)})
		s.commitWrite(client.UpdateAccount{Name: "narrowed", Scopes: &[]string{"read"}})
		s.commitWrite(client.DeleteAccount{Name: "deleted"})
		s.commitWrite(client.RevokeAccount{Name: "revoked"})
		s.commitWrite(client.RevokeAccountTokens{Account: "tokens-revoked"})
		s.commitWrite(client.DeleteToken{TokenID: last.TokenID})
		if name == "before the list" {
			s.listRevocations()
		}

		// The tokens of a disabled account fail.
		secrets := s.reissueTokens(exitFailure)
		s.requireValid(secrets[unchanged.TokenID].Token)
		for _, secret := range secrets {
			result := s.checkUntilAnswered(s.operator, secret.Token)
			assert.NotContains(t, result.Scopes, "write", "account=%s", result.Account)
		}
	})
}

func TestRepeatedReissueUsesACorrectedMaxTTL(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{ConfigOverrides: map[string]any{"store.max_token_lifetime": "720h"}})
	s.commitWrite(client.CreateAccount{Name: ledgerAccount})
	imported := s.requireImport(client.ImportImported, client.ImportedToken{Account: ledgerAccount, SHA256: client.ComputeSHA256("old")})
	native := s.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: time.Hour})
	s.writeAsSuspect(client.RevokeAccountTokens{Account: ledgerAccount})
	s.listRevocations()

	first := s.reissueTokens(exitFailure)
	second := s.reissueTokens(exitSuccess, "--max-ttl", "700h")
	require.Equal(t, first[native.TokenID], second[native.TokenID])
	s.requireValid(second[native.TokenID].Token)
	s.requireValid(second[imported.TokenID].Token)
}

func TestPartialReissueContinues(t *testing.T) {
	runLongSubtests(t, []string{"new list", "old token removed"}, func(t *testing.T, name string) {
		s := startReissueScenario(t, devcluster.Options{})
		victim := s.createAccountWithToken(ledgerAccount, "read")
		s.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)})
		s.writeAsSuspect(client.RevokeAccount{Name: ledgerAccount})
		s.listRevocations()
		s.reissueTokens(exitFailure)
		s.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(false)})
		if name == "old token removed" {
			s.commitWrite(client.DeleteToken{TokenID: victim.TokenID})
			require.False(t, s.checkUntilAnswered(s.operator, s.reissueTokens(exitFailure)[victim.TokenID].Token).Valid)
			return
		}
		s.listPath += ".new"
		s.listRevocations()
		s.requireValid(s.reissueTokens(exitSuccess)[victim.TokenID].Token)
	})
}

func TestReissueCoversTheRevocationsThatARecoveryHasReapplied(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{ShardCount: 1})
	byID, byName, byAccount := s.createAccountWithToken("by-id"), s.createAccountWithToken("by-name"), s.createAccountWithToken("by-account")
	shared := s.createAccountWithToken("shared")
	s.stopC1WithEveryWrite()
	s.commitWrite(client.RevokeToken{TokenID: shared.TokenID})
	for _, operation := range []client.Operation{
		client.RevokeToken{TokenID: shared.TokenID}, client.RevokeToken{TokenID: byID.TokenID},
		client.RevokeAccountTokens{Account: "by-name"}, client.RevokeAccount{Name: "by-account"},
	} {
		s.writeAsSuspect(operation)
	}
	s.waitForArchive(time.Now())
	require.NoError(t, s.KillNodes(s.listVaultNodes()...))
	s.forceRecoveryFromC1()
	s.requireForkUntilAnEpochIsOpened(s.commitWrite(client.CreateAccount{Name: "after-recovery"}).CommitTime)
	var status recoveryOutput
	s.waitUntil(func() error {
		status = s.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
		return checkCount("pending_copies", len(status.Shards[0].PendingCopies), 0)
	})
	s.acceptLoss(status)

	s.listRevocations()
	secrets := s.reissueTokens(exitSuccess)
	require.Len(t, secrets, 3)
	for _, victim := range []client.WriteResult{byID, byName, byAccount} {
		s.requireValid(secrets[victim.TokenID].Token)
	}
}
