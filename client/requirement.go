package client

import (
	"strings"

	"github.com/tessaly/registry/internal/core/registry"
)

// Requirement is what a check demands of a token besides its validity. It is immutable, so create one per route
// and reuse it. The zero value demands nothing.
type Requirement struct {
	rule registry.Requirement
}

// NewRequirement returns the requirement that a token grants all of scopes and, unless audience is empty, names it.
func NewRequirement(scopes []string, audience string) (Requirement, error) {
	// Validating the joined text alone would accept one empty scope as none.
	for _, scope := range scopes {
		if err := registry.ValidateScope(scope); err != nil {
			return Requirement{}, newError(ReasonInvalidArgument, "%v", err)
		}
	}
	rule := registry.Requirement{Scope: strings.Join(scopes, " "), Audience: audience}
	if err := rule.Validate(); err != nil {
		return Requirement{}, newError(ReasonInvalidArgument, "%v", err)
	}
	return Requirement{rule: rule}, nil
}
