// Package memory adapts a process's heap to low latency. journal/garbage-collection.md has the measurements.
package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
)

const (
	// defaultPercent is the runtime's default GOGC.
	defaultPercent = 100
	// minLiveBytes is the live heap below which the runtime's own minimum, which scales with GOGC, applies.
	minLiveBytes = 4 << 20
	// adjustmentInterval is shorter than the time in which a process allocates a useful headroom.
	adjustmentInterval = 100 * time.Millisecond
)

// TuneHeap lets the heap grow by about headroomBytes between collections, or by its live size if that
// is larger, until stop is called. With the runtime's default, a process with a small live heap collects many times a
// second, and each collection delays the requests in progress. GOMEMLIMIT still applies, and an explicit GOGC
// turns this off.
func TuneHeap(headroomBytes int) (stop func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	pages := reserveHeapPages(computeReservedBytes(headroomBytes, min(ReadLimit(), debug.SetMemoryLimit(-1))))
	pages.followSize(readHeapBytes())
	runtime.GC()
	ctx, cancel := context.WithCancel(context.Background())
	var adjuster sync.WaitGroup
	adjuster.Go(func() { keepHeadroom(ctx, headroomBytes, pages) })
	return func() {
		cancel()
		adjuster.Wait()
	}
}

// PrefaultHeap makes the next byteCount bytes that the process allocates resident, and starts a new collection cycle.
// The first write to a page can stall a virtual machine's thread for a millisecond.
func PrefaultHeap(byteCount int) {
	const chunkBytes = 4 << 20
	runtime.GC()
	var chunks [][]byte
	for range byteCount / chunkBytes {
		chunk := make([]byte, chunkBytes)
		AdviseHugePages(chunk)
		for offset := 0; offset < chunkBytes; offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		chunks = append(chunks, chunk)
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}

func keepHeadroom(ctx context.Context, headroomBytes int, pages *heapPages) {
	defer debug.SetGCPercent(defaultPercent)
	ticker := clock.NewTicker(adjustmentInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	for current := defaultPercent; ; {
		metrics.Read(samples)
		var liveBytes int
		for _, sample := range samples {
			liveBytes += int(sample.Value.Uint64())
		}
		// A change stops the world, so small ones are skipped.
		if percent := computePercent(headroomBytes, liveBytes); percent*5 < current*4 || percent*4 > current*5 {
			debug.SetGCPercent(percent)
			current = percent
		}
		pages.followSize(readHeapBytes())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			ticker.Advance()
		}
	}
}

func computePercent(headroomBytes, liveBytes int) int {
	return max(defaultPercent, 100*headroomBytes/max(liveBytes, minLiveBytes))
}
