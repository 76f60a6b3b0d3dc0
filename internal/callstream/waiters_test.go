package callstream

import (
	"container/list"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendAdmitsOnlyTheOldestWaitersThatFit(t *testing.T) {
	const size = MaxItemBytes
	outbox := NewOutbox(time.Millisecond)
	require.Nil(t, outbox.reserveOrEnqueue(maxUnsentBytes+size, 0))
	var queued []*list.Element
	for _, maxWait := range []time.Duration{0, 0, 0, time.Nanosecond, time.Hour} {
		queued = append(queued, outbox.reserveOrEnqueue(size, maxWait))
	}
	time.Sleep(time.Nanosecond)
	finishSend := func() { outbox.recycleMessage(&encodedMessage{data: make([]byte, size)}) }
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()

	finishSend()
	require.Equal(t, len(queued)-1, outbox.waiters.Len())
	require.NoError(t, outbox.waitForTurn(t.Context(), nil, queued[0]))
	require.ErrorIs(t, outbox.waitForTurn(cancelled, nil, queued[1]), errAbandoned)

	finishSend()
	require.ErrorIs(t, outbox.waitForTurn(t.Context(), nil, queued[3]), ErrBacklog)
	require.Equal(t, 1, outbox.waiters.Len())

	// A cancelled waiter that was already admitted either uses its reservation or passes it on.
	if outbox.waitForTurn(cancelled, nil, queued[2]) == nil {
		finishSend()
	}
	require.NoError(t, outbox.waitForTurn(t.Context(), nil, queued[4]))
	require.Equal(t, maxUnsentBytes+size, outbox.unsentBytes)
}
