package gateway

import (
	"context"
	"sync/atomic"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// streamSlots is a semaphore of maxWaitingChecks slots, which one goroutine at a time acquires. The zero value has all free.
type streamSlots struct {
	usedCount atomic.Int64
	// released is set while acquire waits.
	released atomic.Pointer[chan struct{}]
}

// acquire releases the connection's reader before it waits. It fails only if ctx ends.
func (s *streamSlots) acquire(ctx context.Context, slotCount int64) error {
	if s.tryAcquire(slotCount) {
		return nil
	}
	grpcserver.ReleaseReader(ctx)
	released := make(chan struct{}, 1)
	s.released.Store(&released)
	defer s.released.Store(nil)
	for !s.tryAcquire(slotCount) {
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *streamSlots) tryAcquire(slotCount int64) bool {
	if s.usedCount.Load()+slotCount > maxWaitingChecks {
		return false
	}
	s.usedCount.Add(slotCount)
	return true
}

func (s *streamSlots) release(slotCount int64) {
	s.usedCount.Add(-slotCount)
	if released := s.released.Load(); released != nil {
		wakeup.Signal(*released)
	}
}
