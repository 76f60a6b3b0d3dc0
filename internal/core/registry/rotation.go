package registry

import (
	"cmp"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// parentExpiryMargin covers the time until a client computes the replacement's expiry, and the error of its clock.
const parentExpiryMargin = 2 * time.Second

// PlanReplacement completes a rotation that names neither a ttl nor a new ID, with one of the two. record is the old token's, or
// nil if that was not found. Whoever generates the new token calls it, because the ID contains the expiry.
func PlanReplacement(
	id token.ID, record *tessalyv1.Token, isIssuedByBatch bool, now time.Time, maxLifetime time.Duration,
) (ttl time.Duration, newTokenID string) {
	if record == nil && !isIssuedByBatch {
		return 0, BuildUnusableID(id).String()
	}
	return ComputeReplacementLifetime(id, record, now, maxLifetime), ""
}

// ComputeReplacementLifetime returns the lifetime with which the token was issued, up to maxLifetime unless that is zero, for a
// rotation that names none. record is nil if the token was not found. The rotation then succeeds only if the same batch issues
// the token, at about now.
func ComputeReplacementLifetime(id token.ID, record *tessalyv1.Token, now time.Time, maxLifetime time.Duration) time.Duration {
	createTime, defaultLimit := now, DefaultLimits().MaxTokenLifetime
	// An imported token has its commit time, which is ahead after the clocks have stepped back.
	if record != nil && (!record.GetImported() || record.GetCreateTime().AsTime().Before(now)) {
		createTime = record.GetCreateTime().AsTime()
	}
	// The expiry was rounded up. Without the truncation, each rotation would add up to a second.
	lifetime := max(id.Expiry().Time().Sub(createTime).Truncate(time.Second), time.Second)
	// The requested lifetime is longer by the latency of its write, which each rotation would lose.
	lifetime = cmp.Or(record.GetRotationTtl().AsDuration(), lifetime)
	// Unlike an issuance, an import has no limit on the lifetime. A token that was not found may have been imported.
	if record.GetImported() || record == nil && maxLifetime == 0 {
		lifetime = min(lifetime, defaultLimit)
	}
	if parent, err := token.ParseID(record.GetParentTokenId()); err == nil {
		lifetime = min(lifetime, max(parent.Expiry().Time().Sub(now).Truncate(time.Second)-parentExpiryMargin, time.Second))
	}
	return min(lifetime, cmp.Or(maxLifetime, lifetime))
}

// BuildUnusableID returns the new ID for the rotation of a token whose lifetime could not be read. The shard rejects it in every
// release, even if the token has appeared since. A guessed lifetime would replace a restored token with a shorter one.
func BuildUnusableID(old token.ID) token.ID { return old.Digest().BuildID(old.Slot(), 0) }

// BuildRotationReader returns a principal that may read where principal may both write and revoke, or an error if that lacks
// either permission. Of what it reads, only a token's times may be disclosed.
func BuildRotationReader(principal *nodepb.Principal) (*nodepb.Principal, error) {
	access := NewAccess(principal)
	reader := &nodepb.Principal{Name: principal.GetName(), Operator: principal.GetOperator()}
	if access.AllowsAll(PermissionWrite) && access.AllowsAll(PermissionRevoke) {
		reader.Scopes = append(reader.Scopes, PermissionRead.String())
	}
	for _, prefix := range slices.Concat(access.listPrefixes(PermissionWrite), access.listPrefixes(PermissionRevoke)) {
		if access.Allows(PermissionWrite, prefix) && access.Allows(PermissionRevoke, prefix) {
			reader.Scopes = append(reader.Scopes, PermissionRead.String()+":"+prefix)
		}
	}
	return reader, cmp.Or(access.RequireAny(PermissionWrite), access.RequireAny(PermissionRevoke))
}
