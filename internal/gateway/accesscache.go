package gateway

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// accessCacheSize is the number of principals whose Access is retained.
const accessCacheSize = 4096

var accessCacheSeed = maphash.MakeSeed()

// principalKey has either an admin token's ID, or a certificate's role and name.
type principalKey struct {
	tokenID token.ID
	role    pki.Role
	name    string
}

// accessCache saves the allocations of building a principal and parsing its scopes on every check. It holds
// no decision: an Access depends only on the key and the scopes, which the caller has just verified and read.
type accessCache [accessCacheSize]atomic.Pointer[cachedAccess]

type cachedAccess struct {
	key    principalKey
	scopes []string
	access registry.Access
}

// getAccess returns the Access of buildPrincipal's result, which must have that key and those scopes.
func (c *accessCache) getAccess(key principalKey, scopes []string, buildPrincipal func() *nodepb.Principal) *registry.Access {
	slot := &c[maphash.Comparable(accessCacheSeed, key)%accessCacheSize]
	if entry := slot.Load(); entry != nil && entry.key == key && slices.Equal(entry.scopes, scopes) {
		return &entry.access
	}
	entry := &cachedAccess{key: key}
	for _, scope := range scopes {
		entry.scopes = append(entry.scopes, strings.Clone(scope))
	}
	principal := buildPrincipal()
	principal.Scopes = entry.scopes
	entry.access = registry.NewAccess(principal)
	slot.Store(entry)
	return &entry.access
}
