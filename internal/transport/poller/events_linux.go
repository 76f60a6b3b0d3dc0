package poller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// maxCollectedEvents is far more than runners serve in a collectInterval, so a backlog waits in the queue, where its age is known.
	maxCollectedEvents = 256
)

var counterIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// eventSet is an edge-triggered epoll instance.
type eventSet struct {
	epoll, wakeUp, alarm int
	// relay is another epoll instance, which the runtime's poller watches. It reports epoll only during waitInRuntime, so
	// that other events wake no thread of the runtime.
	relay    *os.File
	rawRelay syscall.RawConn
}

type eventBuffer struct {
	raw    [maxCollectedEvents]unix.EpollEvent
	events [maxCollectedEvents]event
}

func newEventSet() (_ *eventSet, err error) {
	s := &eventSet{epoll: -1, wakeUp: -1, alarm: -1}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if s.wakeUp, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if s.alarm, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return s, errors.Join(s.add(s.wakeUp), s.add(s.alarm), s.openRelay())
}

func (s *eventSet) openRelay() error {
	relay, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	// The runtime watches only a file in non-blocking mode.
	err = errors.Join(unix.SetNonblock(relay, true), controlEpoll(relay, unix.EPOLL_CTL_ADD, s.epoll, 0))
	if s.relay = os.NewFile(uintptr(relay), "epoll"); err != nil {
		return err
	}
	s.rawRelay, err = s.relay.SyscallConn()
	return err
}

func controlEpoll(epoll, operation, fileDescriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl",
		unix.EpollCtl(epoll, operation, fileDescriptor, &unix.EpollEvent{Events: events, Fd: int32(fileDescriptor)}))
}

func (s *eventSet) add(fileDescriptor int) error {
	return controlEpoll(s.epoll, unix.EPOLL_CTL_ADD, fileDescriptor, unix.EPOLLIN|unix.EPOLLET|endEvents)
}

func (s *eventSet) remove(fileDescriptor int) {
	_ = controlEpoll(s.epoll, unix.EPOLL_CTL_DEL, fileDescriptor, 0) // It fails only if add has not succeeded.
}

// wake makes one wait return.
func (s *eventSet) wake() {
	_, _ = nonblocking.Write(uintptr(s.wakeUp), counterIncrement) // It fails only if the counter overflows.
}

// wakeAfter makes one wait return after delay. It replaces the previous call's effect.
func (s *eventSet) wakeAfter(delay time.Duration) {
	nonblocking.SetTimerDescriptor(s.alarm, max(delay, 1))
}

func (s *eventSet) close() {
	// A descriptor that was not created is invalid, which is the only failure.
	_, _, _, _ = s.relay.Close(), unix.Close(s.alarm), unix.Close(s.epoll), unix.Close(s.wakeUp)
}

// pollEpoll cannot block, and so skips the scheduler's bookkeeping, as in package nonblocking.
func pollEpoll(epoll uintptr, buffer *eventBuffer) (count int) {
	//nolint:gosec // The kernel writes at most maxCollectedEvents elements.
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&buffer.raw)), maxCollectedEvents, 0, 0, 0)
	if errno != 0 {
		requireInterruption(errno)
		return 0
	}
	return int(result)
}

func requireInterruption(err error) {
	if !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("wait for events: %v", err))
	}
}

// collect does not wait. Its result is a part of buffer.
func (s *eventSet) collect(buffer *eventBuffer) []event {
	return s.convertEvents(buffer, pollEpoll(uintptr(s.epoll), buffer))
}

// waitInKernel is collect after a wait that blocks the thread.
func (s *eventSet) waitInKernel(buffer *eventBuffer) []event {
	count, err := unix.EpollWait(s.epoll, buffer.raw[:], -1)
	if err != nil {
		requireInterruption(err)
		return nil
	}
	return s.convertEvents(buffer, count)
}

// waitInRuntime is collect after a wait that parks the goroutine.
func (s *eventSet) waitInRuntime(buffer *eventBuffer) []event {
	count, isRelaying := pollEpoll(uintptr(s.epoll), buffer), false
	if count == 0 {
		// These calls fail only after close.
		_ = s.rawRelay.Read(func(relay uintptr) (isDone bool) {
			if !isRelaying {
				_, isRelaying = controlEpoll(int(relay), unix.EPOLL_CTL_MOD, s.epoll, unix.EPOLLIN), true
			}
			if count = pollEpoll(uintptr(s.epoll), buffer); count > 0 {
				_ = controlEpoll(int(relay), unix.EPOLL_CTL_MOD, s.epoll, 0)
			}
			return count > 0
		})
	}
	return s.convertEvents(buffer, count)
}

func (s *eventSet) convertEvents(buffer *eventBuffer, count int) []event {
	events := buffer.events[:0]
	for _, raw := range buffer.raw[:count] {
		if int(raw.Fd) != s.wakeUp && int(raw.Fd) != s.alarm {
			events = append(events, event{fileDescriptor: int(raw.Fd), hasEnded: raw.Events&endEvents != 0})
		}
	}
	return events
}

// countUnreadBytes returns the size of a socket's receive queue.
func countUnreadBytes(fileDescriptor int) int {
	count, _ := unix.IoctlGetUint32(fileDescriptor, unix.SIOCINQ) // The next read reports a failure.
	return int(count)
}
