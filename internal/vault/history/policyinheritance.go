package history

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// GetPolicy returns the longest retention and every legal hold of this node's shards.
func (a *Archive) GetPolicy() *vaultpb.GetPolicyResponse {
	shards := a.ListShards()
	policy := &vaultpb.GetPolicyResponse{PolicyInherited: len(shards) > 0}
	for _, shard := range shards {
		state := shard.GetState()
		policy.Retention, policy.PolicyChangeTime = max(policy.GetRetention(), state.GetRetention()), max(policy.GetPolicyChangeTime(), state.GetPolicyChangeTime())
		policy.ExtendedRetention = max(policy.GetExtendedRetention(), state.GetExtendedRetention())
		policy.PolicyInherited = policy.GetPolicyInherited() && state.GetPolicyInherited() && shard.chain.policyUnknownSince.Load() == 0
		for _, name := range state.GetLegalHolds() {
			if !slices.Contains(policy.GetLegalHolds(), name) {
				policy.LegalHolds = append(policy.LegalHolds, name)
			}
		}
	}
	return policy
}

// InheritPolicy signs, on each shard, what it lacks of policy. It removes nothing.
func (a *Archive) InheritPolicy(ctx context.Context, policy *vaultpb.GetPolicyResponse) error {
	if policy.GetRetention() > int64(retention.Maximum) || policy.SizeVT() > maxInheritedPolicySize {
		return fmt.Errorf("%w: retention=%d ns size=%d, expected at most %s and %d bytes", ErrInvalidPolicy, policy.GetRetention(), policy.SizeVT(), retention.Maximum, maxInheritedPolicySize)
	}
	for _, shard := range a.ListShards() {
		state := shard.GetState()
		merged := proto.CloneOf(state)
		if shard.mergePolicy(merged, policy); proto.Equal(merged, state) {
			continue
		}
		if err := shard.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
			shard.mergePolicy(state, policy)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// MayLackPolicyChange reports whether a shard is new, or its chain was not being written at changeTime, which is from another
// node's clock. Objects from a backup look as if the node had been down since then.
func (a *Archive) MayLackPolicyChange(changeTime int64) bool {
	return slices.ContainsFunc(a.ListShards(), func(shard *Shard) bool {
		return !shard.GetState().GetPolicyInherited() || changeTime+int64(clock.MaxSkew) >= shard.chain.policyUnknownSince.Load()
	})
}

// CompletePolicyInheritance records that the shards have the policy of the other nodes.
func (a *Archive) CompletePolicyInheritance(ctx context.Context) error {
	for _, shard := range a.ListShards() {
		shard.chain.policyUnknownSince.Store(0)
	}
	return a.InheritPolicy(ctx, &vaultpb.GetPolicyResponse{PolicyInherited: true})
}

// mergePolicy omits the holds that were released here, because policy may have been read before that release.
func (s *Shard) mergePolicy(state *vaultpb.ShardState, policy *vaultpb.GetPolicyResponse) {
	state.Retention, state.PolicyInherited = max(state.GetRetention(), policy.GetRetention()), state.GetPolicyInherited() || policy.GetPolicyInherited()
	state.ExtendedRetention = max(state.GetExtendedRetention(), min(policy.GetExtendedRetention(), state.GetRetention()))
	state.PolicyChangeTime = max(state.GetPolicyChangeTime(), policy.GetPolicyChangeTime())
	for _, name := range policy.GetLegalHolds() {
		if _, isReleased := s.releasedHolds.Load(name); !isReleased && !slices.Contains(state.GetLegalHolds(), name) {
			state.LegalHolds = append(state.LegalHolds, name)
		}
	}
}

// SetMissingPolicySources suspends expiry unless nodes is empty. They may have a policy that this archive lacks.
func (a *Archive) SetMissingPolicySources(nodes []string) { a.missingPolicySources.Store(&nodes) }

func (a *Archive) checkPolicyIsKnown() error {
	if nodes := a.missingPolicySources.Load(); nodes != nil && len(*nodes) > 0 {
		return fmt.Errorf("expiry waits for the retention and legal holds of nodes=%v; start or upgrade them, or remove them from the configuration", *nodes)
	}
	return nil
}
