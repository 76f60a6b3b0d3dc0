package registry

import (
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// AccountAccess is the fields of an account that decide what its tokens grant. Scopes is never modified in place.
type AccountAccess struct {
	Scopes   []string
	Disabled bool
}

// GetAccountAccess returns what the tokens of one UID get from the name's account row, which may be nil.
func GetAccountAccess(row *logentry.AccountRow, uid uint64) AccountAccess {
	if row == nil || row.GetUid() != uid {
		return AccountAccess{Disabled: true}
	}
	return AccountAccess{Scopes: row.GetScopes(), Disabled: row.GetDisabled()}
}

// IsWithin reports whether other grants everything that a grants.
func (a AccountAccess) IsWithin(other AccountAccess) bool {
	return a.Disabled || !other.Disabled && !slices.ContainsFunc(a.Scopes, other.lacksScope)
}

func (a AccountAccess) lacksScope(scope string) bool {
	_, found := slices.BinarySearch(a.Scopes, scope)
	return !found
}

// ListMissingScopes returns those of scopes that a lacks.
func (a AccountAccess) ListMissingScopes(scopes []string) []string {
	return slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return !a.lacksScope(scope) })
}

// RestrictTo returns a with the one field changed that makes it grant more than limit.
func (a AccountAccess) RestrictTo(limit AccountAccess) AccountAccess {
	switch {
	case a.IsWithin(limit):
	case limit.Disabled:
		a.Disabled = true
	default:
		a.Scopes = slices.DeleteFunc(slices.Clone(a.Scopes), limit.lacksScope)
	}
	return a
}

// mergeAccountAccess combines the target state with the fields that were written after the fence. written may be nil.
//
// Those writes were authorized against the live state, so each is kept only as far as its writer could have made it
// on the target state. The result never grants more than both live and target do.
func mergeAccountAccess(live, target AccountAccess, written *logentry.FencedWriteRow) AccountAccess {
	merged := target
	if written.GetScopes() {
		merged.Scopes = slices.DeleteFunc(slices.Clone(live.Scopes), func(scope string) bool {
			isUngranted := validity.IsReservedScope(scope) && !written.GetScopesByOperator() || slices.Contains(written.GetUngrantedScopes(), scope)
			return isUngranted && target.lacksScope(scope)
		})
	}
	if written.GetDisabled() && (live.Disabled || written.GetDisabledByOperator() || !HasReservedScope(merged.Scopes)) {
		merged.Disabled = live.Disabled
	}
	// With these scopes only an operator could have undone a disable. A row of an earlier release does not tell an
	// operator's disable from an enable.
	regainsReservedScope := slices.ContainsFunc(merged.Scopes, func(scope string) bool { return validity.IsReservedScope(scope) && live.lacksScope(scope) })
	if regainsReservedScope && (written.GetHasDisable() || written.GetDisabledByOperator()) && !written.GetEnabledByOperator() {
		merged.Disabled = true
	}
	if merged.IsWithin(target) {
		return merged
	}
	return merged.RestrictTo(live)
}

// ListRestrictedTokenIDs returns the blocked tokens whose accounts get no access back. A descendant is none of them: it was issued
// after the target time, so no restored access can reach it.
func ListRestrictedTokenIDs(blockedPrincipals, descendantPrincipals []string) []token.ID {
	return ListBlockedTokenIDs(slices.DeleteFunc(slices.Clone(blockedPrincipals), func(principal string) bool {
		return slices.Contains(descendantPrincipals, principal)
	}))
}

// ListBlockedTokenIDs returns the IDs of the admin tokens among a job's validated blocked principals.
func ListBlockedTokenIDs(principals []string) (ids []token.ID) {
	for _, principal := range principals {
		if text, isToken := strings.CutPrefix(principal, "token:"); isToken {
			if id, err := token.ParseID(text); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
