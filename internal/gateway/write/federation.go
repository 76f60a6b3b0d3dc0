package write

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// Only a gateway's index maps the names of federation rules to their IDs. What an attempt has read there takes effect only as a write
// with the request's ID, so each shard keeps the result of the first attempt for all others. See journal/federation-rule-names.md.

// maxNameClaims bounds how often one attempt claims a name that concurrent creations claim too.
const maxNameClaims = 8

// RuleFinder returns the unrevoked rule with a request's name, or nil, from every write that was acknowledged before the call.
type RuleFinder func() (found *tessalyv1.FederationRuleRecord, isIdentical bool, err error)

// rejectRuleCreations keeps other calls from skipping the checks of CreateRule.
func (c *writeCall) rejectRuleCreations() error {
	if slices.ContainsFunc(c.operations, func(operation *tessalyv1.Operation) bool { return operation.GetIssueToken().GetFederationRule() != nil }) {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "federation_rule is not allowed in an issuance; call CreateFederationRule")
	}
	return nil
}

// beginRuleCall validates and admits a request. If it succeeds, the caller must release the call's reservation.
func (r *Request) beginRuleCall(ctx context.Context, operation *tessalyv1.Operation) (*writeCall, error) {
	operations := []*tessalyv1.Operation{operation}
	c := &writeCall{
		writeSender: writeSender{Request: *r}, ctx: ctx, requestID: registry.GetRequestID(operation), operations: operations, mayWait: true,
		fingerprint: registry.ComputeFingerprint(operations),
	}
	if err := c.classifyRequest(); err != nil {
		return nil, err
	}
	if err := c.admitRequest(); err != nil {
		return nil, err
	}
	c.reserved.ReleaseCPU()
	return c, nil
}

// sendParts sends one operation to each shard that has one in operations, and returns the results in the order of the shards.
func (c *writeCall) sendParts(requestID string, step *nodepb.RuleStep, operations map[*shard]*tessalyv1.Operation) ([]*tessalyv1.WriteResult, error) {
	var parts []*writePart
	for _, target := range c.writer.getShards() {
		if operation := operations[target]; operation != nil {
			parts = append(parts, &writePart{shard: target, operations: []*tessalyv1.Operation{operation}, indexes: []int{len(parts)}, ruleStep: step})
		}
	}
	if err := c.arrival.checkAttemptTime(parts); err != nil {
		return nil, err
	}
	results := make(chan []*tessalyv1.WriteResult, 1)
	c.send(c.ctx, requestID, c.fingerprint, parts, len(parts), func(received []*tessalyv1.WriteResult) { results <- received })
	return <-results, nil
}

func findFirstError(results []*tessalyv1.WriteResult) (err error) {
	for _, result := range results {
		err = cmp.Or(err, apierror.FromProto(result.GetError()))
	}
	return err
}

// CreateRule creates a valid rule unless one has its name. It returns an identical rule in place of a new one.
func (r *Request) CreateRule(ctx context.Context, request *tessalyv1.CreateFederationRuleRequest, findRule RuleFinder) (*tessalyv1.WriteResult, error) {
	c, err := r.beginRuleCall(ctx, registry.BuildRuleCreation(request))
	if err != nil {
		return nil, err
	}
	defer c.reserved.Release()
	if err := c.prepareParts(); err != nil {
		return nil, err
	}
	for claimCount := 1; ; claimCount++ {
		startTime := time.Now()
		result, err := c.tryRuleCreation(findRule)
		if err == nil || err.Error() != registry.ErrRuleNameClaimed.Error() || claimCount == maxNameClaims ||
			!wakeup.Sleep(ctx, rand.N(time.Duration(claimCount)*(time.Since(startTime)+minAttemptBackoff))) {
			c.writer.metrics.countOperation(c.operations[0], &tessalyv1.WriteResult{Error: apierror.ToProto(err)})
			return result, err
		}
	}
}

func (c *writeCall) tryRuleCreation(findRule RuleFinder) (*tessalyv1.WriteResult, error) {
	owner, creation := c.parts[0].shard, proto.CloneOf(c.operations[0])
	// A store of the previous release would ignore a step, and create the rule.
	var step *nodepb.RuleStep
	takesSteps := topology.IsUpgraded(c.writer.options.Topology.Get())
	found, isIdentical, err := findRule()
	if err == nil && found == nil && takesSteps {
		if step, err = c.claimRuleName(owner); err == nil {
			found, isIdentical, err = findRule()
		}
	}
	existing := &tessalyv1.WriteResult{TokenId: found.GetRuleId(), AccountUid: found.GetAccountUid(), CommitTime: found.GetCreateTime()}
	switch {
	case err != nil:
		return nil, err
	case found == nil:
	case !takesSteps && isIdentical:
		return existing, nil
	case !takesSteps:
		return nil, registry.NewRuleNameError(found.GetRule().GetName(), found.GetAccount())
	case isIdentical:
		creation.GetIssueToken().TokenId = found.GetRuleId()
		step = &nodepb.RuleStep{Kind: &nodepb.RuleStep_ExistingAccountUid{ExistingAccountUid: found.GetAccountUid()}}
	default:
		step = &nodepb.RuleStep{Kind: &nodepb.RuleStep_ConflictingAccount{ConflictingAccount: found.GetAccount()}}
	}
	result, err := selectOnlyResult(c.sendParts(c.requestID, step, map[*shard]*tessalyv1.Operation{owner: creation}))
	if err == nil && result.GetTokenId() == existing.GetTokenId() {
		result.CommitTime = existing.GetCommitTime()
	}
	return result, err
}

// claimRuleName returns the step that creates the rule. Two creations could both keep their claims unless each claims its own shard first.
func (c *writeCall) claimRuleName(owner *shard) (*nodepb.RuleStep, error) {
	step := &nodepb.RuleStep{Kind: &nodepb.RuleStep_ClaimsName{ClaimsName: true}}
	claim := registry.BuildRuleCreation(&tessalyv1.CreateFederationRuleRequest{
		Rule: &tessalyv1.FederationRule{Name: c.operations[0].GetIssueToken().GetFederationRule().GetName()},
	})
	ownClaim := proto.CloneOf(claim)
	ownClaim.GetIssueToken().Account = c.operations[0].GetIssueToken().GetAccount()
	first, err := selectOnlyResult(c.sendParts("", step, map[*shard]*tessalyv1.Operation{owner: ownClaim}))
	if err != nil {
		return nil, err
	}
	claims := make(map[*shard]*tessalyv1.Operation)
	for _, target := range c.writer.getShards() {
		claims[target] = claim
	}
	delete(claims, owner)
	results, err := c.sendParts("", step, claims)
	claimTime := first.GetCommitTime().AsTime().UnixNano()
	return &nodepb.RuleStep{Kind: &nodepb.RuleStep_ClaimTime{ClaimTime: claimTime}}, cmp.Or(err, findFirstError(results))
}
