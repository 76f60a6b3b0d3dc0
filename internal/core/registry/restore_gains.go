package registry

import (
	"bytes"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// A step must not combine with a write after the fence to give a token access that it lacked both at the target time and before
// the step. The store does not have the target state, so each step carries the part that this rule reads. See
// journal/restore-gains-no-access.md.

// ListRegainedScopes returns nodepb.TokenRemoval.regained_scopes for the tokens of uid. Either account row may be nil.
func ListRegainedScopes(live, target *logentry.AccountRow, uid uint64) []string {
	return GetAccountAccess(live, uid).ListMissingScopes(GetAccountAccess(target, uid).Scopes)
}

// NeedsDescendantScopes reports whether a descendant of row can name a scope that neither row names nor account has. Both rows are
// those of the target time, and account may be nil.
func NeedsDescendantScopes(account *logentry.AccountRow, uid uint64, row *logentry.TokenRow) bool {
	// A descendant names only scopes that its account had at some time after the issuance of row.
	return account.GetUid() == uid && len(row.GetScopes()) == 0 && !row.GetImported() && account.GetRevision() >= row.GetCreatedSequence()
}

// AddDescendantScopes adds to the sorted set scopes those that descendant names and account lacks. The set stops growing once it has
// more than MaxScopeCount elements, which bounds the size of a step.
func AddDescendantScopes(scopes []string, account *logentry.AccountRow, descendant *logentry.TokenRow) []string {
	for _, scope := range (AccountAccess{Scopes: account.GetScopes()}).ListMissingScopes(descendant.GetScopes()) {
		if index, found := slices.BinarySearch(scopes, scope); !found && len(scopes) <= MaxScopeCount {
			scopes = slices.Insert(scopes, index, scope)
		}
	}
	return scopes
}

// BuildTokenRestoration returns the action, without its document, for a token's row and its name's account row at the target time.
// account may be nil. descendantScopes is the result of AddDescendantScopes for all of the token's descendants at that time, if the
// compared state lacks the token and NeedsDescendantScopes is true, and otherwise nil.
func BuildTokenRestoration(account *logentry.AccountRow, uid uint64, id []byte, row *logentry.TokenRow, descendantScopes []string) *nodepb.TokenRestoration {
	target := GetAccountAccess(account, uid)
	action := &nodepb.TokenRestoration{
		AccountUid: uid, TokenId: id, Row: row, TargetDisabled: account.GetDisabled(), WithdrawnScopes: target.ListMissingScopes(row.GetScopes()),
	}
	if len(descendantScopes) > MaxScopeCount {
		action.TargetScopes = &tessalyv1.ScopeList{Scopes: target.Scopes}
	} else {
		action.WithdrawnScopes = append(action.WithdrawnScopes, descendantScopes...)
	}
	return action
}

// selectsAnyScope reports whether a token grants one of scopes if its account has them.
func selectsAnyScope(row *logentry.TokenRow, scopes []string) bool {
	return slices.ContainsFunc(scopes, func(scope string) bool {
		return slices.Contains(row.GetScopes(), scope) || len(row.GetScopes()) == 0 && !validity.IsReservedScope(scope)
	})
}

// gainsScope reports whether restoring its account gives a live token a scope. After a write of the scopes, the job adds none.
func (a *stepApplier) gainsScope(action *nodepb.TokenRemoval, row *logentry.TokenRow) bool {
	return !a.written.GetScopes() && selectsAnyScope(row, action.GetRegainedScopes())
}

// mayGainAccess reports whether restoring its account or an ancestor could make a live token valid or an admin token, or give it
// a scope. A write to its document does not keep such a token.
func (a *stepApplier) mayGainAccess(action *nodepb.TokenRemoval, row *logentry.TokenRow) bool {
	uid := action.GetAccountUid()
	live := GetAccountAccess(a.live, uid)
	// A vault of 61c3ceb4 sends no regained_scopes.
	return live.Disabled || a.gainsScope(action, row) || len(live.ListMissingScopes(row.GetScopes())) > 0 || HasReservedScope(row.GetScopes()) ||
		slices.ContainsFunc(row.ListAncestors(), func(id token.ID) bool { return !a.hasToken(uid, id) })
}

// removeGainingReplacement removes the replacement that rotations after the fence have given the token of action, if that gains a scope.
func (a *stepApplier) removeGainingReplacement(action *nodepb.TokenRemoval) {
	if len(action.GetRegainedScopes()) == 0 {
		return
	}
	record := &tokenRecord{id: token.ID(action.GetTokenId()), account: a.name, uid: action.GetAccountUid(), row: new(logentry.TokenRow)}
	rotation := a.getFencedRotation(a.fence, record, record.id)
	// A comparison with the live rows has a step for each replacement, but none for an original that is gone.
	originalID := rotation.GetOriginalId()
	if len(originalID) == token.IDSize && !bytes.Equal(originalID, action.GetTargetOriginalId()) && !a.hasToken(record.uid, token.ID(originalID)) {
		rotation = a.getFencedRotation(a.fence, record, token.ID(originalID))
	}
	if len(rotation.GetReplacementId()) != token.IDSize {
		return
	}
	record.id = token.ID(rotation.GetReplacementId())
	if a.getRow(record.buildKey(logentry.KindToken), record.row) && a.gainsScope(action, record.row) {
		a.reportOverriddenWrite(record.id.String(), keptToken)
		a.deleteTokenRows(a.name, record.uid, record.id)
		a.report.TokensRemoved++
	}
}

// mayGainKeptAccess reports whether recreating a token could give it or a descendant access that a write after the fence has
// given back to the account, or to an ancestor.
func (a *stepApplier) mayGainKeptAccess(action *nodepb.TokenRestoration) bool {
	uid, withdrawn := action.GetAccountUid(), action.GetWithdrawnScopes()
	live := GetAccountAccess(a.live, uid)
	if target := action.GetTargetScopes(); target != nil && a.written.GetScopes() &&
		selectsAnyScope(action.GetRow(), AccountAccess{Scopes: target.GetScopes()}.ListMissingScopes(live.Scopes)) {
		return true
	}
	return action.GetTargetDisabled() && !live.Disabled || len(live.ListMissingScopes(withdrawn)) < len(withdrawn) || a.hasKeptAncestor(uid, action.GetRow())
}

// hasKeptAncestor reports whether an ancestor that the target time lacks has stayed because of a write after the fence.
func (a *stepApplier) hasKeptAncestor(uid uint64, row *logentry.TokenRow) bool {
	return slices.ContainsFunc(row.ListAncestors(), func(id token.ID) bool {
		_, isWritten := a.getValue(a.buildFencedTokenKey(uid, id))
		return isWritten && a.hasToken(uid, id)
	})
}
