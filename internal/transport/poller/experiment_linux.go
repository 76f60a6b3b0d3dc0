package poller

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Switches selects a variant of the experiments.
type Switches struct {
	MaxTaskDelay, LingerTime, CollectInterval time.Duration
	MaxLingering                              int
	// Linger is 0 to end an idle runner, 1 to wait in a system call, and 2 to wait in one that the scheduler does not see. 3 spins before that.
	Linger int
	// TurnsPerRunner is the length of the queue per active runner from which another is requested.
	TurnsPerRunner, MaxRunners, ExtraProcessors, Busy int
	HasAffinity, SkipsYield, SkipsPrefetch            bool
}

// X is the present variant.
var X Switches

func waitOnFutex(word *atomic.Uint32, timeout time.Duration) {
	limit := unix.NsecToTimespec(int64(timeout))
	for end := ReadClock() + 100*time.Microsecond; X.Linger == 3 && ReadClock() < end; {
		if word.Load() != 0 {
			return
		}
	}
	if X.Linger == 4 {
		waitWithoutProcessor(word, &limit)
	} else if X.Linger >= 2 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 128, 0, uintptr(unsafe.Pointer(&limit)), 0, 0)
	} else {
		_, _, _ = syscall.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 128, 0, uintptr(unsafe.Pointer(&limit)), 0, 0)
	}
}

// TurnTimes has the sum and the number of the turns with input, and of those without, by runner. Long ones are cut.
var TurnTimes [64][8]atomic.Int64

func (r *runner) countTurn(startTime time.Duration, next turn, state slot) {
	if index := 0; !state.isUrgent {
		if !next.hasInput {
			index = 2
		}
		TurnTimes[r.index][index].Add(int64(min(ReadClock()-startTime, 60*time.Microsecond)))
		TurnTimes[r.index][index+1].Add(1)
	}
}

func wakeFutex(word *atomic.Uint32) {
	_, _, _ = syscall.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 129, 1)
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func waitWithoutProcessor(word *atomic.Uint32, limit *unix.Timespec) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 128, 0, uintptr(unsafe.Pointer(limit)), 0, 0)
	exitsyscall()
}
