package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsOfANodeConnectionRetransmitEarly(t *testing.T) {
	t.Parallel()
	nodes := startLinkedNodes(t)
	stream, _ := nodes.openSharedStream(t, "receiver", func([]byte) error { return nil })
	receiver := nodes.pools["receiver"].multiplexer.findInbox(stream.shared.offer.Load().inboxID, "sender").stream
	for _, end := range []*directStream{stream.directStream, receiver} {
		raw, err := end.socket.Conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		var microseconds int
		require.NoError(t, raw.Control(func(fileDescriptor uintptr) {
			microseconds, err = unix.GetsockoptInt(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		}))
		if err != nil {
			require.ErrorIs(t, err, unix.ENOPROTOOPT, "an earlier kernel lacks the option")
		}
		require.LessOrEqual(t, microseconds, 20_000)
	}
}
