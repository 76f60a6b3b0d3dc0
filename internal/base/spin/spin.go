// Package spin has mutexes for critical sections of a few microseconds that several processors enter at a high rate.
//
// A sync.Mutex parks its caller at once if the processor has another runnable goroutine, and a sync.RWMutex always does. The
// woken goroutine then waits behind the one that woke it, and a waiting writer blocks all readers meanwhile. These mutexes
// retry for a bounded time first. journal/fleet-capacity.md has the measurements.
package spin

import (
	"sync"
	"time"
)

const (
	// maxSpinTime is about the CPU time of parking and waking a thread.
	maxSpinTime = 20 * time.Microsecond
	// maxAttemptCount ends a spin under a clock that does not advance, such as that of testing/synctest.
	maxAttemptCount = 2000
)

// Mutex is a sync.Mutex that spins before it parks.
type Mutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	if !m.TryLock() && !retryLock(m.TryLock) {
		m.Mutex.Lock()
	}
}

// RWMutex is a sync.RWMutex that spins before it parks. A writer blocks new readers only after its spin.
type RWMutex struct{ sync.RWMutex }

// Lock implements sync.Locker.
func (m *RWMutex) Lock() {
	if !m.TryLock() && !retryLock(m.TryLock) {
		m.RWMutex.Lock()
	}
}

// RLock locks m for reading.
func (m *RWMutex) RLock() {
	if !m.TryRLock() && !retryLock(m.TryRLock) {
		m.RWMutex.RLock()
	}
}

func retryLock(tryLock func() bool) (isLocked bool) {
	startTime := time.Now()
	for range maxAttemptCount {
		if isLocked = tryLock(); isLocked || time.Since(startTime) >= maxSpinTime {
			break
		}
	}
	return isLocked
}
