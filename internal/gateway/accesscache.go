package gateway

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"
	"time"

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

// accessCache saves the allocations of building a principal and parsing its scopes on every check. An Access depends only on the key
// and the scopes. It is no decision, except for the arrivals that its entry covers.
type accessCache [accessCacheSize]atomic.Pointer[cachedAccess]

type cachedAccess struct {
	key    principalKey
	scopes []string
	access registry.Access
	// firstUncoveredArrival is a monotonic time. For the requests that arrived before it, the admin token was valid with these scopes.
	firstUncoveredArrival atomic.Int64
}

func (e *cachedAccess) coversArrival(arrival time.Duration) bool {
	return int64(arrival) < e.firstUncoveredArrival.Load()
}

// coverArrivalsThrough may lose to a concurrent call with an earlier time, which only repeats a check.
func (e *cachedAccess) coverArrivalsThrough(arrival time.Duration) {
	e.firstUncoveredArrival.Store(int64(arrival) + 1)
}

func (c *accessCache) selectSlot(key principalKey) *atomic.Pointer[cachedAccess] {
	return &c[maphash.Comparable(accessCacheSeed, key)%accessCacheSize]
}

// findEntry returns the last entry for key, whose scopes may be outdated, or nil.
func (c *accessCache) findEntry(key principalKey) *cachedAccess {
	if entry := c.selectSlot(key).Load(); entry != nil && entry.key == key {
		return entry
	}
	return nil
}

// getEntry returns the entry for buildPrincipal's result, which must have that key and those scopes.
func (c *accessCache) getEntry(key principalKey, scopes []string, buildPrincipal func() *nodepb.Principal) *cachedAccess {
	if entry := c.findEntry(key); entry != nil && slices.Equal(entry.scopes, scopes) {
		return entry
	}
	entry := &cachedAccess{key: key}
	for _, scope := range scopes {
		entry.scopes = append(entry.scopes, strings.Clone(scope))
	}
	principal := buildPrincipal()
	principal.Scopes = entry.scopes
	entry.access = registry.NewAccess(principal)
	c.selectSlot(key).Store(entry)
	return entry
}
