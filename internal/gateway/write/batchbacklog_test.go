package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// A shard commits 10 parts of batches per second, in order, and is offered 20.
func TestOverloadOfBatchesIsRefusedBeforeTheirTimeout(t *testing.T) {
	const commitInterval, clientTimeout = 100 * time.Millisecond, 10 * time.Second
	// This is about one shard's part, among 12, of a batch of 10,000 issuances.
	part := backlogShare{byteCount: 16 << 10}
	writer, target := new(Writer), newShard(0)
	var arrivalTimes []time.Duration
	var maxLatency time.Duration
	refusedCount := 0
	for now := time.Duration(0); now < 3*clientTimeout; now += commitInterval {
		if len(arrivalTimes) > 0 {
			latency := now - arrivalTimes[0]
			writer.admission.leaveBacklog(target, part, true, latency)
			arrivalTimes, maxLatency = arrivalTimes[1:], max(maxLatency, latency)
		}
		target.backlog.tick(now)
		for range 2 {
			if writer.admission.enterBacklog(target, part) == nil {
				arrivalTimes = append(arrivalTimes, now)
			} else {
				refusedCount++
			}
		}
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, maxLatency, clientTimeout, "refused_count=%d", refusedCount) })
}
