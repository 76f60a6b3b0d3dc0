package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushIsForcedOnlyAfterAnIntervalWithoutOne(t *testing.T) {
	schedule := flushSchedule{interval: 30 * time.Second}
	for second := range int64(100) {
		require.False(t, schedule.isDue(time.Duration(second)*time.Second, second/10), "second=%d", second)
	}
	// The last flush began after the poll at 89 s.
	require.False(t, schedule.isDue(118*time.Second, 9))
	require.True(t, schedule.isDue(119*time.Second, 9))
}
