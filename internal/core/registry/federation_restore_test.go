package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func (f *fixture) completeUpgrade() {
	f.Commit([]*logentry.Mutation{logentry.NewFormatLevelMutation(logentry.FormatLevel)})
}

// removeRule creates a rule with a token, and removes the rule by a restore.
func removeRule(t *testing.T) (f *fixture, ruleID string, withRule registrytest.Rows) {
	f = newFixture(t)
	f.completeUpgrade()
	f.write(createAccount("a"))
	withoutRule := maps.Clone(f.Rows)
	ruleID = f.submitRuleStep("creation", f.claimRuleName()).GetTokenId()
	withRule = maps.Clone(f.Rows)
	f.restoreAll(withoutRule)
	require.Nil(t, f.getToken(ruleID))
	return f, ruleID, withRule
}

func (f *fixture) claimFromAnotherShard() {
	claim := f.prepareRequest(operator, "", createRule())
	claim.Operations[0].GetIssueToken().Account = ""
	claim.RuleStep = &nodepb.RuleStep{Kind: &nodepb.RuleStep_ClaimsName{ClaimsName: true}}
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), claim)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
}

// revokeRuleName commits what a gateway sends if its index has no rule of that name on the shard.
func (f *fixture) revokeRuleName(principal *nodepb.Principal, requestID, name string) registry.Outcome {
	request := f.prepareRequest(principal, requestID, registry.BuildTokenRevocation(token.ID{}))
	request.RuleStep = &nodepb.RuleStep{Kind: &nodepb.RuleStep_RevokedName{RevokedName: name}}
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return outcome
}

func requireOmittedRule(t *testing.T, ruleID string, report *tessalyv1.RestoreReport) {
	t.Helper()
	require.Len(t, report.GetKeptWrites(), 1)
	require.Equal(t, ruleID, report.GetKeptWrites()[0].GetTokenId())
	require.Equal(t, registry.KeptFederationRule, report.GetKeptWrites()[0].GetField())
}

func TestRestoreRecreatesTheUnrevokedRulesOfASweptAccount(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		f := newFixture(t)
		// The rule precedes the upgrade, so only its removal lists it.
		ruleID := f.write(createAccount("a"), createRule()).GetTokenId()
		f.completeUpgrade()
		target := maps.Clone(f.Rows)
		f.write(deleteAccount("a"))
		f.advanceTime(25 * time.Hour)
		f.sweep()
		require.Nil(t, f.getToken(ruleID))
		expected := stateActive
		if isRevoked {
			f.write(revokeToken(ruleID))
			expected = stateRevoked
		}
		requireReport(t, &tessalyv1.RestoreReport{AccountsRecreated: 1, TokensRecreated: 1}, f.restoreAll(target))
		require.Equal(t, expected, f.getToken(ruleID).GetState())
		require.Equal(t, "rule", f.getToken(ruleID).GetFederationRuleName())
	}
}

func TestRestoreReportsARuleThatWasRemovedBeforeTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	withoutRule := maps.Clone(f.Rows)
	ruleID := f.write(createRule()).GetTokenId()
	withRule := maps.Clone(f.Rows)
	f.restoreAll(withoutRule)
	f.completeUpgrade()
	requireOmittedRule(t, ruleID, f.restoreAll(withRule))
}

func TestRestoreExchangesTheRulesOfOneName(t *testing.T) {
	f, firstID, withFirst := removeRule(t)
	secondID := f.submitRuleStep("second", f.claimRuleName()).GetTokenId()
	withSecond := maps.Clone(f.Rows)
	f.restoreAll(withFirst)
	require.Equal(t, stateActive, f.getToken(firstID).GetState())
	require.Nil(t, f.getToken(secondID))
	f.restoreAll(withSecond)
	require.Equal(t, stateActive, f.getToken(secondID).GetState())
	require.Nil(t, f.getToken(firstID))
}

func TestRestoreRecreatesNoRuleWhoseNameIsTaken(t *testing.T) {
	f, ruleID, withRule := removeRule(t)
	f.openJob(operator, "job", nil)
	steps := f.computeSteps(withRule)
	f.submitRuleStep("second", f.claimRuleName())
	requireOmittedRule(t, ruleID, f.applySteps("job", steps...).GetJobs()[0].GetReport())

	f, ruleID, withRule = removeRule(t)
	f.claimFromAnotherShard()
	requireOmittedRule(t, ruleID, f.restoreAll(withRule))
	require.Nil(t, f.getToken(ruleID))
}

