package registry

import (
	"time"

	"github.com/tessaly/registry/internal/core/token"
)

// CheckLifetime rejects the ID of a new token that expires more than maxLifetime after now.
func CheckLifetime(id token.ID, now time.Time, maxLifetime time.Duration) error {
	if lifetime := id.Expiry().Time().Sub(now); lifetime-lifetimeTolerance > maxLifetime {
		return newArgumentError("token lifetime=%v, expected at most %v", lifetime.Truncate(time.Second), maxLifetime)
	}
	return nil
}
