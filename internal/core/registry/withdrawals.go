package registry

import (
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// MaxAuthenticationAge is the age from which a gateway authenticates a caller again before it sends its write to a leader.
	MaxAuthenticationAge = 100 * time.Millisecond
	// AuthorizationLifetime is how long after that a leader may evaluate the write. A revocation may have to wait for as long, which
	// must fit into the Go client's first attempt.
	AuthorizationLifetime = 1500 * time.Millisecond
)

// evaluateWithdrawal is evaluateOperation that also returns tessalyv1.WriteResult.withdrawn_account. That delays the writes of the
// tokens which it names, so it names only those that lose a permission.
func (e *evaluator) evaluateWithdrawal(operation *tessalyv1.Operation) (committed effect, withdrawn string, err error) {
	name, tokenID := requestid.GetTarget(operation)
	var lostScopes []string
	switch update := operation.GetUpdateAccount(); {
	case tokenID != "" && operation.GetUpdateToken() == nil:
		name, lostScopes = "token:"+tokenID, e.getTokenScopes(tokenID)
	case update.GetDisabled() || operation.GetDeleteAccount() != nil || name != "" && IsRevocation(operation):
		lostScopes = e.loadAccount(name).row.GetScopes()
	case update.GetScopes() != nil:
		lostScopes = slices.DeleteFunc(slices.Clone(e.loadAccount(name).row.GetScopes()), func(scope string) bool {
			return slices.Contains(update.GetScopes().GetScopes(), scope)
		})
	}
	if committed, err = e.evaluateOperation(operation); err == nil && slices.ContainsFunc(lostScopes, allowsWrites) {
		withdrawn = name
	}
	return committed, withdrawn, err
}

// getTokenScopes returns those of its account for a deleted token.
func (e *evaluator) getTokenScopes(idText string) []string {
	id, _ := token.ParseID(idText) // The operation reports the error.
	marker := e.getMarker(id)
	if marker.GetAccount() == "" {
		return nil
	}
	if row := new(logentry.TokenRow); e.getRow(logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), id), row) {
		return row.GetScopes()
	}
	return e.loadAccount(marker.GetAccount()).row.GetScopes()
}

func allowsWrites(scope string) bool {
	permission, _, isReserved := parseReservedScope(scope)
	return isReserved && (permission == PermissionWrite || permission == PermissionRevoke)
}
