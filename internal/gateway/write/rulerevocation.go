package write

import (
	"cmp"
	"context"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxRuleCreationDuration is how far a rule's commit time may follow the claims of its name on the other shards.
const maxRuleCreationDuration = routing.LeaderTimeout

// NamedRules is what a gateway's index has under one name.
type NamedRules struct {
	// UnrevokedIDs has at most one rule, apart from those that an earlier release has created.
	UnrevokedIDs, RevokedIDs []token.ID
	// CreateTimes has the creation time of each of UnrevokedIDs.
	CreateTimes []time.Time
	// ShardErrors has, by shard number, nil if the lists have every write that was acknowledged before the request.
	ShardErrors []error
	// IndexTimes has, by shard number, the last commit time that the lists cover. It is zero for an index that is not loaded.
	IndexTimes []time.Time
}

// RevokeRule revokes the rules with a name, also the removed ones. Every shard records the request, because a delayed attempt may find
// a later rule on any. While a shard is unavailable, it revokes the rules on the others, and reports an unknown outcome.
func (r *Request) RevokeRule(ctx context.Context, request *tessalyv1.RevokeFederationRuleRequest, rules NamedRules) (*tessalyv1.WriteResult, error) {
	c, err := r.beginRuleCall(ctx, registry.BuildRuleRevocation(request))
	if err != nil {
		return nil, err
	}
	defer c.reserved.Release()
	shards := c.writer.getShards()
	if len(shards) == 0 || len(rules.ShardErrors) != len(shards) {
		return nil, routing.ErrNotFresh
	}
	availableShards := slices.DeleteFunc(slices.Clone(shards), func(target *shard) bool { return rules.ShardErrors[target.number] != nil })
	// A store of the previous release ignores the step, and has no removed rule that a restore could recreate.
	step := &nodepb.RuleStep{Kind: &nodepb.RuleStep_RevokedName{RevokedName: request.GetName()}}
	if hasSuccessor, err := c.hasSuccessorRule(availableShards, rules); err != nil {
		return nil, err
	} else if hasSuccessor {
		step, rules.UnrevokedIDs = nil, nil
	}
	results, err := c.sendRuleRevocations(availableShards, rules, step)
	if err != nil {
		return nil, err
	}
	revokedIndex := slices.IndexFunc(results, func(result *tessalyv1.WriteResult) bool { return result.GetAccountUid() != 0 })
	switch failure := cmp.Or(cmp.Or(rules.ShardErrors...), findFirstError(results)); {
	case failure != nil:
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "federation rule=%q may not be revoked: %v", request.GetName(), failure)
	case revokedIndex < 0:
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, "federation rule=%q does not exist", request.GetName())
	}
	if c.writer.metrics.countOperation(c.operations[0], &tessalyv1.WriteResult{Error: apierror.ToProto(err)}); err != nil {
		return nil, err
	}
	return results[revokedIndex], nil
}

// hasSuccessorRule reports whether the unrevoked rules were created after an earlier attempt had revoked their predecessor. It also
// rejects a request ID that one of shards has for another request.
func (c *writeCall) hasSuccessorRule(shards []*shard, rules NamedRules) (bool, error) {
	if !c.hasSuppliedID {
		return false, nil
	}
	found, err := c.lookUpRequestID(c.ctx, shards, c.fingerprint)
	switch {
	case found.isReused:
		return false, registry.NewRequestIDReusedError(c.requestID)
	case err != nil && c.hasChosenID:
		return false, err
	case len(rules.UnrevokedIDs) == 0:
		return false, nil
	case !found.isRepeat:
		return false, c.checkNoHiddenAttempt(rules, err)
	}
	// The shard answers with its stored result. The times only tell a successor from a duplicate that an earlier release has created.
	first, err := selectOnlyResult(c.sendParts(c.requestID, nil, map[*shard]*tessalyv1.Operation{found.repeatShard: buildEmptyRevocation()}))
	return err == nil && slices.MinFunc(rules.CreateTimes, time.Time.Compare).After(first.GetCommitTime().AsTime()), err
}

