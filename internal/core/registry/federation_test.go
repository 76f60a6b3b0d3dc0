package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func (f *fixture) submitRuleStep(requestID string, step *nodepb.RuleStep) *tessalyv1.WriteResult {
	request := f.prepareRequest(operator, requestID, createRule())
	request.RuleStep, request.FirstAttempt = step, true
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	f.advanceTime(time.Millisecond)
	return outcome.Results[0]
}

func (f *fixture) claimRuleName() *nodepb.RuleStep {
	claim := f.submitRuleStep("", &nodepb.RuleStep{Kind: &nodepb.RuleStep_ClaimsName{ClaimsName: true}})
	return &nodepb.RuleStep{Kind: &nodepb.RuleStep_ClaimTime{ClaimTime: claim.GetCommitTime().AsTime().UnixNano()}}
}

func TestOnlyTheLastClaimCreatesARule(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	first, second := f.claimRuleName(), f.claimRuleName()
	require.Equal(t, registry.ErrRuleNameClaimed.Error(), f.submitRuleStep("first", first).GetError().GetMessage())
	f.advanceTime(time.Hour)
	f.sweepFor(time.Hour)
	require.Equal(t, registry.ErrRuleNameClaimed.Error(), f.submitRuleStep("second", second).GetError().GetMessage())
	require.Equal(t, stateActive, f.getToken(f.submitRuleStep("first", f.claimRuleName()).GetTokenId()).GetState())
}

func newWorkload(credentialID string, expireTime time.Time) *nodepb.Principal {
	return &nodepb.Principal{
		Name: "federation:rule:subject", Scopes: []string{"tessaly:write:a", "tessaly:revoke:a"},
		CredentialId: credentialID, CredentialExpireTime: expireTime.UnixNano(),
	}
}

func TestLeaderRefusesAnExpiredJWT(t *testing.T) {
	f := newFixture(t)
	ruleID := f.write(createAccount("a"), createRule()).GetTokenId()
	workload := newWorkload(ruleID, f.Now.Add(time.Minute))
	f.requireOutcome(committed, workload, issueChild(ruleID))
	f.advanceTime(time.Minute)
	f.requireOutcome(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, workload, issueChild(ruleID))
}

func TestWorkloadAddsNoRowForAnUnissuedID(t *testing.T) {
	f := newFixture(t)
	workload := newWorkload(f.write(createAccount("a"), issueSecret()).GetTokenId(), f.Now.Add(time.Hour))
	outcome := f.submit(workload, "", revokeToken(f.generateID("a", time.Hour)))
	require.Nil(t, outcome.Results[0].GetError())
	require.Empty(t, outcome.Mutations)
}
