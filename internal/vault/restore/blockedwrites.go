package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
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
	tokenRemovers map[token.ID]removerSet
}

func (r *regainedAccess) addStep(s step) {
	switch restoration := s.message.GetRestoreToken(); {
	case s.change == nil || !s.grantsAccess():
	case restoration == nil:
		r.accountStep = &s
	case r.tokenRemovers == nil:
		r.tokenRemovers = map[token.ID]removerSet{token.ID(restoration.GetTokenId()): collectRemovers(s.change.writers)}
	default:
		r.tokenRemovers[token.ID(restoration.GetTokenId())] = collectRemovers(s.change.writers)
	}
}

// maxRemovers exceeds the principals that hasOtherThan takes, so a full set always has another one.
const maxRemovers = 16

// removerSet has up to maxRemovers of the principals that have removed some access. It omits the sweep, which has no principal.
type removerSet []string

func collectRemovers(writers []history.Writer) (removers removerSet) {
	for index := 0; index < len(writers) && len(removers) < maxRemovers; index++ {
		removers = removers.add(writers[index].Principal)
	}
	return removers
}

// add does not modify r.
func (r removerSet) add(principals ...string) removerSet {
	for _, principal := range principals {
		if principal != "" && len(r) < maxRemovers && !slices.Contains(r, principal) {
			r = append(slices.Clip(r), principal)
		}
	}
	return r
}

func (r removerSet) hasOtherThan(first, second string) bool {
	return slices.ContainsFunc(r, func(remover string) bool { return remover != first && remover != second })
}

// hasOtherThanAny reports whether one of principals is not the only remover.
func (r removerSet) hasOtherThanAny(principals []string) bool {
	return slices.ContainsFunc(principals, func(principal string) bool { return r.hasOtherThan(principal, principal) })
}

