package transport

import (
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
		fileDescriptor, err := end.getPolledConnection().Attach().DuplicateDescriptor()
		require.NoError(t, err)
		microseconds, err := unix.GetsockoptInt(fileDescriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		require.NoError(t, unix.Close(fileDescriptor))
		if err != nil {
			require.ErrorIs(t, err, unix.ENOPROTOOPT, "an earlier kernel lacks the option")
		}
		require.LessOrEqual(t, microseconds, 20_000)
	}
}
