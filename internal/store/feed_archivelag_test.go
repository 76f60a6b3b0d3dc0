package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shard commits one entry per second. The vault stops at 10 s, and from 100 s on archives five per second.
func TestArchiveIsOverdueUntilItHasCaughtUp(t *testing.T) {
	var lag archiveLag
	for second := range uint64(200) {
		archived := min(second, 10+5*(max(second, 100)-100))
		delay := lag.update(commitSample{time: time.Duration(second) * time.Second, sequence: second}, archived)
		require.Equal(t, min(time.Duration(max(second-archived, 1)-1)*time.Second, MaxArchiveDelay), delay, "second=%d", second)
		require.Equal(t, second > archived+30, lag.isOverdue.Load(), "second=%d", second)
		require.LessOrEqual(t, len(lag.samples), 31)
	}
}
