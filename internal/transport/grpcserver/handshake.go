package grpcserver

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// processorsPerHandshake leaves most processors to the established connections while thousands of callers reconnect.
	processorsPerHandshake = 3
	// handshakeCapacity is divided by the present number of processors, which can change.
	handshakeCapacity = 1 << 20
)

// handshakeSlot bounds the TLS handshakes that compute at one time. One holds its slot from the arrival of input until it
// next reads or writes, so a slow client holds none. Only the handshake's goroutine uses it, except for cancel.
type handshakeSlot struct {
	slots *semaphore.Weighted
	// ctx ends when the handshake has ended or timed out, or the socket is closed.
	ctx        context.Context
	cancel     context.CancelFunc
	heldWeight int64
}

func (h *handshakeSlot) initialize(slots *semaphore.Weighted, timeout time.Duration) {
	h.slots = slots
	h.ctx, h.cancel = context.WithTimeout(context.Background(), timeout)
}

func (h *handshakeSlot) acquire() error {
	weight := handshakeCapacity / int64(max(runtime.GOMAXPROCS(0)/processorsPerHandshake, 1))
	if err := h.slots.Acquire(h.ctx, weight); err != nil {
		return fmt.Errorf("wait for other handshakes: %w", err)
	}
	h.heldWeight = weight
	return nil
}

// release has no effect without a slot.
func (h *handshakeSlot) release() {
	if h.heldWeight > 0 {
		h.slots.Release(h.heldWeight)
		h.heldWeight = 0
	}
}
