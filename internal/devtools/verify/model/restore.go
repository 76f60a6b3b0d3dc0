package model

import "slices"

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
