package memory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomKeepsMarkPhasesRareWithinItsBounds(t *testing.T) {
	const processorCount = 8
	h := &headroom{byteCount: 100 << 20, minBytes: 100 << 20, maxBytes: 400 << 20}
	var totals collectorTotals
	for index, step := range []struct {
		elapsed, markTime                     time.Duration
		cycleCount, allocatedMiB, expectedMiB uint64
	}{
		{time.Second, 0, 0, 50, 100},
		{time.Second, 20 * time.Millisecond, 1, 50, 200},
		{4 * time.Second, 20 * time.Millisecond, 1, 200, 200},
		{time.Second, 15 * time.Millisecond, 2, 200, 300},
		{time.Second, time.Second, 1, 300, 400},
		{0, 0, 0, 0, 400},
		{2 * time.Minute, 20 * time.Millisecond, 1, 10, 100},
	} {
		totals.time, totals.cpuTime = totals.time.Add(step.elapsed), totals.cpuTime+step.markTime*processorCount/4
		totals.cycleCount, totals.allocatedBytes = totals.cycleCount+step.cycleCount, totals.allocatedBytes+step.allocatedMiB<<20
		h.observe(totals, processorCount)
		require.InDelta(t, step.expectedMiB<<20, h.byteCount, 1, "index=%d", index)
	}
}

func TestHeadroomGrowsOnlyIntoSpareMemory(t *testing.T) {
	for limitBytes, expectedBytes := range map[int64]int{0: 256 << 20, 2 << 30: 256 << 20, 8 << 30: 512 << 20, 64 << 30: 1 << 30} {
		require.Equal(t, expectedBytes, computeMaxHeadroom(256<<20, limitBytes), "limit_bytes=%d", limitBytes)
	}
}