func TestRecreatedRuleEndsTheClaimOfItsName(t *testing.T) {
	f, ruleID, withRule := removeRule(t)
	step := f.claimRuleName()
	f.restoreAll(withRule)
	require.Equal(t, stateActive, f.getToken(ruleID).GetState())
	require.Equal(t, registry.ErrRuleNameClaimed.Error(), f.submitRuleStep("second", step).GetError().GetMessage())
}

func TestVaultCannotAlterARecreatedRule(t *testing.T) {
	f, ruleID, withRule := removeRule(t)
	f.openJob(operator, "job", nil)
	steps := f.computeSteps(withRule)
	altered, err := (&tessalyv1.FederationRule{Name: "rule", Issuer: "another issuer", Audience: "audience", Subject: "subject"}).MarshalVT()
	require.NoError(t, err)
	steps[0].GetRestoreToken().GetRow().FederationRule = altered
	requireOmittedRule(t, ruleID, f.applySteps("job", steps...).GetJobs()[0].GetReport())
	require.Nil(t, f.getToken(ruleID))
}

func TestRevocationByNameCoversTheRuleOfASweptAccount(t *testing.T) {
	f := newFixture(t)
	ruleID := f.write(createAccount("a"), createRule()).GetTokenId()
	f.completeUpgrade()
	target := maps.Clone(f.Rows)
	f.write(deleteAccount("a"))
	f.advanceTime(25 * time.Hour)
	f.sweep()
	require.Zero(t, f.revokeRuleName(operator, "absent", "other").Results[0].GetAccountUid())
	for _, requestID := range []string{"first", "first", "second"} {
		require.NotZero(t, f.revokeRuleName(operator, requestID, "rule").Results[0].GetAccountUid())
	}
	f.restoreAll(target)
	require.Equal(t, stateRevoked, f.getToken(ruleID).GetState())
}

func TestRevocationByNameHoldsAtEveryStepOfARestore(t *testing.T) {
	for _, isRecreated := range []bool{false, true} {
		f, ruleID, withRule := removeRule(t)
		f.openJob(operator, "job", nil)
		steps := f.computeSteps(withRule)
		if isRecreated {
			f.applySteps("job", steps...)
		}
		f.revokeRuleName(operator, "revocation", "rule")
		f.applySteps("job", steps...)
		require.Equal(t, stateRevoked, f.getToken(ruleID).GetState())
	}
}

func TestDelayedRevocationByNameSparesAReplacement(t *testing.T) {
	f, _, _ := removeRule(t)
	f.revokeRuleName(operator, "revocation", "rule")
	replacementID := f.submitRuleStep("replacement", f.claimRuleName()).GetTokenId()
	f.revokeRuleName(operator, "revocation", "rule")
	require.Equal(t, stateActive, f.getToken(replacementID).GetState())
}

func TestRefusedRevocationByNameChangesNothing(t *testing.T) {
	f, _, _ := removeRule(t)
	f.openJob(operator, "job", nil, operator.GetName())
	for _, principal := range []*nodepb.Principal{admin, operator} {
		outcome := f.revokeRuleName(principal, "", "rule")
		require.Equal(t, permissionDenied, outcome.Results[0].GetError().GetReason())
		require.Empty(t, outcome.Mutations)
	}
}

// The recovery also loses the claim that kept a restore from recreating the rule.
func TestMergeReturnsALostRevocationByName(t *testing.T) {
	f, ruleID, withRule := removeRule(t)
	recovered := maps.Clone(f.Rows)
	f.claimFromAnotherShard()
	var lost []*logentry.Row
	for _, mutation := range f.revokeRuleName(operator, "revocation", "rule").Mutations {
		if logentry.KindOf(mutation.GetKey()) == logentry.KindTokenRevocation {
			lost = append(lost, &logentry.Row{Key: mutation.GetKey(), Value: mutation.GetValue()})
		}
	}
	f.Rows = recovered
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: lost})
	f.restoreAll(withRule)
	require.Equal(t, stateRevoked, f.getToken(ruleID).GetState())
}
