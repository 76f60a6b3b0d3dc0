// Package cpushare keeps long computations from taking every processor of the Go scheduler.
//
// The scheduler has no priorities, and polls the network only on a processor that has run out of work, or else every
// 10 ms. While all processors compute, checks and lease renewals therefore wait. See journal/background-pacing.md.
package cpushare

import (
	"runtime"
	"sync"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

// processorsPerSlot leaves two thirds of the processors to everything else.
const processorsPerSlot = 3

// Share limits one kind of computation to a third of GOMAXPROCS, rounded up. The zero value is ready to use.
type Share struct {
	mutex                sync.Mutex
	usedCount, slotCount int
	// waiters is in the order of arrival.
	waiters []chan struct{}
}

// Acquire blocks until the caller may compute. It must then call Release.
func (s *Share) Acquire() {
	// The limit is not fixed, because GOMAXPROCS follows the process's CPU affinity and cgroup.
	slotCount := (runtime.GOMAXPROCS(0) + processorsPerSlot - 1) / processorsPerSlot
	admitted := make(chan struct{})
	s.mutex.Lock()
	s.waiters = append(s.waiters, admitted)
	s.slotCount = slotCount
	s.admitWaiters()
	s.mutex.Unlock()
	select {
	case <-admitted:
	default:
		<-admitted
		// Each computation wakes the next on its own processor, which would never run out of work.
		nonblocking.Yield()
	}
}

// Release ends the computation of one call of Acquire.
func (s *Share) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
	s.admitWaiters()
}

func (s *Share) admitWaiters() {
	for ; len(s.waiters) > 0 && s.usedCount < s.slotCount; s.waiters = s.waiters[1:] {
		s.usedCount++
		close(s.waiters[0])
	}
}
