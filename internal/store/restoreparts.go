package store

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
)

const (
	// restoreStepCostBytes is the work for a step apart from its bytes: its reads, its rows on every replica, and
	// its change on every gateway.
	restoreStepCostBytes = 2 << 10
	minRestorePartCost   = 64 << 10
	maxRestorePartCost   = 2 << 20
	// partHeadroom makes the pacer the limit of a restore, and not the size of its parts.
	partHeadroom = 1.5
	// partLatencyWeight is the number of parts over which their latency is averaged.
	partLatencyWeight = 8
)

// partSizer sizes the entries of restores. Every write behind one waits for its evaluation, transfer and fsync, so
// it is only as large as the pacer's rate requires, given that each shard has one in flight.
type partSizer struct {
	callCount atomic.Int64
	// meanLatency is in nanoseconds.
	meanLatency atomic.Int64
}

func (p *partSizer) recordLatency(latency time.Duration) {
	// A concurrent call may overwrite this sample.
	p.meanLatency.Store((int64(latency) + (partLatencyWeight-1)*p.meanLatency.Load()) / partLatencyWeight)
}

// takePart returns the first steps and their cost in bytes.
func (p *partSizer) takePart(steps []*nodepb.RestoreStep, bytesPerSecond float64) (part []*nodepb.RestoreStep, cost int) {
	inFlightCost := partHeadroom * bytesPerSecond * time.Duration(p.meanLatency.Load()).Seconds()
	targetCost := min(max(int(inFlightCost)/int(max(p.callCount.Load(), 1)), minRestorePartCost), maxRestorePartCost)
	for index, step := range steps {
		if cost += restoreStepCostBytes + step.SizeVT(); cost >= targetCost {
			return steps[:index+1], cost
		}
	}
	return steps, cost
}

// applyRestoreParts commits a valid batch as paced entries, and returns the response to the last. A part follows only
// the success of the one before it, because the cursor would skip the steps of a failed one.
func (s *Store) applyRestoreParts(ctx context.Context, request *nodepb.ApplyRestoreStepsRequest) (*nodepb.RestoreJobsResponse, error) {
	pacer, sizer := s.pacing.restore, &s.pacing.restoreParts
	sizer.callCount.Add(1)
	defer sizer.callCount.Add(-1)
	for remaining := request.GetSteps(); ; {
		steps, cost := sizer.takePart(remaining, pacer.GetRate())
		if err := pacer.Wait(ctx, cost, math.MaxInt64); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		task := Task{Priority: PriorityBackground, Principal: registry.GetRestorePrincipal(request.GetJobId()), ByteCount: len(steps) * operationOverheadBytes}
		part, startTime := &nodepb.ApplyRestoreStepsRequest{Shard: request.GetShard(), JobId: request.GetJobId(), Steps: steps}, s.options.Clock.Monotonic()
		task.DiskUse = classifyRestoreDiskUse(part)
		response, err := submitRestoreCall(ctx, s, task, part, registry.ApplyRestoreSteps)
		if err != nil || response.GetError() != nil {
			return response, err
		}
		sizer.recordLatency(s.options.Clock.Monotonic() - startTime)
		if remaining = remaining[len(steps):]; len(remaining) == 0 {
			return response, nil
		}
	}
}
