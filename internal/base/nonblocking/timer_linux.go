package nonblocking

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd in the runtime's poller.
type kernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newKernelTimer(expire func()) (Timer, error) {
	fileDescriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &kernelTimer{file: os.NewFile(uintptr(fileDescriptor), "timerfd")}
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

// setTime can fail only after Close.
func (t *kernelTimer) setTime(delay time.Duration) {
	_ = t.raw.Control(func(fileDescriptor uintptr) {
		_ = unix.TimerfdSettime(int(fileDescriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
	})
}

func (t *kernelTimer) Close() { _ = t.file.Close() }
