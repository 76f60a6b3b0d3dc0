package callstream

import (
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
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

// blankItem encodes to that many arbitrary bytes.
type blankItem int

func (b blankItem) SizeVT() int                                { return int(b) }
func (b blankItem) MarshalToSizedBufferVT([]byte) (int, error) { return int(b), nil }

// Timeouts and sends end at whole milliseconds, so cancellations race with admissions. A lost wake-up is a deadlock
// of the callers that have no timeout.
func TestCancelledWaitersLeakNoSpaceAndAreNeverSent(t *testing.T) {
	const callerCount, callsPerCaller, size = 200, 20, MaxItemBytes
	synctest.Test(t, func(t *testing.T) {
		outbox := NewOutbox(time.Millisecond)
		var addedCount, failedCount, sentBytes atomic.Int64
		go func() {
			_ = outbox.Run(t.Context(), func(message any) error {
				time.Sleep(time.Millisecond)
				sentBytes.Add(int64(len(message.(*encodedMessage).data)))
				return nil
			})
		}()
		var callers sync.WaitGroup
		for callerIndex := range callerCount {
			callers.Go(func() {
				for range callsPerCaller {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rand.IntN(20))*time.Millisecond)
					if callerIndex%4 == 0 {
						ctx = t.Context()
					}
					if outbox.addInTurn(ctx, nil, blankItem(size), 0) == nil {
						addedCount.Add(1)
					} else {
						failedCount.Add(1)
					}
					cancel()
				}
			})
		}
		callers.Wait()
		require.True(t, outbox.WaitUntilSent(t.Context()))
		require.Positive(t, failedCount.Load())
		require.Equal(t, addedCount.Load()*int64(protowire.SizeTag(itemFieldNumber)+protowire.SizeBytes(size)), sentBytes.Load())
		require.Zero(t, outbox.unsentBytes)
		require.Zero(t, outbox.waiters.Len())
	})
}
