package store

import (
	"slices"
	"sync/atomic"
	"time"
)

// MaxArchiveDelay is the time within which the vault promises to have a committed entry.
const MaxArchiveDelay = 30 * time.Second

// maxImportArchiveDelay is the delay from which imports slow down, so that the vault stays within MaxArchiveDelay.
const maxImportArchiveDelay = 5 * time.Second

// archiveLag tells whether a replica has an entry that no vault copy has archived within MaxArchiveDelay. It uses the
// monotonic clock, so wrong commit times hide nothing.
type archiveLag struct {
	isOverdue atomic.Bool
	// samples is in time order, and only its first can be older than MaxArchiveDelay. Only Store.Run uses it.
	samples []commitSample
}

type commitSample struct {
	time     time.Duration
	sequence uint64
}

// update returns a lower bound for the age of the oldest entry that is not archived.
func (l *archiveLag) update(now time.Duration, committedSequence, archivedSequence uint64) (delay time.Duration) {
	l.samples = append(l.samples, commitSample{now, committedSequence})
	for len(l.samples) > 1 && now-l.samples[1].time >= MaxArchiveDelay {
		l.samples = l.samples[1:]
	}
	if index := slices.IndexFunc(l.samples, func(sample commitSample) bool { return archivedSequence < sample.sequence }); index >= 0 {
		delay = now - l.samples[index].time
	}
	l.isOverdue.Store(delay >= MaxArchiveDelay)
	return delay
}

// ListUnarchivedShards returns the shards with an entry that no vault copy has acknowledged to this store within
// MaxArchiveDelay. There are none if the store expects no vault.
func (s *Store) ListUnarchivedShards() (shards []uint32) {
	for _, replica := range s.listReplicas() {
		if replica.retention.lag.isOverdue.Load() {
			shards = append(shards, replica.shard)
		}
	}
	return shards
}
