package registry

import (
	"cmp"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// A rule is on its account's shard, so no shard knows all names. A creation therefore claims its name on that shard, then on every
// other, and then reads the rules. It commits only if its claim is still the last on the account's shard. Of two creations, one thus
// either sees the other's rule or loses its claim. A claim blocks nobody, so an abandoned one needs no removal, and it is a request
// row, which expires. See journal/federation-rule-names.md.

// ErrRuleNameClaimed refuses a creation whose claim is no longer the last.
var ErrRuleNameClaimed = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "another request is creating a federation rule with this name")

// BuildRuleCreation returns the operation of a request to create a rule.
func BuildRuleCreation(request *tessalyv1.CreateFederationRuleRequest) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{
		RequestId: request.GetRequestId(), Account: request.GetAccount(), FederationRule: request.GetRule(),
		Scopes: request.GetScopes(), Audiences: request.GetTokenAudiences(),
	}}}
}

// BuildRuleRevocation returns the operation that identifies a request to revoke a rule. It has the name in place of the rule's ID, on
// which the request's attempts may disagree.
func BuildRuleRevocation(request *tessalyv1.RevokeFederationRuleRequest) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{
		RequestId: request.GetRequestId(), TokenId: request.GetName(),
	}}}
}

// NewRuleNameError rejects the creation of a rule whose name another rule has.
func NewRuleNameError(name, account string) error {
	return apierror.New(reasonAlreadyExists, "federation rule=%q already exists, for account=%q; revoke it first, or choose another name", name, account)
}

func (t *transaction) findNameClaim(commitTime int64, name string) (key []byte, row *logentry.RequestRow) {
	// No principal's name has this form.
	return t.findRequestRow(t.getRequestBuckets(), commitTime, "federation rule", name)
}

// claimRuleName evaluates a request with nodepb.RuleStep.claims_name. Only the claim on the new rule's own shard has an account.
func (e *evaluator) claimRuleName(request *nodepb.WriteRequest) Outcome {
	result := &tessalyv1.WriteResult{Error: apierror.ToProto(e.access.RequireOperator("create a federation rule"))}
	if result.GetError() == nil {
		creation := request.GetOperations()[0].GetIssueToken()
		name := creation.GetFederationRule().GetName()
		if creation.GetAccount() == "" {
			e.clearRuleDigests(name)
		}
		key, _ := e.findNameClaim(e.CommitTime, name)
		e.putRow(key, &logentry.RequestRow{CommitTime: e.CommitTime})
		e.retainRequestBucket(e.getRequestBuckets(), computeBucket(e.CommitTime, requestBucketWidth))
		result.CommitTime = convertTime(e.CommitTime)
	}
	return Outcome{Results: []*tessalyv1.WriteResult{result}, NeedsNoEntry: result.GetError() != nil}
}

// revokeRuleName evaluates a request with nodepb.RuleStep.revoked_name. A gateway's index lacks the removed rules, which a restore
// could recreate, so it also revokes every listed rule.
func (e *evaluator) revokeRuleName(name string, request *tessalyv1.RevokeTokenRequest) (effect, error) {
	elements, err := e.getListedRules(name), e.access.RequireOperator("revoke a federation rule")
	for _, element := range elements {
		err = cmp.Or(err, e.checkNotBlocked(e.getMarker(token.ID(element)).GetAccount()))
	}
	if err != nil {
		return effect{}, err
	}
	committed, err := e.revokeToken(request)
	if err != nil {
		return effect{}, err
	}
	for _, element := range e.getRuleList(name) {
		id := token.ID(element)
		if !e.isIDRevoked(id) {
			e.putRow(logentry.IDKey(logentry.KindTokenRevocation, id), &logentry.RevocationRow{Sequence: e.Sequence})
		}
		if committed.matchedNothing {
			marker := e.getMarker(id)
			committed.name, committed.uid, committed.matchedNothing = marker.GetAccount(), marker.GetAccountUid(), false
		}
	}
	return committed, nil
}

// checkRuleName answers a creation that adds no rule.
func (e *evaluator) checkRuleName(request *tessalyv1.IssueTokenRequest) (isAnswered bool, answer effect, err error) {
	name := request.GetFederationRule().GetName()
	switch step := e.ruleStep.GetKind().(type) {
	case *nodepb.RuleStep_ExistingAccountUid:
		return true, effect{uid: step.ExistingAccountUid}, nil
	case *nodepb.RuleStep_ConflictingAccount:
		return true, effect{}, NewRuleNameError(name, step.ConflictingAccount)
	case *nodepb.RuleStep_ClaimTime:
		if _, claim := e.findNameClaim(e.CommitTime, name); claim.GetCommitTime() != step.ClaimTime {
			return true, effect{}, ErrRuleNameClaimed
		}
	}
	return false, effect{}, nil
}
