package linkproxy

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minimizeTimerSlack stops the kernel from extending the current thread's timeouts by 50 µs.
func minimizeTimerSlack() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) }

// waitForEvents returns when a descriptor of pollSet has an event, or at deadline.
func waitForEvents(pollSet []unix.PollFd, deadline time.Duration) error {
	var timeout *unix.Timespec
	if deadline != noDeadline {
		remaining := unix.NsecToTimespec(int64(max(deadline-readClock(), 0)))
		timeout = &remaining
	}
	_, err := unix.Ppoll(pollSet, timeout, nil)
	return err
}

// enableArrivalTimes requests the kernel's receive timestamps. Without them a delay starts at the read.
func enableArrivalTimes(socket int) {
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// maxArrivalAge bounds the age of a receive timestamp that is used. The timestamps are wall-clock
// times, so an age outside 0 to maxArrivalAge may result from a clock step.
const maxArrivalAge = 20 * time.Millisecond

// socketReader holds the arguments of recvmsg, so that a read allocates nothing.
type socketReader struct {
	message unix.Msghdr
	vector  unix.Iovec
	control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
}

// readSocket reads into a non-empty buffer. No byte reached the socket after arrivalTime: TCP reports
// the timestamp of the last segment that a read consumes.
func (r *socketReader) readSocket(socket int, buffer []byte) (byteCount int, arrivalTime time.Duration, err error) {
	r.vector.Base = &buffer[0]
	r.vector.SetLen(len(buffer))
	r.control.header = unix.Cmsghdr{}
	r.message = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	count, _, errno := unix.Syscall(unix.SYS_RECVMSG, uintptr(socket), uintptr(unsafe.Pointer(&r.message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	// The wall clock is read first, so that a pause between the two readings makes arrivalTime later.
	age := time.Duration(time.Now().UnixNano() - r.control.timestamp.Nano())
	if r.control.header.Type != unix.SCM_TIMESTAMPNS || age < 0 || age > maxArrivalAge {
		age = 0
	}
	return int(count), readClock() - age, nil
}
