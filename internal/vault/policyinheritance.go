package vault

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/vault/setup"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// policyInheritance gives a starting node's shards the retention and legal holds that operators set while those shards
// did not exist, belonged to another node or were in a backup. Nothing expires until it has ended.
//
// It takes another copy's policy only if that has changed since this node's last manifest. So copies can still be given
// different policies, and one stolen node key cannot change that of a running copy.
type policyInheritance struct {
	server *Server
	// pending are the nodes whose policy is not merged yet.
	pending []setup.Member
}

func newPolicyInheritance(s *Server) *policyInheritance {
	p := &policyInheritance{server: s, pending: slices.Clone(s.config.Nodes)}
	p.publishPending()
	return p
}

func (p *policyInheritance) run(ctx context.Context) {
	archive := p.server.archive
	for more := true; more; more = wakeup.Sleep(ctx, p.server.config.FlushInterval.Duration) {
		if len(archive.ListShards()) == 0 {
			continue
		}
		p.mergePending(ctx)
		if p.publishPending(); len(p.pending) == 0 && archive.CompletePolicyInheritance(ctx) == nil {
			return
		}
	}
}

// mergePending asks each pending node once. A node of another copy that has inherited its own policy has every command
// that all copies acknowledged, so the unreachable copies are then not needed.
func (p *policyInheritance) mergePending(ctx context.Context) {
	hasCompleteSource := false
	p.pending = slices.DeleteFunc(p.pending, func(member setup.Member) bool {
		policy, err := p.readPolicy(ctx, member)
		if err != nil {
			return false
		}
		if err := p.server.archive.InheritPolicy(ctx, p.selectInheritedPolicy(member, policy)); err != nil {
			p.server.logger.Warn("policy was not inherited", "source", member.Name, "error", err)
			return false
		}
		hasCompleteSource = hasCompleteSource || p.isOfOtherCopy(member) && policy.GetPolicyInherited()
		return true
	})
	if hasCompleteSource {
		p.dropOtherCopies()
	}
}

// selectInheritedPolicy returns the part of a node's policy that this node takes, which may be nil.
func (p *policyInheritance) selectInheritedPolicy(member setup.Member, policy *vaultpb.GetPolicyResponse) *vaultpb.GetPolicyResponse {
	if p.isOfOtherCopy(member) && !p.server.archive.MayLackPolicyChange(policy.GetPolicyChangeTime()) {
		return nil
	}
	inherited := &vaultpb.GetPolicyResponse{
		LegalHolds: policy.GetLegalHolds(), PolicyChangeTime: policy.GetPolicyChangeTime(),
		Retention: policy.GetExtendedRetention(), ExtendedRetention: policy.GetExtendedRetention(),
	}
	// Earlier releases did not record which retention a command had set.
	if !p.isOfOtherCopy(member) || policy.GetRetention() > policy.GetConfiguredRetention() {
		inherited.Retention = policy.GetRetention()
	}
	return inherited
}

func (p *policyInheritance) readPolicy(ctx context.Context, member setup.Member) (*vaultpb.GetPolicyResponse, error) {
	if member.Name == p.server.config.Name {
		return p.server.archive.GetPolicy(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	return vaultpb.NewPeerServiceClient(p.server.connections[member.Name]).GetPolicy(ctx, new(vaultpb.GetPolicyRequest))
}

func (p *policyInheritance) isOfOtherCopy(member setup.Member) bool {
	return member.Zone != p.server.config.GetSelf().Zone
}

func (p *policyInheritance) dropOtherCopies() {
	p.pending = slices.DeleteFunc(p.pending, p.isOfOtherCopy)
}

func (p *policyInheritance) publishPending() {
	var names []string
	for _, member := range p.pending {
		names = append(names, member.Name)
	}
	p.server.archive.SetMissingPolicySources(names)
}
