package multiraft

import (
	"sync/atomic"
	"time"
)

const (
	// snapshotWindowBytes is how much may have to pass a rate limit, for all transfers, before one of them makes progress.
	snapshotWindowBytes = 8 << 20
	maxTimeoutDoublings = 5
)

// getSnapshotTimeout returns how long a healthy transfer may make no progress.
func (h *Host) getSnapshotTimeout() time.Duration {
	if rate := h.options.SnapshotBytesPerSecond; rate > 0 {
		return h.options.SnapshotTimeout + snapshotWindowBytes*time.Second/time.Duration(rate)
	}
	return h.options.SnapshotTimeout
}

// progressTimeout doubles after each expiry until a transfer succeeds, so that one over a slow link or disk ends too.
type progressTimeout struct{ expiryCount atomic.Int32 }

func (t *progressTimeout) reset() { t.expiryCount.Store(0) }

// startTimer calls expire unless the timer is stopped first.
func (t *progressTimeout) startTimer(h *Host, expire func(timeout time.Duration)) *time.Timer {
	timeout := h.getSnapshotTimeout() << min(t.expiryCount.Load(), maxTimeoutDoublings)
	return time.AfterFunc(timeout, func() {
		t.expiryCount.Add(1)
		expire(timeout)
	})
}
