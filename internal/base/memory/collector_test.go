package memory

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readMetric(name string) int {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func TestHeadroomFollowsTheLiveHeap(t *testing.T) {
	const headroomBytes = 32 << 20
	t.Setenv("GOGC", "")
	stop := TuneHeap(headroomBytes)
	for _, liveBytes := range []int{0, headroomBytes / 4, 2 * headroomBytes, headroomBytes / 4} {
		live := make([]byte, liveBytes)
		runtime.GC()
		require.Eventually(t, func() bool {
			actual, expected := readMetric("/gc/heap/goal:bytes")-readMetric("/gc/heap/live:bytes"), max(headroomBytes, liveBytes)
			return actual >= expected*2/5 && actual <= expected*3/2
		}, time.Minute, time.Millisecond, "live_bytes=%d", liveBytes)
		runtime.KeepAlive(live)
	}
	stop()
	require.Equal(t, defaultPercent, readMetric("/gc/gogc:percent"))
}
