package registry

import (
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// MaxAuthenticationAge is the age from which a gateway authenticates a caller again before it sends its write to a leader.
	MaxAuthenticationAge = 100 * time.Millisecond
	// AuthorizationLifetime is how long after that a leader may evaluate the write.
	AuthorizationLifetime = 2 * time.Second
)

// evaluateWithdrawal is evaluateOperation that also returns tessalyv1.WriteResult.withdrawn_account.
func (e *evaluator) evaluateWithdrawal(operation *tessalyv1.Operation) (committed effect, withdrawnAccount string, err error) {
	name, update := operation.GetDeleteAccount().GetName(), operation.GetUpdateAccount()
	if update.GetDisabled() || update.GetScopes() != nil {
		name = update.GetName()
	}
	// These operations may remove the scopes.
	couldWrite := e.mayAccountWrite(name)
	if committed, err = e.evaluateOperation(operation); err != nil {
		return committed, "", err
	}
	if operation.GetDeleteToken() != nil || IsRevocation(operation) && operation.GetRevokePrefix() == nil {
		couldWrite = e.mayAccountWrite(committed.name)
	}
	if couldWrite {
		withdrawnAccount = committed.name
	}
	return committed, withdrawnAccount, nil
}

// mayAccountWrite reports whether the account has a scope to write or revoke. name may be empty.
func (e *evaluator) mayAccountWrite(name string) bool {
	return name != "" && slices.ContainsFunc(e.loadAccount(name).row.GetScopes(), func(scope string) bool {
		permission, _, isReserved := parseReservedScope(scope)
		return isReserved && (permission == PermissionWrite || permission == PermissionRevoke)
	})
}
