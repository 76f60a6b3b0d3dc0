package loadgen

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the answers that an eventLoop reads before it sends the checks that are due.
const maxEventCount = 8

// eventSet reports readable sockets. It is level-triggered, and forgets a socket when that is closed.
type eventSet struct{ descriptor int }

// eventBuffer holds the result of one wait.
type eventBuffer struct {
	events  [maxEventCount]unix.EpollEvent
	indexes [maxEventCount]int
}

// newEventSet returns errors.ErrUnsupported before Linux 5.11, whose epoll has a timeout in milliseconds only.
func newEventSet() (*eventSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &eventSet{descriptor: descriptor}
	if _, errno := s.invokeWait(new(eventBuffer), 0); errno != 0 && errno != unix.EINTR {
		return nil, errors.Join(errors.ErrUnsupported, os.NewSyscallError("epoll_pwait2", errno), s.close())
	}
	return s, nil
}

func (s *eventSet) add(descriptor, index int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)}))
}

// wait returns the indexes of readable sockets. A signal may end it early. Any goroutine may call it.
func (s *eventSet) wait(buffer *eventBuffer, timeout time.Duration) []int {
	count, errno := s.invokeWait(buffer, timeout)
	if errno != 0 {
		return nil
	}
	for offset, event := range buffer.events[:count] {
		buffer.indexes[offset] = int(event.Fd)
	}
	return buffer.indexes[:count]
}

func (s *eventSet) invokeWait(buffer *eventBuffer, timeout time.Duration) (int, unix.Errno) {
	// The call takes 64-bit fields on every architecture.
	interval := [2]int64{int64(timeout / time.Second), int64(timeout % time.Second)}
	count, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2,
		uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer.events)), maxEventCount, uintptr(unsafe.Pointer(&interval)), 0, 0)
	return int(count), errno
}

func (s *eventSet) close() error { return unix.Close(s.descriptor) }
