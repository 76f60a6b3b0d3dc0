package gateway

import (
	"context"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/cpushare"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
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
	// minLargeRequestBytes of documents take about 2 ms to compress.
	minLargeRequestBytes = 256 << 10
)

// requestClass is the requests that share a budget.
type requestClass struct {
	name     string
	memory   *budget.Budget
	priority overload.Priority
}

func newRequestClass(name string, limitBytes int64, priority overload.Priority) requestClass {
	return requestClass{name: name, memory: budget.New(name, limitBytes), priority: priority}
}

// admission bounds the memory and the CPUs that writes and reads take, and paces checks. It is safe for concurrent use.
type admission struct {
	refusedRequests            *prometheus.CounterVec
	revocations, writes, reads requestClass
	cpu                        *overload.Limiter
	checks                     *overload.Pacer
	largeRequests              cpushare.Share
	// forwardedBytes is the part of writes that waits for a shard.
	forwardedBytes atomic.Int64
}

func newAdmission() admission {
	return admission{
		revocations: newRequestClass("revocations", revocationBudgetBytes, overload.PriorityUrgent),
		writes:      newRequestClass("writes", writeBudgetBytes, overload.PriorityNormal),
		reads:       newRequestClass("reads", readBudgetBytes, overload.PriorityNormal),
		cpu:         overload.NewLimiter(runtime.GOMAXPROCS(0)),
		checks:      overload.NewPacer(),
	}
}

// reservation is what one request holds of its class's memory and of the CPUs. add and releaseCPU are safe for concurrent use.
type reservation struct {
	admission *admission
	class     requestClass
	owner     budget.Owner
	byteCount atomic.Int64
	cpuWeight atomic.Int64
}

func (a *admission) newReservation(ctx context.Context, class requestClass, principal *nodepb.Principal) *reservation {
	return &reservation{admission: a, class: class, owner: budget.Owner{Principal: principal.GetName(), Connection: connlimit.FromContext(ctx)}}
}

// admit reserves size bytes and a share of the CPUs until the result is released. It waits only for the CPUs.
func (a *admission) admit(ctx context.Context, class requestClass, principal *nodepb.Principal, size int) (*reservation, error) {
	return a.reserve(ctx, class, principal, size, func(weight int) error {
		err := a.cpu.Acquire(ctx, class.priority, weight)
		if err != nil {
			a.refusedRequests.WithLabelValues(class.name).Inc()
			err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the gateway has too many %s in progress: %v", class.name, err)
		}
		return err
	})
}

// tryAdmit is admit that fails with errMustWait instead of waiting.
func (a *admission) tryAdmit(ctx context.Context, class requestClass, principal *nodepb.Principal, size int) (*reservation, error) {
	return a.reserve(ctx, class, principal, size, func(weight int) error {
		if !a.cpu.TryAcquire(class.priority, weight) {
			return errMustWait
		}
		return nil
	})
}

func (a *admission) reserve(ctx context.Context, class requestClass, principal *nodepb.Principal, size int, acquireCPU func(weight int) error) (*reservation, error) {
	reserved, weight := a.newReservation(ctx, class, principal), 1+size/bytesPerWeight
	if err := reserved.add(int64(size + requestOverhead)); err != nil {
		return nil, err
	}
	if err := acquireCPU(weight); err != nil {
		reserved.release()
		return nil, err
	}
	reserved.cpuWeight.Store(int64(weight))
	return reserved, nil
}

// add changes the reserved memory by byteCount. Only an increase can be refused.
func (r *reservation) add(byteCount int64) error {
	if byteCount <= 0 {
		r.class.memory.Release(r.owner, -byteCount)
	} else if err := r.class.memory.Reserve(r.owner, byteCount); err != nil {
		r.admission.refusedRequests.WithLabelValues(r.class.name).Inc()
		return err
	}
	r.byteCount.Add(byteCount)
	return nil
}

func (r *reservation) releaseCPU() {
	if weight := r.cpuWeight.Swap(0); weight > 0 {
		r.admission.cpu.Release(int(weight))
	}
}

func (r *reservation) release() {
	r.releaseCPU()
	r.class.memory.Release(r.owner, r.byteCount.Swap(0))
}
