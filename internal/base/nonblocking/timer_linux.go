package nonblocking

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd in the runtime's poller.
type kernelTimer struct {
	file *os.File
	raw  syscall.RawConn
	// mutex keeps Close from releasing fileDescriptor during a system call. That is negative afterwards.
	mutex          sync.RWMutex
	fileDescriptor int
}

func newKernelTimer(expire func()) (Timer, error) {
	fileDescriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &kernelTimer{file: os.NewFile(uintptr(fileDescriptor), "timerfd"), fileDescriptor: fileDescriptor}
	if t.raw, err = t.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	go t.run(expire)
	return t, nil
}

// run ends when the file is closed.
func (t *kernelTimer) run(expire func()) {
	var expirationCount [8]byte
	readExpiration := func(fileDescriptor uintptr) bool {
		_, err := Read(fileDescriptor, expirationCount[:])
		return err == nil
	}
	for t.raw.Read(readExpiration) == nil {
		expire()
	}
}

func (t *kernelTimer) Reset(delay time.Duration) { t.setTime(max(delay, 1)) }

func (t *kernelTimer) Stop() { t.setTime(0) }

func (t *kernelTimer) setTime(delay time.Duration) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.fileDescriptor >= 0 {
		SetTimerDescriptor(t.fileDescriptor, delay)
	}
}

func (t *kernelTimer) Close() {
	t.mutex.Lock()
	t.fileDescriptor = -1
	t.mutex.Unlock()
	_ = t.file.Close()
}

// SetTimerDescriptor makes a timerfd expire once after delay, or never if that is zero.
func SetTimerDescriptor(fileDescriptor int, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	//nolint:gosec // The kernel only reads setting. The call cannot block, and fails only for invalid arguments.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fileDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
