package registry

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// TokenPrincipalPrefix precedes the ID in the principal name of an admin token.
	TokenPrincipalPrefix = "token:"
	// MaxAuthenticationAge is the age from which a gateway authenticates a caller again before it sends its write to a leader.
	MaxAuthenticationAge = 100 * time.Millisecond
	// AuthorizationLifetime is how long after that a leader may evaluate the write. A revocation may have to wait for as long, which
	// must fit into the Go client's first attempt.
	AuthorizationLifetime = 1500 * time.Millisecond
)

// withdrawal holds withdrawn_account and earlier_withdrawal_time of a tessalyv1.WriteResult.
type withdrawal struct {
	account     string
	earlierTime int64
}

// evaluateWithdrawal is evaluateOperation that also returns the withdrawal. That delays the writes of the
// tokens which it names, so it names only those that lose a permission, or may have lost it to a request that has not fenced them.
func (e *evaluator) evaluateWithdrawal(operation *tessalyv1.Operation) (committed effect, withdrawn withdrawal, err error) {
	name, tokenID := requestid.GetTarget(operation)
	switch update := operation.GetUpdateAccount(); {
	case tokenID != "" && operation.GetUpdateToken() == nil:
		if e.mayTokenWrite(tokenID) {
			withdrawn.account = TokenPrincipalPrefix + tokenID
		}
	case update.GetDisabled() || operation.GetDeleteAccount() != nil || name != "" && IsRevocation(operation):
		withdrawn = e.describeWithdrawal(name, nil)
	case update.GetScopes() != nil:
		withdrawn = e.describeWithdrawal(name, update.GetScopes().GetScopes())
	}
	if committed, err = e.evaluateOperation(operation); err != nil {
		withdrawn = withdrawal{}
	}
	return committed, withdrawn, err
}

// mayTokenWrite judges a deleted token by its account. It reads that first, which is more often cached than the token.
func (e *evaluator) mayTokenWrite(idText string) bool {
	id, _ := token.ParseID(idText) // The operation reports the error.
	marker := e.getMarker(id)
	if marker.GetAccount() == "" || e.describeWithdrawal(marker.GetAccount(), nil).account == "" {
		return false
	}
	row := new(logentry.TokenRow)
	return !e.getRow(logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), id), row) || slices.ContainsFunc(row.GetScopes(), allowsWrites)
}

// describeWithdrawal returns the zero value unless a write in progress may have been authorized by a scope of the name that is not
// among newScopes.
func (e *evaluator) describeWithdrawal(name string, newScopes []string) withdrawal {
	if losesWrites(e.loadAccount(name).row.GetScopes(), newScopes) {
		return withdrawal{account: name}
	}
	switch commitTime, found := e.getValue(logentry.NameKey(logentry.KindFormerAdmin, name)); {
	case !found:
		return withdrawal{}
	case len(commitTime) == 0: // An earlier release has written the row.
		return withdrawal{account: name}
	default:
		return withdrawal{account: name, earlierTime: int64(binary.BigEndian.Uint64(commitTime))}
	}
}

// recordScopeChange must be called for each change of an account's scopes, and for its removal.
func (t *transaction) recordScopeChange(commitTime int64, name string, oldScopes, newScopes []string) {
	if losesWrites(oldScopes, newScopes) {
		t.putValue(logentry.NameKey(logentry.KindFormerAdmin, name), binary.BigEndian.AppendUint64(nil, uint64(commitTime)))
	}
}

func losesWrites(oldScopes, newScopes []string) bool {
	return slices.ContainsFunc(oldScopes, func(scope string) bool { return allowsWrites(scope) && !slices.Contains(newScopes, scope) })
}

// MayAdminTokenBeExpired is false for a principal that is not an admin token.
func (e Environment) MayAdminTokenBeExpired(principalName string) bool {
	idText, isToken := strings.CutPrefix(principalName, TokenPrincipalPrefix)
	if !isToken {
		return false
	}
	id, err := token.ParseID(idText)
	return err == nil && !id.Expiry().Time().After(e.getClockTime().Add(e.ClockUncertainty))
}

func allowsWrites(scope string) bool {
	permission, _, isReserved := parseReservedScope(scope)
	return isReserved && (permission == PermissionWrite || permission == PermissionRevoke || permission == PermissionGrant)
}
