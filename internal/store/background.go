package store

import (
	"iter"
	"math"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/admission/pacing"
)

var (
	// A restore ends an incident, so it may slow live traffic more than the vault's catch-up may. Its entries share
	// each fsync with the writes, which therefore slow down long before checks do.
	restoreSlowdown = pacing.Slowdown{Writes: 4, Scheduler: 1.5}
	catchUpSlowdown = pacing.Slowdown{Writes: 1.1, Scheduler: 1.1}
	// An import yields only to checks and writes. It raises the scheduler's latency by itself, even with nothing to delay.
	importSlowdown = pacing.Slowdown{Writes: 1.5, Scheduler: math.Inf(1)}
)

const (
	// minCatchUpRate is in bytes per second. Under load, minCatchUpSpeed is the higher minimum.
	minCatchUpRate = 4 << 20
	// defaultMinRestoreRate and minImportRate apply from fullRateCoreCount cores on.
	defaultMinRestoreRate = 32 << 20
	fullRateCoreCount     = 4
	// minImportRate is about 8,000 tokens per second, each of which takes three steps.
	minImportRate = 48 << 20
	// A shard's part of a batch is bulk work from minPacedBatchBytes on. maxBatchDelay is far below a client's timeout for an
	// attempt and registry.AuthorizationLifetime, either of which would cause a repeat.
	minPacedBatchBytes = 32 << 10
	minBatchRate       = 24 << 20
	maxBatchDelay      = 400 * time.Millisecond
	// pausedImportRate is about 40 tokens per second. Imports that are too few to cause a copy's lag continue during a pause.
	pausedImportRate = 256 << 10
	// stepCostBytes is the work for a step of a restore or import apart from its bytes: its reads, its rows on every
	// replica, and its change on every gateway.
	stepCostBytes = 2 << 10
	// A paced entry holds what its pacer allows in partInterval, within these bounds. Every write behind it waits for its
	// evaluation, transfer and fsync, and every check for its changes to the index.
	partInterval             = 2 * time.Millisecond
	minPartCost, maxPartCost = 64 << 10, 1 << 20
	// maxSampledWriteBytes excludes the writes whose latency depends on their own size.
	maxSampledWriteBytes = 64 << 10
)

// backgroundPacing holds the pacers of a store's bulk work.
type backgroundPacing struct {
	controller                         *pacing.Controller
	restore, imports, batches, catchUp *pacing.Pacer
	pausedImports                      *rate.Limiter
}

func newBackgroundPacing(options *Options) backgroundPacing {
	controller := pacing.NewController(options.Clock.Monotonic)
	return backgroundPacing{
		controller:    controller,
		pausedImports: rate.NewLimiter(pausedImportRate, pausedImportRate),
		restore:       controller.AddPacer(options.MinRestoreRate, restoreSlowdown),
		imports:       controller.AddPacer(scaleMinRate(minImportRate, runtime.GOMAXPROCS(0)), importSlowdown),
		batches:       controller.AddRequestPacer(scaleMinRate(minBatchRate, runtime.GOMAXPROCS(0)), importSlowdown, maxBatchDelay),
		catchUp:       controller.AddPacer(minCatchUpRate, catchUpSlowdown),
	}
}

// scaleMinRate lowers fullRate by up to half on a small store, which that rate would leave no CPU time to renew leases.
func scaleMinRate(fullRate int64, coreCount int) int64 {
	return max(fullRate*int64(min(coreCount, fullRateCoreCount))/fullRateCoreCount, fullRate/2)
}

// recordTask reports the time from the admission of a submission's first task to the result.
func (p *backgroundPacing) recordTask(task *Task, latency time.Duration) {
	if task.Priority != PriorityBackground && task.Pacer == nil && task.ByteCount <= maxSampledWriteBytes {
		p.controller.RecordWrite(latency)
	}
}

// paceLargeBatch delays the first task of a large batch for all of them, which then follow each other as usual.
func (p *backgroundPacing) paceLargeBatch(tasks []Task, operationCount int) {
	cost := 0
	for index := range tasks {
		cost += tasks[index].PacedBytes
	}
	if operationCount > 1 && tasks[0].Priority == PriorityWrite && cost-operationCount*stepCostBytes >= minPacedBatchBytes {
		tasks[0].Pacer, tasks[0].PacedBytes = p.batches, cost
	}
}

// splitForPacing yields consecutive parts of steps, for one entry each. Empty steps are one empty part.
func splitForPacing[Step interface{ SizeVT() int }](steps []Step, pacer *pacing.Pacer) iter.Seq[[]Step] {
	targetCost := min(max(int(pacer.GetRate()*partInterval.Seconds()), minPartCost), maxPartCost)
	return func(yield func([]Step) bool) {
		first, cost := 0, 0
		for index, step := range steps {
			if cost >= targetCost {
				if !yield(steps[first:index]) {
					return
				}
				first, cost = index, 0
			}
			cost += stepCostBytes + step.SizeVT()
		}
		yield(steps[first:])
	}
}
