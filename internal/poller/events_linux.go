package poller

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// eventSet is an edge-triggered epoll instance.
type eventSet struct{ epoll, interruption int }

type eventBuffer struct {
	raw     [batchSize]unix.EpollEvent
	decoded [batchSize]event
}

func newEventSet() (*eventSet, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	interruption, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epoll))
	}
	created := &eventSet{epoll: epoll, interruption: interruption}
	if err := created.register(interruption, unix.EPOLLIN); err != nil {
		created.close()
		return nil, err
	}
	return created, nil
}

func (s *eventSet) register(fileDescriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl",
		unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fileDescriptor, &unix.EpollEvent{Events: events, Fd: int32(fileDescriptor)}))
}

func (s *eventSet) add(fileDescriptor int) error {
	return s.register(fileDescriptor, unix.EPOLLIN|unix.EPOLLET|endEvents)
}

func (s *eventSet) remove(fileDescriptor int) {
	_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, fileDescriptor, nil) // It fails only if add has not succeeded.
}

// interrupt makes every later collect return at once.
func (s *eventSet) interrupt() {
	_, _ = unix.Write(s.interruption, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // It fails only if the counter overflows.
}

func (s *eventSet) close() {
	_ = unix.Close(s.epoll)
	_ = unix.Close(s.interruption)
}

// collect may return no event even if mayWait is true.
func (s *eventSet) collect(buffer *eventBuffer, mayWait bool) (events []event, isInterrupted bool) {
	var count int
	var err error
	if mayWait {
		count, err = unix.EpollWait(s.epoll, buffer.raw[:], -1)
	} else {
		// A call that cannot block skips the scheduler's bookkeeping, as in package nonblocking.
		//nolint:gosec // The kernel writes at most batchSize elements.
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(unsafe.Pointer(&buffer.raw)), batchSize, 0, 0, 0)
		if count = int(result); errno != 0 {
			err = errno
		}
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("wait for epoll=%d: %v", s.epoll, err))
	}
	events = buffer.decoded[:0]
	for _, raw := range buffer.raw[:max(count, 0)] {
		if int(raw.Fd) == s.interruption {
			isInterrupted = true
		} else {
			events = append(events, event{fileDescriptor: int(raw.Fd), hasEnded: raw.Events&endEvents != 0})
		}
	}
	return events, isInterrupted
}
