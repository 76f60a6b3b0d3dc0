package loadgen

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// enableArrivalTimes requests the kernel's receive timestamps, and returns false if it refuses.
func enableArrivalTimes(descriptor int) bool {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

// readWithAge reads from a non-blocking socket. age is the time since the last segment arrived, or zero if that is unknown.
func readWithAge(descriptor int, buffer []byte) (byteCount int, age time.Duration, err error) {
	var control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	if control.header.Type == unix.SCM_TIMESTAMPNS {
		age = time.Duration(time.Now().UnixNano() - control.timestamp.Nano())
	}
	return int(count), age, nil
}
