package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestInputMarkFollowsWhatTheClientSentBeforeItAnsweredThePing(t *testing.T) {
	const messageCount = 3
	server := startServer(t, nil)
	// Without a window, the handler waits in its first response, and the other messages stay in the receive buffer.
	client := server.dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize})
	waitForServer := func() {
		require.NoError(t, client.WritePing(false, [8]byte{}))
		require.True(t, readFrame[*http2.PingFrame](t, client).IsAck())
	}
	client.openStream(1, duplexPath)
	waitForServer()
	owner := server.listConnections()[0]
	owner.mutex.Lock()
	call := (*Call)(owner.streams[1])
	owner.mutex.Unlock()

	require.True(t, call.AdvanceInputMark())
	payload := readFrame[*http2.PingFrame](t, client).Data
	require.False(t, call.AdvanceInputMark(), "messages may be in the sockets")
	for range messageCount {
		require.NoError(t, client.WriteData(1, false, []byte(emptyMessage)))
	}
	require.NoError(t, client.WritePing(true, payload))
	waitForServer()
	require.False(t, call.AdvanceInputMark(), "messages are in the receive buffer")

	require.NoError(t, client.WriteWindowUpdate(1, initialWindow))
	require.Eventually(t, func() bool { return server.service.sentCount.Load() == messageCount }, testTimeout, pollInterval)
	require.True(t, call.AdvanceInputMark())
}
