package callstream

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestStartedCallEndsOnceWithItsReplyOrTheStreamsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, peer := startClient(t)
		results := map[string][]codes.Code{}
		start := func(name string) (cancel func()) {
			return client.TryStart(buildCall(name), func(_ *nodepb.WriteReply, err error) { results[name] = append(results[name], status.Code(err)) })
		}
		// The first call opens the stream.
		if cancel := start("first"); cancel != nil {
			cancel()
			<-peer.calls
		}
		synctest.Wait()
		var replies []*nodepb.WriteReply
		for _, name := range []string{"answered", "cancelled", "failed"} {
			cancel := start(name)
			require.NotNil(t, cancel)
			if call := (<-peer.calls)[0]; name != "failed" {
				replies = append(replies, &nodepb.WriteReply{CallId: call.GetCallId()})
			}
			if name == "cancelled" {
				cancel()
			}
		}
		peer.replies <- append(replies, replies...)
		peer.failures <- errors.New("injected")
		synctest.Wait()
		require.Equal(t, map[string][]codes.Code{"answered": {codes.OK}, "failed": {codes.Unavailable}}, results)
	})
}

func TestTaskSendsOnlyWhatIsUnlikelyToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		outbox, isWritable, sendDuration, sent := NewOutbox(time.Millisecond), true, time.Duration(0), make(chan struct{}, 1)
		var task func()
		outbox.SendFromTasks(func(scheduled func()) { task = scheduled }, func(int) bool { return isWritable })
		go func() {
			_ = outbox.Run(ctx, func(any) error {
				time.Sleep(sendDuration)
				sent <- struct{}{}
				return nil
			})
		}()
		synctest.Wait()
		// addItem reports whether the task sent the item, by the time that the task took.
		addItem := func(duration time.Duration) (isSentByTask bool) {
			time.Sleep(10 * time.Millisecond)
			sendDuration = duration
			outbox.Add(&nodepb.WriteReply{CallId: 1})
			startTime := time.Now()
			task()
			isSentByTask = time.Since(startTime) == duration
			<-sent
			synctest.Wait()
			return isSentByTask
		}
		require.True(t, addItem(time.Microsecond))
		isWritable = false
		require.False(t, addItem(time.Microsecond))
		isWritable = true
		require.True(t, addItem(maxTaskDuration))
		require.False(t, addItem(time.Microsecond), "the last send has stalled its task")
		time.Sleep(taskSuspension)
		require.True(t, addItem(time.Microsecond))
	})
}
