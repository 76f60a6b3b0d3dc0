package connlimit

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// handshakeWaitTimeout counts from the accept. Both listeners' handshakes have timed out by then.
const handshakeWaitTimeout = 10 * time.Second

// Handshake bounds the TLS handshakes that compute the server's first flight at one time. One holds its slot from the
// arrival of input until it next reads or writes, so a slow client holds none. The steps after the first write take no
// slot: they follow at the same rate, and a second wait behind newer handshakes could make every one time out.
//
// It is safe for concurrent use.
type Handshake struct {
	limiter *Limiter
	// ctx ends at Finish or after handshakeWaitTimeout.
	ctx    context.Context
	cancel context.CancelFunc
	// slotTime is the time since which the handshake has a slot, or nil.
	slotTime atomic.Pointer[time.Time]
	// isBounded is true from Begin until Finish.
	isBounded atomic.Bool
}

// Begin is called for an accepted connection, before the other methods. A nil limiter sets no bound.
func (h *Handshake) Begin(limiter *Limiter) {
	if limiter != nil {
		h.limiter = limiter
		h.ctx, h.cancel = context.WithTimeout(context.Background(), handshakeWaitTimeout)
		h.isBounded.Store(true)
	}
}

// Read reads from the connection below TLS. Before Finish it then waits for a slot.
func (h *Handshake) Read(source io.Reader, buffer []byte) (int, error) {
	if !h.isBounded.Load() {
		return source.Read(buffer)
	}
	h.releaseSlot()
	size, err := source.Read(buffer)
	if err != nil {
		return size, err
	}
	return size, h.acquireSlot()
}

func (h *Handshake) acquireSlot() error {
	if err := h.limiter.handshakes.acquire(h.ctx); err != nil {
		return fmt.Errorf("wait for other handshakes: %w", err)
	}
	// Finish clears isBounded before it releases the slot, so one of the two calls releases it.
	if h.slotTime.Store(new(time.Now())); !h.isBounded.Load() {
		h.releaseSlot()
	}
	return nil
}

func (h *Handshake) releaseSlot() {
	if slotTime := h.slotTime.Swap(nil); slotTime != nil {
		var inputAge time.Duration
		if h.limiter.MeasureInputAge != nil {
			inputAge = h.limiter.MeasureInputAge()
		}
		h.limiter.handshakes.release(time.Since(*slotTime), inputAge)
	}
}

// Finish ends the bound and any wait. It must be called before each write to the connection, and when that is closed.
func (h *Handshake) Finish() {
	if h.isBounded.Load() {
		h.isBounded.Store(false)
		h.cancel()
		h.releaseSlot()
	}
}
