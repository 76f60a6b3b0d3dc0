package httpserver

import (
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// origin makes deadlines monotonic.
var origin = time.Now()

// watchdog closes a socket at a deadline that changes with every request. Its timer never runs for longer than the shortest timeout,
// so a change only stores the deadline.
type watchdog struct {
	// deadline is an offset from origin.
	deadline atomic.Int64

	mutex sync.Mutex
	// timer is nil while the watchdog is stopped.
	timer *time.Timer
}

// normalizeTimeout converts a timeout of http.Server, which is absent unless it is positive.
func normalizeTimeout(timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return math.MaxInt64 / 2
	}
	return timeout
}

func (w *watchdog) setTimeout(now time.Time, timeout time.Duration) {
	w.deadline.Store(int64(now.Sub(origin) + normalizeTimeout(timeout)))
}

// start follows a call of setTimeout. timeouts lists every argument of later calls.
func (w *watchdog) start(socket io.Closer, timeouts ...time.Duration) {
	interval := normalizeTimeout(0)
	for _, timeout := range timeouts {
		interval = min(interval, normalizeTimeout(timeout))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(interval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		switch remaining := time.Duration(w.deadline.Load()) - time.Since(origin); {
		case w.timer == nil:
		case remaining > 0:
			w.timer.Reset(min(remaining, interval))
		default:
			_ = socket.Close() // Its reader sees the failure.
		}
	})
}

func (w *watchdog) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}
