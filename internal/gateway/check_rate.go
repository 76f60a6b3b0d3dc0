package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// busyChecksPerCore per second would take a quarter of the CPU time on the barrier path. See journal/nine-machines.md.
	busyChecksPerCore = 25_000
	// minChecksPerMessage cost about as much as a message or request with one.
	minChecksPerMessage = 10
	// checkRateWindow is the shortest time over which the rate is measured.
	checkRateWindow = 250 * time.Millisecond
)

// checkRateMeter tells whether the gateway is offered more checks than it could answer without its leases. It is safe for concurrent use.
type checkRateMeter struct {
	// count is the checks of the present window.
	count atomic.Int64

	mutex      sync.Mutex
	windowTime time.Duration
	wasBusy    bool
}

// countMessage counts checks when they arrive, since an overloaded gateway answers fewer.
func (m *checkRateMeter) countMessage(checkCount int) {
	m.count.Add(int64(max(checkCount, minChecksPerMessage)))
}

// isBusy reports whether the rate reached the threshold in the last whole window. now is a monotonic time.
func (m *checkRateMeter) isBusy(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now - m.windowTime; elapsed >= checkRateWindow {
		m.wasBusy = float64(m.count.Swap(0)) >= elapsed.Seconds()*busyChecksPerCore*float64(runtime.GOMAXPROCS(0))
		m.windowTime = now
	}
	return m.wasBusy
}
