package registry

import (
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// Permission is what one reserved scope allows.
type Permission int

// The permissions are independent: none implies another.
const (
	PermissionCheck Permission = iota
	PermissionRead
	PermissionWrite
	PermissionRevoke
	// PermissionGrant has a prefix of scopes, where the others have one of account names.
	PermissionGrant

	permissionCount = iota
)

var permissionScopes = [permissionCount]string{"tessaly:check", "tessaly:read", "tessaly:write", "tessaly:revoke", "tessaly:grant"}

// String returns the scope that grants the permission on every name.
func (p Permission) String() string { return permissionScopes[p] }

// parseReservedScope splits a scope such as "tessaly:read:payments/". An empty prefix covers every name.
func parseReservedScope(scope string) (permission Permission, prefix string, ok bool) {
	for index, name := range permissionScopes {
		if rest, found := strings.CutPrefix(scope, name); found {
			prefix, found = strings.CutPrefix(rest, ":")
			return Permission(index), prefix, rest == "" || (found && prefix != "")
		}
	}
	return 0, "", false
}

// Access is what a principal may do. The zero value allows nothing. It is immutable.
type Access struct {
	principalName string
	credentialID  string
	// credentialExpireTime is that of nodepb.Principal.
	credentialExpireTime int64
	isOperator           bool
	coversAll            [permissionCount]bool
	// A permission's first prefix needs no allocation. It is empty if there is none.
	firstPrefixes [permissionCount]string
	laterPrefixes [permissionCount][]string
}

// NewAccess returns the access of a principal. An operator has every permission on every name.
func NewAccess(principal *nodepb.Principal) Access {
	access := Access{principalName: principal.GetName(), credentialID: principal.GetCredentialId(), isOperator: principal.GetOperator()}
	access.credentialExpireTime = principal.GetCredentialExpireTime()
	for _, scope := range principal.GetScopes() {
		switch permission, prefix, ok := parseReservedScope(scope); {
		case !ok:
		case prefix == "":
			access.coversAll[permission] = true
		case access.firstPrefixes[permission] == "":
			access.firstPrefixes[permission] = prefix
		default:
			access.laterPrefixes[permission] = append(access.laterPrefixes[permission], prefix)
		}
	}
	return access
}

func (a *Access) listPrefixes(permission Permission) []string {
	if a.firstPrefixes[permission] == "" {
		return nil
	}
	return append([]string{a.firstPrefixes[permission]}, a.laterPrefixes[permission]...)
}

// GetPrincipalName returns the name of the principal.
func (a *Access) GetPrincipalName() string { return a.principalName }

// holdsCredential reports whether the principal is a workload that has presented the token or matched the rule with this ID.
func (a *Access) holdsCredential(idText string) bool { return idText != "" && idText == a.credentialID }

// AllowsAll reports whether the permission covers every name.
func (a *Access) AllowsAll(permission Permission) bool {
	return a.isOperator || a.coversAll[permission]
}

// AllowsAny reports whether the permission covers at least one name.
func (a *Access) AllowsAny(permission Permission) bool {
	return a.AllowsAll(permission) || a.firstPrefixes[permission] != ""
}

// AllowsOnly reports whether the principal has no other permission.
func (a *Access) AllowsOnly(permission Permission) bool {
	for other := range Permission(permissionCount) {
		if other != permission && a.AllowsAny(other) {
			return false
		}
	}
	return true
}

// Allows reports whether the permission covers the account name.
func (a *Access) Allows(permission Permission, name string) bool {
	isPrefix := func(prefix string) bool { return prefix != "" && strings.HasPrefix(name, prefix) }
	return a.AllowsAll(permission) || isPrefix(a.firstPrefixes[permission]) || slices.ContainsFunc(a.laterPrefixes[permission], isPrefix)
}

// Require returns a PERMISSION_DENIED error unless the permission covers the account name.
func (a *Access) Require(permission Permission, name string) error {
	if a.Allows(permission, name) {
		return nil
	}
	return apierror.New(reasonPermissionDenied, "principal=%q lacks scope %s for account=%q", a.principalName, permission, name)
}

// RequireAny returns a PERMISSION_DENIED error unless the permission covers at least one name.
func (a *Access) RequireAny(permission Permission) error {
	if a.AllowsAny(permission) {
		return nil
	}
	return apierror.New(reasonPermissionDenied, "principal=%q lacks scope %s", a.principalName, permission)
}

// RequireOperator returns a PERMISSION_DENIED error unless the principal is an operator. action
// completes the sentence "an operator certificate is required to".
func (a *Access) RequireOperator(action string) error {
	if a.isOperator {
		return nil
	}
	return apierror.New(reasonPermissionDenied, "principal=%q: an operator certificate is required to %s", a.principalName, action)
}

// requireForToken is Require for the account of a token. Its error omits the account's name, which the
// principal is not entitled to learn.
func (a *Access) requireForToken(permission Permission, name string) error {
	if a.Allows(permission, name) {
		return nil
	}
	return apierror.New(reasonPermissionDenied, "principal=%q lacks scope %s for the token's account", a.principalName, permission)
}

// restrictRange returns the parts of names that the permission covers, disjoint and in order.
func (a *Access) restrictRange(permission Permission, names NameRange) []NameRange {
	prefixes := []string{""}
	if !a.AllowsAll(permission) {
		prefixes = slices.Sorted(slices.Values(a.listPrefixes(permission)))
	}
	var parts []NameRange
	var covering string
	for index, prefix := range prefixes {
		if index > 0 && strings.HasPrefix(prefix, covering) {
			continue
		}
		covering = prefix
		if part := names.Intersect(PrefixRange(prefix)); !part.IsEmpty() {
			parts = append(parts, part)
		}
	}
	return parts
}
