package gateway

import (
	"runtime"
	"sync"
	"time"
)

const (
	// busyChecksPerCore per second would take a quarter of the CPU time on the barrier path. See journal/nine-machines.md.
	busyChecksPerCore = 25_000
	// checkRateWindow is the shortest time over which the rate is measured.
	checkRateWindow = 250 * time.Millisecond
)

// checkRateMeter tells whether the gateway answers more checks than it could without its leases. It is safe for concurrent use.
type checkRateMeter struct {
	// readCount returns the number of checks so far.
	readCount func() float64

	mutex       sync.Mutex
	windowTime  time.Duration
	windowCount float64
	wasBusy     bool
}

// isBusy reports whether the rate reached the threshold in the last whole window. now is a monotonic time.
func (m *checkRateMeter) isBusy(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now - m.windowTime; elapsed >= checkRateWindow {
		count := m.readCount()
		m.wasBusy = count-m.windowCount >= elapsed.Seconds()*busyChecksPerCore*float64(runtime.GOMAXPROCS(0))
		m.windowTime, m.windowCount = now, count
	}
	return m.wasBusy
}
