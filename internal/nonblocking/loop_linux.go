package nonblocking

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/memory"
)

const (
	// maxBusyDuration is how long a Loop's sources may go unwatched before another runner starts.
	maxBusyDuration = 2 * time.Millisecond
	// The watchdog notices that within watchdogTimeout if nobody calls CheckProgress.
	watchdogTimeout = 4 * time.Millisecond
)

// Loop runs the handlers of several file descriptors on one goroutine for as long as that keeps up. The runtime's poller
// wakes a thread for each descriptor that became ready meanwhile, and those threads then contend for the same locks and
// cache lines. A handler that blocks or a backlog starts further runners. See journal/event-loop.md.
//
// It is safe for concurrent use.
type Loop struct {
	file     *os.File
	raw      syscall.RawConn
	watchdog Timer

	mutex sync.Mutex
	// handlers is keyed by a number that is never reused.
	handlers   map[int32]func()
	lastNumber int32
	// busySince is zero while a runner waits for an event. Otherwise it is when one last did, or was started.
	busySince        time.Time
	watchdogDeadline time.Time
	isClosed         bool
}

// NewLoop returns nil where the kernel offers no epoll.
func NewLoop() *Loop {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(epoll, true) // Package os then adds the file to the runtime's poller, without which it has no deadline.
	l := &Loop{file: os.NewFile(uintptr(epoll), "epoll"), handlers: map[int32]func(){}, busySince: time.Now()}
	if l.file.SetDeadline(time.Time{}) != nil {
		_ = l.file.Close()
		return nil
	}
	l.raw, _ = l.file.SyscallConn() // It fails only for a nil file.
	l.watchdog = NewTimer(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.watchdogDeadline = time.Time{}
		l.checkProgress(time.Now())
	})
	go l.run()
	return l
}

// Close ends the runners once their handlers have returned.
func (l *Loop) Close() {
	if l != nil {
		l.mutex.Lock()
		l.isClosed = true
		l.mutex.Unlock()
		l.watchdog.Close()
		_ = l.file.Close()
	}
}

// add calls handle after each arrival of input, until the descriptor is closed. The calls may overlap. remove releases handle.
func (l *Loop) add(fileDescriptor int, handle func()) (remove func(), err error) {
	l.mutex.Lock()
	l.lastNumber++
	number := l.lastNumber
	l.handlers[number] = handle
	l.mutex.Unlock()
	remove = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.handlers, number)
	}
	controlErr := l.raw.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, fileDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: number})
	})
	if err = errors.Join(controlErr, err); err != nil {
		remove()
	}
	return remove, err
}

// CheckProgress starts another runner if the present ones have been busy for too long.
func (l *Loop) CheckProgress(now time.Time) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.checkProgress(now)
	}
}

// checkProgress requires l.mutex.
func (l *Loop) checkProgress(now time.Time) {
	if l.busySince.IsZero() || l.isClosed {
		return
	}
	if now.Sub(l.busySince) > maxBusyDuration {
		l.busySince = now
		go l.run()
	}
	if l.watchdogDeadline.Sub(now) < maxBusyDuration {
		l.watchdogDeadline = now.Add(watchdogTimeout)
		l.watchdog.Reset(watchdogTimeout)
	}
}

// run is one runner. It takes one event at a time, so a handler that blocks holds back no other.
func (l *Loop) run() {
	memory.GrowStack()
	var event unix.EpollEvent
	var isReady bool
	poll := func(epoll uintptr) bool {
		//nolint:gosec // The kernel writes at most one element.
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		isReady = errno == 0 && count == 1
		return isReady
	}
	pollOnce := func(epoll uintptr) { poll(epoll) }
	for l.raw.Control(pollOnce) == nil {
		mustWait := !isReady
		if mustWait && (!l.startWaiting() || l.raw.Read(poll) != nil) {
			return
		}
		l.takeHandler(event.Fd, mustWait)()
	}
}

// startWaiting returns false if another runner waits.
func (l *Loop) startWaiting() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.busySince.IsZero() {
		return false
	}
	l.busySince, l.watchdogDeadline = time.Time{}, time.Time{}
	l.watchdog.Stop()
	return true
}

func (l *Loop) takeHandler(number int32, hasWaited bool) func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if hasWaited {
		l.busySince = now
	}
	l.checkProgress(now)
	if handle := l.handlers[number]; handle != nil {
		return handle
	}
	return func() {}
}

// NewTimer is the package's NewTimer whose calls are handlers of the loop. l may be nil.
func (l *Loop) NewTimer(expire func()) Timer {
	if l != nil {
		if timer, err := l.newKernelTimer(expire); err == nil {
			return timer
		}
	}
	return NewTimer(expire)
}

func (l *Loop) newKernelTimer(expire func()) (Timer, error) {
	// A blocking descriptor stays out of the runtime's poller. It is never read: setting it clears its expiration.
	fileDescriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &kernelTimer{file: os.NewFile(uintptr(fileDescriptor), "timerfd")}
	t.raw, _ = t.file.SyscallConn() // It fails only for a nil file.
	if _, err := l.add(fileDescriptor, expire); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

// Adopt moves a socket from the runtime's poller to the loop, which calls handle whenever Read may have more to return.
// Read then fails with ErrNoInput instead of waiting, and a write that would wait fails. No Read may be running. After
// an error the socket is unchanged.
func (l *Loop) Adopt(s *Socket, handle func()) error {
	if l == nil {
		return errors.ErrUnsupported
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drained != nil {
		return errors.New("the socket has a backlog")
	}
	duplicate, err := s.descriptor.DuplicateDescriptor()
	if err != nil {
		return err
	}
	adopted := &adoptedDescriptor{number: duplicate, handle: handle}
	s.adopted.Store(adopted)
	if adopted.remove, err = l.add(duplicate, handle); err != nil {
		s.adopted.Store(nil)
		return errors.Join(err, unix.Close(duplicate))
	}
	_ = s.Conn.Close()
	return nil
}
