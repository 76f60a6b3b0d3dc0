package store

import "time"

const (
	// maxApplyLag is how long an entry may wait for the state database on a store that is fit to start a term. It
	// includes applyInterval.
	maxApplyLag = 300 * time.Millisecond
	// maxServingGap is the time without a chance to propose a write after which a leader counts as blocked.
	maxServingGap = 300 * time.Millisecond
)

// MeasureApplyLag returns how long the oldest committed entry has waited for the state database. It performs no I/O.
func (s *Store) MeasureApplyLag() (lag time.Duration) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, measured := range s.replicas {
		lag = max(lag, measured.applier.measureLag())
	}
	return lag
}

// IsBlocked implements multiraft.Blocker. It knows no causes, only whether the leader's write path has lately
// been able to take a write. The wait for a quorum or a lease does not count, since another leader would have it too.
func (r *replica) IsBlocked() bool {
	servingTime := time.Duration(r.servingTime.Load())
	if servingTime == 0 {
		return r.applier.isEnqueueBlocked.Load() && r.store.MeasureApplyLag() > maxApplyLag
	}
	return r.store.options.Clock.Monotonic()-servingTime > maxServingGap
}

func (r *replica) recordServingTime() { r.servingTime.Store(int64(r.store.options.Clock.Monotonic())) }
