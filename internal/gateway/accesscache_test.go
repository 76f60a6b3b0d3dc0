package gateway

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestAccessCacheFollowsKeyAndScopes(t *testing.T) {
	var cache accessCache
	getAccess := func(name string, scopes ...string) *registry.Access {
		return &cache.getEntry(principalKey{name: name}, scopes, func() *nodepb.Principal {
			return &nodepb.Principal{Name: name, Operator: name == "operator", Scopes: scopes}
		}).access
	}
	wide := getAccess("client", "tessaly:check")
	require.Same(t, wide, getAccess("client", "tessaly:check"))
	require.False(t, getAccess("client", "tessaly:check:a/").Allows(registry.PermissionCheck, "b/c"))
	// Some of these names share the operator's slot.
	for index := range 20 * accessCacheSize {
		if !getAccess("operator").AllowsAll(registry.PermissionCheck) || getAccess(strconv.Itoa(index)).AllowsAny(registry.PermissionCheck) {
			require.Fail(t, "a principal got another's access", "index=%d", index)
		}
	}
}
