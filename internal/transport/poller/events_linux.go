package poller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

var counterIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// eventSet is an edge-triggered epoll instance.
type eventSet struct{ epoll, interruption, wakeUp, alarm int }

type eventBuffer [batchSize]unix.EpollEvent

func newEventSet() (*eventSet, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	created := &eventSet{epoll: epoll, interruption: -1, wakeUp: -1, alarm: -1}
	if created.interruption, err = created.addCounter(unix.EPOLLIN); err == nil {
		created.wakeUp, err = created.addCounter(unix.EPOLLIN | unix.EPOLLET)
	}
	if err == nil {
		err = created.addAlarm()
	}
	if err != nil {
		created.close()
		return nil, err
	}
	return created, nil
}

// addCounter returns an eventfd or -1, also with an error.
func (s *eventSet) addCounter(events uint32) (int, error) {
	counter, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return -1, os.NewSyscallError("eventfd", err)
	}
	return counter, s.register(counter, events)
}

func (s *eventSet) addAlarm() error {
	alarm, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	s.alarm = alarm
	return s.register(alarm, unix.EPOLLIN|unix.EPOLLET)
}

func incrementCounter(counter int) {
	_, _ = nonblocking.Write(uintptr(counter), counterIncrement) // It fails only if the counter overflows.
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
func (s *eventSet) interrupt() { incrementCounter(s.interruption) }

// wake makes one collect return.
func (s *eventSet) wake() { incrementCounter(s.wakeUp) }

// wakeAfter makes one collect return after delay. It replaces the previous call's effect.
func (s *eventSet) wakeAfter(delay time.Duration) {
	// It fails only for invalid arguments. A value of zero would disarm the timer.
	_ = unix.TimerfdSettime(s.alarm, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}, nil)
}

func (s *eventSet) close() {
	_ = unix.Close(s.alarm)
	_ = unix.Close(s.epoll)
	_ = unix.Close(s.interruption)
	_ = unix.Close(s.wakeUp)
}

// collect appends up to batchSize events. It may find none even if mayWait is true.
func (s *eventSet) collect(events []event, buffer *eventBuffer, mayWait bool) (_ []event, isInterrupted bool) {
	var count int
	var err error
	if mayWait {
		count, err = unix.EpollWait(s.epoll, buffer[:], -1)
	} else {
		// A call that cannot block skips the scheduler's bookkeeping, as in package nonblocking.
		//nolint:gosec // The kernel writes at most batchSize elements.
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(unsafe.Pointer(buffer)), batchSize, 0, 0, 0)
		if count = int(result); errno != 0 {
			err = errno
		}
	}
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("wait for epoll=%d: %v", s.epoll, err))
	}
	for _, raw := range buffer[:max(count, 0)] {
		if int(raw.Fd) == s.interruption {
			isInterrupted = true
		} else if int(raw.Fd) != s.wakeUp && int(raw.Fd) != s.alarm {
			events = append(events, event{fileDescriptor: int(raw.Fd), hasInput: true, hasEnded: raw.Events&endEvents != 0})
		}
	}
	return events, isInterrupted
}
