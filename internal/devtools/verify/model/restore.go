package model

import (
	"slices"
	"strings"
)

// KeepToken returns s with one token as source has it.
func (s State) KeepToken(id string, source State) State {
	s.tokens = slices.Clone(s.tokens)
	*s.editToken(id) = source.getToken(id)
	return s
}

// RestrictAccess returns s, a mix of two states of one account, without the access that neither of them grants.
func (s State) RestrictAccess(live, target State) State {
	isWithin := func(other account) bool {
		return s.account.isDisabled || !other.isDisabled && isSubset(s.account.scope, other.scope)
	}
	switch {
	case isWithin(live.account) || isWithin(target.account):
	case live.account.isDisabled:
		s.account.isDisabled = true
	default:
		s.account.scope = intersectLists(s.account.scope, live.account.scope)
	}
	return s
}

// KeepDeletions returns s without the tokens that live lacks, and to which s would give access that they lacked in target.
func (s State) KeepDeletions(live, target State) State {
	isEnabled := target.account.isDisabled && !s.account.isDisabled
	for _, restored := range s.tokens {
		regainsScope := slices.ContainsFunc(strings.Fields(restored.scope), func(scope string) bool {
			return isSubset(scope, s.account.scope) && !isSubset(scope, target.account.scope)
		})
		if (isEnabled || regainsScope) && restored.incarnation == s.account.incarnation && !live.getToken(restored.id).exists {
			s = s.KeepToken(restored.id, live)
		}
	}
	return s
}
