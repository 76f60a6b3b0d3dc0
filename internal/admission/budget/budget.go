// Package budget divides a fixed amount of memory among callers, so that one that uses too much is refused while the
// others are not. It applies the dynamic thresholds of shared-memory switches (Choudhury and Hahne, 1998) twice:
// a principal may hold a fixed fraction of what the other principals leave, and a connection the same fraction of
// what its principal's other connections leave of that. See journal/memory-budgets.md.
package budget

import (
	"sync"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// computeShare returns the part of availableBytes that one holder may take. With n greedy holders, 1/(7n+1) stays free.
func computeShare(availableBytes int64) int64 { return availableBytes - availableBytes/8 }

// ComputeConnectionLimit returns the most that one connection can hold of a budget of limitBytes.
func ComputeConnectionLimit(limitBytes int64) int64 {
	return computeShare(computeShare(ScaleLimit(limitBytes)))
}

// Owner is who a reservation is charged to.
type Owner struct {
	Principal string
	// Connection is any comparable value that identifies the connection.
	Connection any
}

// Budget is safe for concurrent use. It never waits.
type Budget struct {
	// MinLimitBytes is the size below which SetAvailableBytes does not shrink the budget. It is set before the first use.
	MinLimitBytes int64

	name       string
	limitBytes int64

	// mutex guards the remaining fields. The maps have no zero values, and each sums to usedBytes.
	mutex            sync.Mutex
	usedBytes        int64
	bytesByPrincipal map[string]int64
	bytesByOwner     map[Owner]int64
}

// New returns an unused budget whose full size is limitBytes. name completes "the memory for" in a refusal.
func New(name string, limitBytes int64) *Budget {
	return &Budget{name: name, limitBytes: limitBytes, bytesByPrincipal: map[string]int64{}, bytesByOwner: map[Owner]int64{}}
}

// Reserve charges owner until Release, or returns an OVERLOADED error.
func (b *Budget) Reserve(owner Owner, byteCount int64) error {
	limitBytes := max(ScaleLimit(b.limitBytes), b.MinLimitBytes)
	b.mutex.Lock()
	principalBytes, ownerBytes := b.bytesByPrincipal[owner.Principal], b.bytesByOwner[owner]
	principalLimit := computeShare(limitBytes - (b.usedBytes - principalBytes))
	isAllowed := ownerBytes+byteCount <= computeShare(principalLimit-(principalBytes-ownerBytes))
	if isAllowed {
		b.addBytes(owner, byteCount)
	}
	b.mutex.Unlock()
	if isAllowed {
		return nil
	}
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED,
		"the caller has used up its share of the memory for %s: limit=%d bytes, of which its principal holds %d and this connection %d, and needs %d more",
		b.name, limitBytes, principalBytes, ownerBytes, byteCount)
}

// Release returns bytes that owner has reserved.
func (b *Budget) Release(owner Owner, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addBytes(owner, -byteCount)
}

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

func (b *Budget) addBytes(owner Owner, byteCount int64) {
	b.usedBytes += byteCount
	addToEntry(b.bytesByPrincipal, owner.Principal, byteCount)
	addToEntry(b.bytesByOwner, owner, byteCount)
}

func addToEntry[Key comparable](entries map[Key]int64, key Key, addend int64) {
	if sum := entries[key] + addend; sum == 0 {
		delete(entries, key)
	} else {
		entries[key] = sum
	}
}
