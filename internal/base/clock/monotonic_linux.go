package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	startTime       = time.Now()
	systemBootClock = bootClock{readRuntimeClocks: readRuntimeClocks, readBootTime: readBootTime}
)

// readMonotonic follows CLOCK_BOOTTIME, because Go's monotonic clock stops during suspend.
func readMonotonic() time.Duration { return systemBootClock.readTime() }

func readRuntimeClocks() (wall int64, monotonic time.Duration) {
	if now := time.Now(); now != now.Round(0) { // Round removes a monotonic reading.
		return now.UnixNano(), now.Sub(startTime)
	}
	return 0, noMonotonicReading
}

// readBootTime cannot block, so it skips the scheduler's system call bookkeeping.
func readBootTime() time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return time.Duration(reading.Nano())
}
