package budget

import "sync"

// Slots divides a number of equal things among principals, by the same rule as a Budget. It is safe for concurrent use.
type Slots struct {
	slotCount int64

	// mutex guards the remaining fields. The map has no zero values, and sums to usedCount.
	mutex            sync.Mutex
	usedCount        int64
	countByPrincipal map[string]int64
}

// NewSlots returns slotCount unused slots.
func NewSlots(slotCount int) *Slots {
	return &Slots{slotCount: int64(slotCount), countByPrincipal: map[string]int64{}}
}

// TryAcquire takes a slot until Release, or returns false if principal has used up its share.
func (s *Slots) TryAcquire(principal string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heldCount := s.countByPrincipal[principal]
	if heldCount >= computeShare(s.slotCount-(s.usedCount-heldCount)) {
		return false
	}
	s.usedCount++
	s.countByPrincipal[principal]++
	return true
}

// Release returns a slot that principal has acquired.
func (s *Slots) Release(principal string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
	addToEntry(s.countByPrincipal, principal, -1)
}
