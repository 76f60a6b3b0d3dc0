package history

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// baseCompactionRate, in bytes per second, applies up to pacedSublevelCount sublevels in level 0.
	baseCompactionRate = 16 << 20
	pacedSublevelCount = compactedSublevelCount + 2
	// sublevelsPerDoubling makes the rate unlimited in effect long before level 0 stops writes.
	sublevelsPerDoubling = 2
	compactionBurstBytes = 256 << 10
	rateUpdateInterval   = 250 * time.Millisecond

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer is a file system that limits the rate at which the index's compactions write. Unpaced, they
// saturate the disk in bursts, and delay every fsync on it. The rate grows with the depth of level 0, so
// compactions keep up with any ingest that the disk can. See journal/vault-ingest.md.
type compactionPacer struct {
	vfs.FS
	limiter *rate.Limiter
}

// newCompactionPacer returns a pacer that limits nothing until followBacklog runs.
func newCompactionPacer(inner vfs.FS) *compactionPacer {
	return &compactionPacer{FS: inner, limiter: rate.NewLimiter(rate.Inf, compactionBurstBytes)}
}

func computeCompactionRate(sublevelCount int) rate.Limit {
	return rate.Limit(baseCompactionRate * math.Exp2(float64(max(sublevelCount-pacedSublevelCount, 0))/sublevelsPerDoubling))
}

// followBacklog adjusts the rate until ctx ends, and then lifts the limit.
func (p *compactionPacer) followBacklog(ctx context.Context, countSublevels func() int) {
	defer p.limiter.SetLimit(rate.Inf)
	for ticks := time.Tick(rateUpdateInterval); ; {
		p.limiter.SetLimit(computeCompactionRate(countSublevels()))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (p *compactionPacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := p.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return created, err
	}
	return pacedFile{created, p.limiter}, nil
}

func (p *compactionPacer) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	limiter *rate.Limiter
}

func (f pacedFile) Write(data []byte) (int, error) {
	time.Sleep(f.limiter.ReserveN(time.Now(), min(len(data), compactionBurstBytes)).Delay())
	return f.File.Write(data)
}
