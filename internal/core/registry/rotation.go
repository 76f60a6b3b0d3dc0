package registry

import (
	"cmp"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// ComputeReplacementLifetime returns the lifetime with which the token was issued, for a rotation that names none.
// record is nil if the token was not found. The rotation then succeeds only if the same batch issues the token, at about now.
func ComputeReplacementLifetime(id token.ID, record *tessalyv1.Token, now time.Time) time.Duration {
	createTime := now
	if record != nil {
		createTime = record.GetCreateTime().AsTime()
	}
	// The expiry was rounded up. Without the truncation, each rotation would add up to a second.
	lifetime := max(id.Expiry().Time().Sub(createTime).Truncate(time.Second), time.Second)
	if record.GetImported() {
		// Unlike an issuance, an import has no limit on the lifetime.
		return min(lifetime, DefaultLimits().MaxTokenLifetime)
	}
	return lifetime
}

// BuildRotationReader returns a principal that may read where principal may write, or an error if that may rotate
// nothing. Of what it reads, only a token's times may be disclosed.
func BuildRotationReader(principal *nodepb.Principal) (*nodepb.Principal, error) {
	access := NewAccess(principal)
	reader := &nodepb.Principal{Name: principal.GetName(), Operator: principal.GetOperator()}
	if access.AllowsAll(PermissionWrite) {
		reader.Scopes = append(reader.Scopes, PermissionRead.String())
	}
	for _, prefix := range access.prefixes[PermissionWrite] {
		reader.Scopes = append(reader.Scopes, PermissionRead.String()+":"+prefix)
	}
	return reader, cmp.Or(access.RequireAny(PermissionWrite), access.RequireAny(PermissionRevoke))
}
