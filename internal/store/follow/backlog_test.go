package follow

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// While the leader's disk is stalled, an entry can be in neither the tail nor the log.
func TestEntriesThatTheLogLacksYetArePolledAtIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const emptyReadCount = 100
		var readCount atomic.Int64
		hub, startTime := newHub(), time.Now()
		startPublisher(t, hub, Term{Inherited: &logentry.Position{Sequence: 1}, NewLogReader: func(uint64) LogReader {
			return func() ([]*logentry.Entry, []byte, error) {
				if readCount.Add(1) <= emptyReadCount {
					return nil, nil, nil
				}
				return []*logentry.Entry{{Sequence: 1}}, nil, nil
			}
		}})
		require.EqualValues(t, 1, subscribe(t, hub, &nodepb.Subscription{}).receiveUpdate(t).GetThroughSequence())
		require.GreaterOrEqual(t, time.Since(startTime), emptyReadCount*time.Millisecond)
	})
}
