package model

import (
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// A list of scopes or audiences is sorted, and separated by spaces.

// intersectLists returns the elements of first that second has too.
func intersectLists(first, second string) string {
	others := strings.Fields(second)
	return strings.Join(slices.DeleteFunc(strings.Fields(first), func(element string) bool { return !slices.Contains(others, element) }), " ")
}

func isSubset(subset, list string) bool {
	return subset == "" || intersectLists(subset, list) == subset
}

// getGrantedScopes returns those of a token's scopes that its account still has, or the account's if the token names none.
func (s State) getGrantedScopes(id string) string {
	if own := s.getToken(id).scope; own != "" {
		return intersectLists(own, s.account.scope)
	}
	return s.account.scope
}

// listUnmetRequirements returns the reasons that a check of an otherwise valid token may give. The documentation does not
// say which of the two takes precedence.
func (s State) listUnmetRequirements(check history.Request) (reasons []history.State) {
	if check.Scope != "" && !isSubset(check.Scope, s.getGrantedScopes(check.TokenID)) {
		reasons = append(reasons, history.StateInsufficientScope)
	}
	if !isSubset(check.Audience, s.getToken(check.TokenID).audience) {
		reasons = append(reasons, history.StateWrongAudience)
	}
	return reasons
}
