package history

import (
	"math"
	"time"
)

// ClusterClock compares the stores' time with the vault's in a round trip, which a backlog does not delay.
type ClusterClock struct {
	// Lag is the least by which every store's time is behind the vault's clock.
	Lag time.Duration
	// IsAgreed is set if that time rests on the clocks of three zones.
	IsAgreed bool
}

// explainsDelay reports whether an entry that arrives late has a wrong commit time. The vault's one clock contradicts
// those of three zones only if it has seen them step, which has left a mismatch open.
func (c ClusterClock) explainsDelay(isMismatchOpen bool) bool {
	return c.Lag > maxCommitTimeError && (isMismatchOpen || !c.IsAgreed)
}

// SetClusterClock applies to the entries that are appended from now on.
func (a *Archive) SetClusterClock(clusterClock ClusterClock) { a.clusterClock.Store(&clusterClock) }

func (a *Archive) getClusterClock() ClusterClock {
	if clusterClock := a.clusterClock.Load(); clusterClock != nil {
		return *clusterClock
	}
	// The segments that a crash has left are read before any store answers. They close no mismatch.
	return ClusterClock{Lag: math.MaxInt64, IsAgreed: true}
}