// checkNoHiddenAttempt fails if an earlier attempt may have revoked a predecessor of the newest rule. Only the predecessor's shard is
// sure to have its record. lookupErr is set if some available shard has not said whether it has one.
func (c *writeCall) checkNoHiddenAttempt(rules NamedRules, lookupErr error) error {
	createTime := slices.MaxFunc(rules.CreateTimes, time.Time.Compare)
	// Such an attempt has preceded the rule, and can no longer be repeated.
	if c.writer.readWriteTime().Sub(createTime) > registry.RequestRetention {
		return nil
	}
	newestID := rules.UnrevokedIDs[slices.IndexFunc(rules.CreateTimes, createTime.Equal)]
	otherIDs := slices.DeleteFunc(slices.Concat(rules.UnrevokedIDs, rules.RevokedIDs), func(id token.ID) bool { return id == newestID })
	for number, shardErr := range rules.ShardErrors {
		hasOtherRule := slices.ContainsFunc(otherIDs, func(id token.ID) bool { return id.Slot().Shard(uint32(len(rules.ShardErrors))) == uint32(number) })
		mayLackRule := shardErr != nil && rules.IndexTimes[number].Before(createTime.Add(-maxRuleCreationDuration))
		if mayLackRule || hasOtherRule && cmp.Or(shardErr, lookupErr) != nil {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"shard %d does not answer, and may have applied this request to an earlier rule with the name; repeat it, or revoke the newest rule with 'tessaly token revoke %s'",
				number, newestID)
		}
	}
	return nil
}

// buildEmptyRevocation changes nothing, because the zero ID has expired.
func buildEmptyRevocation() *tessalyv1.Operation { return registry.BuildTokenRevocation(token.ID{}) }

// sendRuleRevocations sends one operation to each of shards, since all attempts must agree on their number. The shards without an
// unrevoked rule come last, and only if no rule can be left. So a shard's record of the request shows that its rule is revoked.
func (c *writeCall) sendRuleRevocations(shards []*shard, rules NamedRules, step *nodepb.RuleStep) ([]*tessalyv1.WriteResult, error) {
	operations, err := c.selectRuleRevocations(shards, rules.UnrevokedIDs)
	if err != nil || len(operations) == 0 && cmp.Or(rules.ShardErrors...) != nil {
		return nil, err
	}
	results, err := c.sendParts(c.requestID, step, operations)
	if err != nil || findFirstError(results) != nil {
		return results, err
	}
	var remaining map[*shard]*tessalyv1.Operation
	// Only an earlier rule makes the difference between success and NOT_FOUND.
	if remaining, err = c.selectRuleRevocations(shards, rules.RevokedIDs[:min(len(rules.RevokedIDs), 1)]); err != nil {
		return nil, err
	}
	for _, target := range shards {
		if operations[target] != nil {
			delete(remaining, target)
		} else if remaining[target] == nil || len(operations) > 0 {
			remaining[target] = buildEmptyRevocation()
		}
	}
	remainingResults, err := c.sendParts(c.requestID, step, remaining)
	return append(results, remainingResults...), err
}

// selectRuleRevocations returns one operation for each of shards that has one of ids. It first revokes a shard's further rules.
func (c *writeCall) selectRuleRevocations(shards []*shard, ids []token.ID) (map[*shard]*tessalyv1.Operation, error) {
	operations := make(map[*shard]*tessalyv1.Operation)
	for _, id := range ids {
		owner, _ := c.writer.findShard(id.Slot())
		if !slices.Contains(shards, owner) {
			continue
		}
		if operations[owner] != nil {
			if _, err := selectOnlyResult(c.sendParts("", nil, map[*shard]*tessalyv1.Operation{owner: operations[owner]})); err != nil {
				return nil, err
			}
		}
		operations[owner] = registry.BuildTokenRevocation(id)
	}
	return operations, nil
}
