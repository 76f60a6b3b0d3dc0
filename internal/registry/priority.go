package registry

import tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"

// IsRevocation reports whether the operation revokes something. Such operations are admitted ahead of
// other writes, and count against the caller's revocation rate limit.
func IsRevocation(operation *tessalyv1.Operation) bool {
	switch operation.GetKind().(type) {
	case *tessalyv1.Operation_RevokeToken, *tessalyv1.Operation_RotateToken, *tessalyv1.Operation_RevokeAccount,
		*tessalyv1.Operation_RevokeAccountTokens, *tessalyv1.Operation_RevokePrefix:
		return true
	default:
		return false
	}
}
