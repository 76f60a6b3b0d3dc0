package registry

import (
	"slices"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/validity"
)

// authorizeScopeChange checks and notes each scope that a write adds to an account. See journal/granting-scopes.md.
func (e *evaluator) authorizeScopeChange(oldScopes, newScopes []string) error {
	for _, scope := range newScopes {
		if !slices.Contains(oldScopes, scope) {
			if err := e.authorizeGrant(scope); err != nil {
				return err
			}
			e.grantedScopes = append(e.grantedScopes, scope)
		}
	}
	return nil
}

func (e *evaluator) authorizeGrant(scope string) error {
	if e.lacksGrant(scope) {
		required := PermissionGrant.String() + ":" + scope
		return apierror.New(reasonPermissionDenied,
			"principal=%q has a prefixed %s, and may not add scope=%q to an account; add the scope %s, or one with a shorter prefix, to its credential",
			e.access.principalName, PermissionWrite, scope, required[:min(len(required), MaxScopeLength)])
	}
	if !validity.IsReservedScope(scope) {
		return nil
	}
	return e.access.RequireOperator("grant a reserved scope")
}

// lacksGrant reports whether scope is an application scope that the principal may not add to an account.
func (e *evaluator) lacksGrant(scope string) bool {
	return !validity.IsReservedScope(scope) && !e.access.AllowsAll(PermissionWrite) && !e.access.Allows(PermissionGrant, scope)
}

// listUngrantedScopes returns ungranted_scopes of a name's row after the principal has written scopes. earlier is the row before that.
func (e *evaluator) listUngrantedScopes(scopes []string, earlier *logentry.FencedWriteRow) []string {
	return slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool {
		return !e.lacksGrant(scope) || earlier.GetScopes() && !slices.Contains(earlier.GetUngrantedScopes(), scope)
	})
}
