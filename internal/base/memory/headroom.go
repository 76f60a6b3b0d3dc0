package memory

import (
	"runtime/metrics"
	"time"
)

const (
	// maxMarkShare is the share of the time that mark phases should take at most. The requests that they delay, and those behind
	// them, then stay outside the 99th percentile.
	maxMarkShare = 0.005
	// markProcessorShare of the processors run the runtime's mark workers.
	markProcessorShare = 0.25
	// The headroom grows to at most maxHeadroomFactor times its minimum, and to 1/headroomLimitDivisor of the memory limit.
	maxHeadroomFactor    = 4
	headroomLimitDivisor = 16
)

// collectorTotals is what the process has done up to one instant.
type collectorTotals struct {
	time                       time.Time
	cycleCount, allocatedBytes uint64
	cpuTime                    time.Duration
}

func readCollectorTotals() collectorTotals {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(samples)
	return collectorTotals{
		time: time.Now(), cycleCount: samples[0].Value.Uint64(), allocatedBytes: samples[1].Value.Uint64(),
		cpuTime: time.Duration(samples[2].Value.Float64() * float64(time.Second)),
	}
}

// headroom is the allocation between two collections.
type headroom struct {
	byteCount, minBytes, maxBytes int
	// previous was read soon after the last collection.
	previous collectorTotals
}

func computeMaxHeadroom(minBytes int, limitBytes int64) int {
	return max(minBytes, int(min(maxHeadroomFactor*int64(minBytes), limitBytes/headroomLimitDivisor)))
}

// observe sets the headroom with which the cycles since the last call would have had maxMarkShare.
func (h *headroom) observe(current collectorTotals, processorCount int) {
	cycleCount, elapsed := current.cycleCount-h.previous.cycleCount, current.time.Sub(h.previous.time)
	if cycleCount == 0 || elapsed <= 0 {
		return
	}
	markShare := float64(current.cpuTime-h.previous.cpuTime) / (markProcessorShare * float64(processorCount)) / float64(elapsed)
	cycleBytes := float64(current.allocatedBytes-h.previous.allocatedBytes) / float64(cycleCount)
	h.byteCount, h.previous = int(min(max(cycleBytes*markShare/maxMarkShare, float64(h.minBytes)), float64(h.maxBytes))), current
}
