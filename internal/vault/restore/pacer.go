package restore

import (
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// toleratedLag is the ingest lag up to which a transfer runs at full speed.
	toleratedLag = 3 * time.Second
	// lagPerDelay is the ratio of the excess lag to the delay before each batch.
	lagPerDelay   = 20
	maxBatchDelay = time.Second
	// ingestStallTimeout is the time without a new entry after which ingest counts as stopped.
	ingestStallTimeout = 5 * time.Second
)

// pacer slows a transfer down while the vault's ingest, which must archive the restore's own entries too, falls
// behind. It does not wait for an ingest that has stopped, as on a full disk: no delay would help that.
type pacer struct {
	headSequence uint64
	advanceTime  time.Time
}

// computeDelay returns the wait before the next batch, from the shard's archived and live positions.
func (p *pacer) computeDelay(now time.Time, head, applied *logentry.Position) time.Duration {
	if head.GetSequence() != p.headSequence {
		p.headSequence, p.advanceTime = head.GetSequence(), now
	}
	excess := time.Duration(applied.GetCommitTime()-head.GetCommitTime()) - toleratedLag
	if excess <= 0 || now.Sub(p.advanceTime) > ingestStallTimeout {
		return 0
	}
	return min(excess/lagPerDelay, maxBatchDelay)
}