// planBlockedWrites adds the writes by which a blocked principal gave access, if another one has removed that access and the account's
// steps return it. A token also loses access with its account, its account's scopes and its ancestors.
func (p *planner) planBlockedWrites(ctx context.Context, account *accountChanges, regained *regainedAccess) error {
	if !collectRemovers(account.writers).hasOtherThanAny(p.blocked.named) {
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
	removers removerSet
}

// hasAccess takes an accessRemoval's scope. row may be nil.
func hasAccess(row *logentry.AccountRow, uid uint64, scope string) bool {
	access := registry.GetAccountAccess(row, uid)
	return scope == "" && !access.Disabled || slices.Contains(access.Scopes, scope)
}

// accountWrite is a version of an account row, with the rows before and after it. Each is nil if the row is absent.
type accountWrite struct {
	*history.Version
	before, after *logentry.AccountRow
}

// scanAccountWrites yields the versions through lastSequence, newest first. A row can have more than fit in memory.
func (p *planner) scanAccountWrites(ctx context.Context, name string, lastSequence uint64) iter.Seq2[accountWrite, error] {
	return history.NewScan(func(emit func(accountWrite) error) error {
		var newer accountWrite
		for version, err := range p.shard.ScanKeyHistory(ctx, logentry.NameKey(logentry.KindAccount, name)) {
			if err == nil && version.Sequence > lastSequence {
				continue
			} else if err == nil && !version.Deleted {
				newer.before = new(logentry.AccountRow)
				err = newer.before.UnmarshalVT(version.Value)
			}
			if err == nil && newer.Version != nil {
				err = emit(newer)
			}
			if err != nil {
				return err
			}
			newer = accountWrite{Version: version, after: newer.before}
		}
		if newer.Version == nil {
			return nil
		}
		return emit(newer)
	})
}

// listAccessRemovals returns each part of the access that an account regains.
func (p *planner) listAccessRemovals(ctx context.Context, account *accountChanges, live *logentry.AccountRow) (removals []accessRemoval, err error) {
	uid := account.target.GetUid()
	for _, scope := range append([]string{""}, account.target.GetScopes()...) {
		if hasAccess(account.target, uid, scope) && (scope != "" || !hasAccess(live, uid, scope)) {
			removals = append(removals, accessRemoval{scope: scope})
		}
	}
	for write, err := range p.scanAccountWrites(ctx, account.name, p.liveSequence) {
		if err != nil {
			return nil, err
		} else if write.Sequence <= p.targetSequence {
			break
		}
		for index := range removals {
			if removal := &removals[index]; hasAccess(write.before, uid, removal.scope) && !hasAccess(write.after, uid, removal.scope) {
				removal.removers = removal.removers.add(write.Principal)
			}
		}
	}
	// A write that disables the account removes each of its scopes too.
	var disablers removerSet
	for index := range removals {
		if removals[index].scope == "" {
			disablers = removals[index].removers
		}
		removals[index].removers = removals[index].removers.add(disablers...)
	}
	return slices.DeleteFunc(removals, func(removal accessRemoval) bool { return hasAccess(live, uid, removal.scope) && len(disablers) == 0 }), nil
}

// planBlockedAccountWrites adds the writes that gave the account each part of the access that it regains, and returns those parts.
func (p *planner) planBlockedAccountWrites(ctx context.Context, account *accountChanges, s *step) ([]accessRemoval, error) {
	removals, err := p.listAccessRemovals(ctx, account, s.liveAccount)
	if err != nil {
		return nil, err
	}
	uid, pending, isRestored := account.target.GetUid(), slices.Clone(removals), map[string]bool{}
	for write, err := range p.scanAccountWrites(ctx, account.name, p.targetSequence) {
		pending = slices.DeleteFunc(pending, func(removal accessRemoval) bool {
			if err != nil || hasAccess(write.before, uid, removal.scope) || !hasAccess(write.after, uid, removal.scope) {
				return false
			}
			err = p.addBlockedWrite(ctx, write.Version, removal.removers)
			// A restore repeats an earlier grant, which can be any of them.
			isRestored[removal.scope] = isRestored[removal.scope] || registry.IsRestorePrincipal(write.Principal)
			return !isRestored[removal.scope]
		})
		if err != nil || len(pending) == 0 {
			return removals, err
		}
	}
	return removals, nil
}

// planBlockedIssuance takes a token's version at the target time. The issuers of its ancestors have also given its access.
func (p *planner) planBlockedIssuance(ctx context.Context, account *accountChanges, version *history.Version, removals []accessRemoval,
	tokenRemovers map[token.ID]removerSet,
) error {
	key, err := logentry.ParseKey(version.Key)
	if err != nil || key.UID != account.target.GetUid() || key.TokenID.Expiry() <= p.watermark {
		return err
	}
	var row logentry.TokenRow
	if err := row.UnmarshalVT(version.Value); err != nil {
		return err
	}
	var removers removerSet
	for _, id := range append(row.ListAncestors(), key.TokenID) {
		removers = removers.add(tokenRemovers[id]...)
	}
	for _, removal := range removals {
		if removal.scope == "" || len(row.GetScopes()) == 0 || slices.Contains(row.GetScopes(), removal.scope) {
			removers = removers.add(removal.removers...)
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
func (p *planner) addBlockedWrite(ctx context.Context, version *history.Version, removers removerSet) error {
	if !removers.hasOtherThan(version.Principal, version.Principal) {
		return nil
	}
	found, err := p.blocked.findOrigin(ctx, version.Principal)
	if removers.hasOtherThanAny(p.listPossibleOrigins(version, found)) {
		p.plan.RequiresAcceptance = true
	} else if found.principal != "" && removers.hasOtherThan(version.Principal, found.principal) {
		var isSelfRemoved bool
		if isSelfRemoved, err = p.haveOrigin(ctx, removers, version.Principal, found.principal); !isSelfRemoved {
			p.addReinstatedWrite(version)
			p.plan.RequiresAcceptance = true
		}
	}
	return err
}

func (m *Manager) newSeparateLineages(specification *tessalyv1.RestoreSpecification) map[string]*lineage {
	lineages := map[string]*lineage{}
	for _, principal := range specification.GetBlockedPrincipals() {
		lineages[principal] = m.newLineage(specification, []string{principal})
	}
	return lineages
}

// haveOrigin reports whether each remover is writer, principal, or a token that principal has issued since the target time. An
// earlier token may be the one with which a legitimate administrator has removed a thief's grant. A full set may lack removers.
func (p *planner) haveOrigin(ctx context.Context, removers removerSet, writer, principal string) (bool, error) {
	for _, remover := range removers {
		if found, err := p.laterTokens[principal].findOrigin(ctx, remover); err != nil || remover != writer && found.principal != principal {
			return false, err
		}
	}
	return len(removers) < maxRemovers, nil
}

// listPossibleOrigins returns the blocked principals that the history cannot rule out for a write with an unknown origin.
func (p *planner) listPossibleOrigins(version *history.Version, found origin) []string {
	switch {
	case version.Principal == "":
		return p.possibleWriters
	case found.isUnknown:
		return slices.DeleteFunc(slices.Clone(p.blocked.named), func(principal string) bool { return !registry.CanIssueAdminTokens(principal) })
	default:
		return nil
	}
}

// listPossibleWriters returns planner.possibleWriters. It omits the tokens that were issued after all expired history and gaps.
func (p *planner) listPossibleWriters(ctx context.Context) (principals []string, err error) {
	lastMissing := p.shard.GetState().GetExtents()[0].GetAfter()
	for _, gap := range p.shard.ListGaps() {
		lastMissing = gap.Last
	}
	if lastMissing.GetSequence() == 0 {
		return nil, nil
	}
	for _, principal := range p.blocked.named {
		var issuance *vaultv1.Issuance
		for _, id := range parsePrincipalID(principal) {
			if issuance, err = p.blocked.findIssuance(ctx, id); err != nil {
				return nil, fmt.Errorf("find the issuance of blocked token_id=%s: %w", id, err)
			}
		}
		if issuance.GetEvent().GetCommitTime() <= lastMissing.GetCommitTime()+int64(maxShardTimeDifference) {
			principals = append(principals, principal)
		}
	}
	return principals, nil
}

// maxShardTimeDifference is far above the difference between the commit times that two shards give one instant.
const maxShardTimeDifference = time.Hour
