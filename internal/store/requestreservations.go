package store

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxReservationCount bounds one generation of reservations, which then takes 17 MB.
const maxReservationCount = 400_000

// requestIDReservations gives each request ID to one request at a time, until a leader has either stored it or can no longer
// evaluate it. The zero value is ready to use, and it is safe for concurrent use.
type requestIDReservations struct {
	mutex   sync.Mutex
	seed    maphash.Seed
	entries expiringMap[uint64, requestIDReservation]
}

type requestIDReservation struct {
	fingerprint, unresolvedFingerprint uint64
	// attemptCount counts the attempts that have not released it. It is free at zero.
	attemptCount int
}

// updateReservations applies the releases and reservations of request, and returns nodepb.FindRequestIDResponse.contended.
func (r *requestIDReservations) updateReservations(now time.Duration, request *nodepb.FindRequestIDRequest) (isContended []bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.entries.expire(now, registry.MaxWriteDelay, maxReservationCount); r.entries.isEmpty() {
		r.seed = maphash.MakeSeed()
	}
	for _, release := range request.GetReleases() {
		r.addAttempts(release, -1)
	}
	isContended = make([]bool, len(request.GetLookups()))
	for index, lookup := range request.GetLookups() {
		isContended[index] = lookup.GetReserve() && !r.addAttempts(lookup, 1)
	}
	return isContended
}

// addAttempts returns false, and changes nothing, if another request holds the reservation.
func (r *requestIDReservations) addAttempts(lookup *nodepb.RequestLookup, count int) bool {
	key := maphash.Comparable(r.seed, [...]string{lookup.GetPrincipalName(), lookup.GetRequestId()})
	current, _ := r.entries.getEntry(key)
	isFree, isShared := current.attemptCount == 0, current.unresolvedFingerprint != 0
	if !isFree && current.fingerprint != lookup.GetFingerprint() && (!isShared || current.unresolvedFingerprint != lookup.GetUnresolvedFingerprint()) {
		return false
	}
	// An attempt without an unresolved fingerprint ends the sharing.
	if isFree || isShared && count > 0 {
		current.fingerprint, current.unresolvedFingerprint = lookup.GetFingerprint(), lookup.GetUnresolvedFingerprint()
	}
	current.attemptCount = max(current.attemptCount+count, 0)
	r.entries.putEntry(key, current)
	return true
}
