package callstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestUrgentItemsSkipTheIntervalAndAccumulateNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const urgentCount = 100
		outbox, sent := NewOutbox(time.Second), make(chan struct{})
		go func() {
			_ = outbox.Run(t.Context(), func(any) error {
				sent <- struct{}{}
				return nil
			})
		}()
		startTime := time.Now()
		for range urgentCount {
			outbox.Add(new(nodepb.WriteCall))
			synctest.Wait()
			select {
			case <-sent:
			default:
			}
			outbox.Add(MarkUrgent(true, new(nodepb.WriteCall)))
			<-sent
		}
		require.Zero(t, time.Since(startTime))
		outbox.Add(new(nodepb.WriteCall))
		<-sent
		require.Equal(t, 2*time.Second, time.Since(startTime))
	})
}
