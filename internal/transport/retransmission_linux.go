package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeouts are tried in order, since the kernel accepts none below two of its ticks.
var minRetransmissionTimeouts = []time.Duration{10 * time.Millisecond, 20 * time.Millisecond}

// shortenRetransmissionTimeout lowers the 200 ms for which TCP stalls after a loss that no later segment reveals. Every write
// would wait for that at a lease holder. It has no effect before Linux 6.15. See journal/packet-loss.md.
func shortenRetransmissionTimeout(connection net.Conn) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	// Control fails only for a closed socket, which the handshake reports.
	_ = raw.Control(func(fileDescriptor uintptr) {
		for _, timeout := range minRetransmissionTimeouts {
			if unix.SetsockoptInt(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds())) == nil {
				return
			}
		}
	})
}
