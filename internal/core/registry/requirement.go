package registry

import (
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// Requirement is what a check demands of a token besides its validity. The zero value demands nothing.
type Requirement struct {
	// Scope lists the scopes that the token must all grant, separated by single spaces (RFC 6749 section 3.3).
	Scope string
	// Audience is an audience that the token must name.
	Audience string
}

// Validate fails for a malformed requirement. It is for the sake of the error: no token meets one.
func (r Requirement) Validate() error {
	if r.Scope != "" {
		if count := strings.Count(r.Scope, " ") + 1; count > MaxScopeCount {
			return newArgumentError("required scopes: count=%d, expected at most %d", count, MaxScopeCount)
		}
		for scope := range strings.SplitSeq(r.Scope, " ") {
			if err := ValidateScope(scope); err != nil {
				return err
			}
		}
	}
	if r.Audience == "" {
		return nil
	}
	return validateText("audience", r.Audience, MaxAudienceLength, labelAlphabet)
}

// FindUnmetReason returns why a valid token with these sorted effective scopes and these audiences does not meet
// the requirement, or the unspecified reason if it does. Scopes are compared exactly, reserved ones too.
func (r Requirement) FindUnmetReason(scopes, audiences []string) tessalyv1.InvalidReason {
	if r.Audience != "" && !slices.Contains(audiences, r.Audience) {
		return tessalyv1.InvalidReason_INVALID_REASON_WRONG_AUDIENCE
	}
	if r.Scope != "" {
		for scope := range strings.SplitSeq(r.Scope, " ") {
			if _, found := slices.BinarySearch(scopes, scope); !found {
				return tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE
			}
		}
	}
	return tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED
}

// Apply makes a valid response invalid unless it meets the requirement. The outcome depends on the response
// alone, so it has the response's proof of freshness.
func (r Requirement) Apply(response *tessalyv1.CheckResponse) {
	if r == (Requirement{}) || response.GetResult() != tessalyv1.CheckResult_CHECK_RESULT_VALID {
		return
	}
	reason := r.FindUnmetReason(response.GetScopes(), response.GetAudiences())
	if response.RequirementMet = reason == tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED; !response.GetRequirementMet() {
		*response = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: reason}
	}
}
