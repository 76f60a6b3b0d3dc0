package store

import (
	"time"

	"github.com/tessaly/registry/internal/store/pacing"
)

var (
	// A restore ends an incident, so it may slow live traffic more than the vault's catch-up may. Its entries share
	// each fsync with the writes, which therefore slow down long before checks do.
	restoreSlowdown = pacing.Slowdown{Writes: 4, Scheduler: 1.5}
	catchUpSlowdown = pacing.Slowdown{Writes: 1.1, Scheduler: 1.1}
)

const (
	// minCatchUpRate is in bytes per second. Under load, minCatchUpSpeed is the higher minimum.
	minCatchUpRate = 4 << 20
	// maxSampledWriteBytes excludes the writes whose latency depends on their own size.
	maxSampledWriteBytes = 64 << 10
)

// backgroundPacing holds the pacers of the bulk work that the vault causes on a store.
type backgroundPacing struct {
	controller       *pacing.Controller
	restore, catchUp *pacing.Pacer
	restoreParts     partSizer
}

func newBackgroundPacing(options *Options) backgroundPacing {
	controller := pacing.NewController(options.Clock.Monotonic)
	return backgroundPacing{
		controller: controller,
		restore:    controller.AddPacer(options.MinRestoreRate, restoreSlowdown),
		catchUp:    controller.AddPacer(minCatchUpRate, catchUpSlowdown),
	}
}

// recordTask reports the time from a task's admission to its result.
func (p *backgroundPacing) recordTask(task *Task, latency time.Duration) {
	if task.Priority != PriorityBackground && task.ByteCount <= maxSampledWriteBytes {
		p.controller.RecordWrite(latency)
	}
}
