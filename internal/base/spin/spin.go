// Package spin is an experiment.
package spin

import (
	"github.com/tessaly/registry/internal/base/xp"
	"sync"
	"time"
)

var origin = time.Now()

func retry(try func() bool) bool {
	limit := 20 * time.Microsecond
	if xp.On(4) {
		limit = 100 * time.Microsecond
	}
	for deadline := time.Since(origin) + limit; time.Since(origin) < deadline; {
		if try() {
			return true
		}
	}
	return false
}

type RWMutex struct{ sync.RWMutex }

func (m *RWMutex) Lock() {
	if !xp.On(1) || !m.TryLock() && !retry(m.TryLock) {
		m.RWMutex.Lock()
	}
}
func (m *RWMutex) RLock() {
	if !xp.On(1) || !m.TryRLock() && !retry(m.TryRLock) {
		m.RWMutex.RLock()
	}
}

type Mutex0 struct{ sync.Mutex }

func (m *Mutex0) Lock() {
	if !xp.On(0) || !m.TryLock() && !retry(m.TryLock) {
		m.Mutex.Lock()
	}
}

type Mutex2 struct{ sync.Mutex }

func (m *Mutex2) Lock() {
	if !xp.On(2) || !m.TryLock() && !retry(m.TryLock) {
		m.Mutex.Lock()
	}
}

type Mutex3 struct{ sync.Mutex }

func (m *Mutex3) Lock() {
	if !xp.On(3) || !m.TryLock() && !retry(m.TryLock) {
		m.Mutex.Lock()
	}
}
