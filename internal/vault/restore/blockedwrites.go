package restore

import (
	"context"
	"fmt"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// checkAcceptance refuses to approve a job whose plan on this node requires an acceptance that the request lacks.
func (m *Manager) checkAcceptance(ctx context.Context, jobs []*logentry.RestoreJobRow, request *vaultv1.ApproveRestoreRequest) error {
	if request.GetAcceptReinstatedWrites() || len(request.GetSpecification().GetBlockedPrincipals()) == 0 ||
		!slices.ContainsFunc(jobs, registry.IsRestoreJobOpen) || m.GetApproval(request.GetJobId()).GetApproval() != nil {
		return nil
	}
	plan, err := m.PlanRestore(ctx, &vaultv1.PlanRestoreRequest{
		Specification: request.GetSpecification(), JobId: request.GetJobId(), AllowUncheckedImage: request.GetAllowUncheckedImage(),
	}, nil)
	if err != nil || !plan.GetRequiresAcceptance() {
		return err
	}
	return ErrAcceptanceRequired
}

// ErrAcceptanceRequired refuses a job because of vaultv1.RestorePlan.requires_acceptance.
var ErrAcceptanceRequired = newPreconditionError("the restore brings back undone writes of a blocked principal, or the history is too incomplete " +
	"to rule that out; restore to the plan's undo time, or accept those writes with --accept-reinstated-writes")

// regainedAccess is what one account's steps give back, and who removed it after the target time.
type regainedAccess struct {
	// accountStep is nil unless the account row gains access.
	accountStep *step
	// tokenRemovers has the writers of each recreated token.
	tokenRemovers map[token.ID][]history.Writer
}

func (r *regainedAccess) addStep(s step) {
	switch restoration := s.message.GetRestoreToken(); {
	case s.change == nil || !s.grantsAccess():
	case restoration == nil:
		r.accountStep = &s
	case r.tokenRemovers == nil:
		r.tokenRemovers = map[token.ID][]history.Writer{token.ID(restoration.GetTokenId()): s.change.writers}
	default:
		r.tokenRemovers[token.ID(restoration.GetTokenId())] = s.change.writers
	}
}

// hasOtherWriter ignores the sweep, which has no principal.
func hasOtherWriter(writers []history.Writer, principals ...string) bool {
	return slices.ContainsFunc(writers, func(writer history.Writer) bool {
		return writer.Principal != "" && !slices.Contains(principals, writer.Principal)
	})
}

// planBlockedWrites adds the writes by which a blocked principal gave access, if another one has removed that access and the account's
// steps return it. A token also loses access with its account, its account's scopes and its ancestors.
func (p *planner) planBlockedWrites(ctx context.Context, account *accountChanges, regained *regainedAccess) error {
	if !slices.ContainsFunc(p.request.GetSpecification().GetBlockedPrincipals(), func(blocked string) bool { return hasOtherWriter(account.writers, blocked) }) {
		return nil
	}
	var removals []accessRemoval
	if regained.accountStep != nil {
		var err error
		if removals, err = p.planBlockedAccountWrites(ctx, account, regained.accountStep); err != nil {
			return fmt.Errorf("read the history of account=%q: %w", account.name, err)
		}
	}
	if len(removals)+len(regained.tokenRemovers) == 0 {
		return nil
	}
	for version, err := range p.shard.ScanState(ctx, convertNameRange(selectName(account.name)), p.targetSequence) {
		if err == nil && logentry.KindOf(version.Key) == logentry.KindToken {
			err = p.planBlockedIssuance(ctx, account, version, removals, regained.tokenRemovers)
		}
		if err != nil {
			return fmt.Errorf("read the tokens of account=%q: %w", account.name, err)
		}
	}
	return nil
}

// accessRemoval is a scope that an account regains, with the principals that have removed it. An empty scope stands for the
// account's being enabled.
type accessRemoval struct {
	scope    string
	removers []history.Writer
}

// hasAccess takes an accessRemoval's scope. row may be nil.
func hasAccess(row *logentry.AccountRow, uid uint64, scope string) bool {
	access := registry.GetAccountAccess(row, uid)
	return scope == "" && !access.Disabled || slices.Contains(access.Scopes, scope)
}

// planBlockedAccountWrites adds the writes that gave the account each part of the access that it regains, and returns those parts.
func (p *planner) planBlockedAccountWrites(ctx context.Context, account *accountChanges, s *step) (removals []accessRemoval, err error) {
	var versions []*history.Version
	var rows []*logentry.AccountRow
	for version, err := range p.shard.ScanKeyHistory(ctx, logentry.NameKey(logentry.KindAccount, account.name)) {
		row := new(logentry.AccountRow)
		if err == nil && !version.Deleted {
			err = row.UnmarshalVT(version.Value)
		}
		if err != nil {
			return nil, err
		} else if version.Sequence <= p.liveSequence {
			versions, rows = append(versions, version), append(rows, row)
		}
	}
	rows, uid := append(rows, nil), account.target.GetUid()
	// A write that disables the account removes each of its scopes too.
	var disablers []history.Writer
	for _, scope := range append([]string{""}, account.target.GetScopes()...) {
		if !hasAccess(account.target, uid, scope) || hasAccess(s.liveAccount, uid, scope) && len(disablers) == 0 {
			continue
		}
		removal, isRestored := accessRemoval{scope: scope, removers: slices.Clone(disablers)}, false
		for index, version := range versions {
			had, has := hasAccess(rows[index+1], uid, scope), hasAccess(rows[index], uid, scope)
			if version.Sequence > p.targetSequence && had && !has {
				removal.removers = append(removal.removers, history.Writer{Principal: version.Principal})
			} else if version.Sequence <= p.targetSequence && !had && has {
				if err := p.addBlockedWrite(ctx, version, removal.removers); err != nil {
					return nil, err
				}
				// A restore repeats an earlier grant, which can be any of them.
				if isRestored = isRestored || registry.IsRestorePrincipal(version.Principal); !isRestored {
					break
				}
			}
		}
		if scope == "" {
			disablers = removal.removers
		}
		removals = append(removals, removal)
	}
	return removals, nil
}

// planBlockedIssuance takes a token's version at the target time. The issuers of its ancestors have also given its access.
func (p *planner) planBlockedIssuance(ctx context.Context, account *accountChanges, version *history.Version, removals []accessRemoval,
	tokenRemovers map[token.ID][]history.Writer,
) error {
	key, err := logentry.ParseKey(version.Key)
	if err != nil || key.UID != account.target.GetUid() || key.TokenID.Expiry() <= p.watermark {
		return err
	}
	var row logentry.TokenRow
	if err := row.UnmarshalVT(version.Value); err != nil {
		return err
	}
	var removers []history.Writer
	for _, id := range append(row.ListAncestors(), key.TokenID) {
		removers = append(removers, tokenRemovers[id]...)
	}
	for _, removal := range removals {
		if removal.scope == "" || len(row.GetScopes()) == 0 || slices.Contains(row.GetScopes(), removal.scope) {
			removers = append(removers, removal.removers...)
		}
	}
	if len(removers) == 0 {
		return nil
	}
	if !version.Operation.IsIssuance() {
		issuance, err := p.findIssuance(ctx, account.name, key.UID, key.TokenID)
		if err != nil {
			return err
		}
		version = &issuance
	}
	if err := p.addBlockedWrite(ctx, version, removers); err != nil {
		return err
	}
	for _, id := range row.ListAncestors() {
		issuance, err := p.findAncestorIssuance(ctx, account.name, key.UID, id)
		if err == nil {
			err = p.addBlockedWrite(ctx, issuance, removers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addBlockedWrite adds a write whose access returns, if its principal is blocked or descends from one that is, and removers has
// another principal than these.
func (p *planner) addBlockedWrite(ctx context.Context, version *history.Version, removers []history.Writer) error {
	if !hasOtherWriter(removers, version.Principal) {
		return nil
	}
	found, err := p.blocked.findOrigin(ctx, version.Principal)
	switch {
	// A write without a principal precedes the history, or is in a gap.
	case found.isUnknown || version.Principal == "" && len(p.shard.ListGaps()) > 0:
		isSuspect := func(principal string) bool { return hasOtherWriter(removers, principal) }
		p.plan.RequiresAcceptance = p.plan.GetRequiresAcceptance() || slices.ContainsFunc(p.blocked.named, isSuspect)
	case found.principal != "" && hasOtherWriter(removers, version.Principal, found.principal):
		p.addReinstatedWrite(version)
		p.plan.RequiresAcceptance = true
	}
	return err
}
