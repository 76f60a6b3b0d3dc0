package store

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// maxUnreleasedBytes is the size of one principal's entries of one priority that may await their release on a store.
// Its further tasks stay queued, and those of other principals pass them. Every gateway and follower receives a
// store's entries in order, so this bounds how long a principal delays the checks and writes of the others.
const maxUnreleasedBytes = 4 << 20

// principalUsage is what one principal's tasks currently take of a store. It is safe for concurrent use.
type principalUsage struct {
	// admittedBytes is the principal's part of Store.admittedBytes.
	admittedBytes   atomic.Int64
	unreleasedBytes [priorityCount]atomic.Int64
	// lastEntryBytes predicts the size of an entry that is being evaluated.
	lastEntryBytes atomic.Int64
}

// isThrottled reports whether the principal's tasks must stay queued. A restore has a pacer instead.
func (u *principalUsage) isThrottled(priority Priority) bool {
	return priority != PriorityBackground && u.unreleasedBytes[priority].Load() >= maxUnreleasedBytes
}

// addUnreleasedBytes reports whether a negative byteCount has ended the throttling.
func (u *principalUsage) addUnreleasedBytes(priority Priority, byteCount int64) (hasResumed bool) {
	total := u.unreleasedBytes[priority].Add(byteCount)
	return total < maxUnreleasedBytes && total-byteCount >= maxUnreleasedBytes
}

// principalTable holds the usage of the principals that have a task in progress. The zero value is ready
// to use, and it is safe for concurrent use.
type principalTable struct {
	mutex  sync.Mutex
	usages map[string]*principalUsage
}

// admitBytes adds to a principal's admittedBytes, and returns its usage and the earlier value.
func (t *principalTable) admitBytes(principal string, byteCount int64) (usage *principalUsage, previousBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if usage = t.usages[principal]; usage == nil {
		if t.usages == nil {
			t.usages = make(map[string]*principalUsage)
		}
		usage = new(principalUsage)
		t.usages[principal] = usage
	}
	return usage, usage.admittedBytes.Add(byteCount) - byteCount
}

func (t *principalTable) evictIdlePrincipals() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.usages, func(_ string, usage *principalUsage) bool {
		return usage.admittedBytes.Load() == 0
	})
}

// addUnreleasedBytes changes a job's charge, and wakes the leaders if the principal's queued jobs may now run.
func (j *job) addUnreleasedBytes(byteCount int64) {
	j.unreleasedBytes += byteCount
	if store := j.submission.store; j.submission.usage.addUnreleasedBytes(j.Priority, byteCount) {
		store.mutex.RLock()
		defer store.mutex.RUnlock()
		for _, woken := range store.replicas {
			if running := woken.leader.Load(); running != nil {
				wakeup.Signal(running.handedOver)
			}
		}
	}
}
