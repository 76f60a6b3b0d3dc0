package memory

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const limitPollInterval = time.Second

// FollowLimit makes the garbage collector keep the process within ReadLimit, unless GOMEMLIMIT is set, and passes each
// known limit to onLimit. It polls until ctx ends, because a control group can be resized and the index grows.
func FollowLimit(ctx context.Context, onLimit func(limitBytes int64)) {
	var currentBytes int64
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, limitPollInterval) {
		limitBytes := ReadLimit()
		if limitBytes == 0 {
			continue
		}
		onLimit(limitBytes)
		// A change stops the world, so small ones are skipped.
		runtimeBytes := computeRuntimeLimit(limitBytes, readExternalBytes())
		if os.Getenv("GOMEMLIMIT") == "" && max(runtimeBytes-currentBytes, currentBytes-runtimeBytes) > limitBytes/64 {
			debug.SetMemoryLimit(runtimeBytes)
			currentBytes = runtimeBytes
		}
	}
}

// computeRuntimeLimit leaves a margin for what the heap grows by during a collection. The lower bound keeps the collector from
// running continuously because of external memory that is mapped but not resident, such as the stacks of threads.
func computeRuntimeLimit(limitBytes, externalBytes int64) int64 {
	return max((limitBytes-externalBytes)*3/4, limitBytes/2)
}

// readExternalBytes returns the writable memory that the Go runtime does not manage, such as the index.
func readExternalBytes() int64 {
	var ignored, dataPageCount int64
	content, _ := os.ReadFile("/proc/self/statm") // Without the file, no memory counts as external.
	_, _ = fmt.Sscan(string(content), &ignored, &ignored, &ignored, &ignored, &ignored, &dataPageCount)
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(samples)
	return max(dataPageCount*int64(os.Getpagesize())-int64(samples[0].Value.Uint64()), 0)
}
