package gateway

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/gateway/overload"
)

const (
	// requestOverhead is charged to every request besides its size, for its goroutine and gRPC stream.
	requestOverhead = 16 << 10
	// Each class of request has its own budget, so that a flood of writes or reads refuses no revocation.
	revocationBudgetBytes = 128 << 20
	writeBudgetBytes      = 256 << 20
	readBudgetBytes       = 256 << 20
	// A request weighs one in the CPU limiter, and one more for each bytesPerWeight of its size.
	bytesPerWeight = 64 << 10
)

// budget bounds the memory of the requests in progress.
type budget struct {
	name     string
	bytes    *semaphore.Weighted
	priority overload.Priority
}

type admission struct {
	revocations, writes, reads budget
	cpu                        *overload.Limiter
	// forwardedBytes is the part of writes that waits for a shard.
	forwardedBytes atomic.Int64
}

func newAdmission() admission {
	return admission{
		revocations: budget{"revocations", semaphore.NewWeighted(revocationBudgetBytes), overload.PriorityUrgent},
		writes:      budget{"writes", semaphore.NewWeighted(writeBudgetBytes), overload.PriorityNormal},
		reads:       budget{"reads", semaphore.NewWeighted(readBudgetBytes), overload.PriorityNormal},
		cpu:         overload.NewLimiter(runtime.GOMAXPROCS(0)),
	}
}

// admit reserves size bytes and a share of the CPUs until release is called. It waits only for the CPUs.
func (g *Gateway) admit(ctx context.Context, class budget, size int) (release func(), err error) {
	byteCount, weight := int64(size+requestOverhead), 1+size/bytesPerWeight
	if err := g.reserveBytes(class, byteCount); err != nil {
		return nil, err
	}
	if err := g.admission.cpu.Acquire(ctx, class.priority, weight); err != nil {
		class.bytes.Release(byteCount)
		return nil, g.refuseRequest(class, err.Error())
	}
	return func() {
		g.admission.cpu.Release(weight)
		class.bytes.Release(byteCount)
	}, nil
}

func (g *Gateway) reserveBytes(class budget, byteCount int64) error {
	if !class.bytes.TryAcquire(byteCount) {
		return g.refuseRequest(class, "the memory budget is used up")
	}
	return nil
}

func (g *Gateway) refuseRequest(class budget, cause string) error {
	g.metrics.refusedRequests.WithLabelValues(class.name).Inc()
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the gateway has too many %s in progress: %s", class.name, cause)
}
