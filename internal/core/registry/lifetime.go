package registry

import (
	"cmp"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
)

// CheckNewLifetime rejects a prepared operation whose new token expires more than maxLifetime after now. Zero is no limit.
func CheckNewLifetime(operation *tessalyv1.Operation, now time.Time, maxLifetime time.Duration) error {
	idText, _ := getNewTokenID(operation)
	if idText == "" || maxLifetime == 0 || operation.GetIssueToken().GetFederationRule() != nil {
		return nil
	}
	id, err := ParseTokenID("token_id", idText)
	return cmp.Or(err, checkLifetime(id, now, maxLifetime))
}

func (e Environment) isExpired(id token.ID) bool {
	return !id.Expiry().Time().After(e.getEarliestTime())
}

// checkLifetime rejects the ID of a new token that expires more than maxLifetime after now.
func checkLifetime(id token.ID, now time.Time, maxLifetime time.Duration) error {
	if lifetime := id.Expiry().Time().Sub(now); lifetime-lifetimeTolerance > maxLifetime {
		return newArgumentError("token lifetime=%v, expected at most %v", lifetime.Truncate(time.Second), maxLifetime)
	}
	return nil
}
