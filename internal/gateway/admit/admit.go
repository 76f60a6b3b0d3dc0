// Package admit bounds the memory and the CPUs that a gateway's writes and reads take.
package admit

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// RequestOverhead is charged to every request besides its size, for its goroutine and gRPC stream.
	RequestOverhead = 16 << 10
	// Each class of request has its own budget, so that a flood of writes or reads refuses no revocation.
	revocationBudgetBytes = 128 << 20
	WriteBudgetBytes      = 256 << 20
	ReadBudgetBytes       = 256 << 20
	// A request weighs one in the CPU limiter, and one more for each bytesPerWeight of its size.
	bytesPerWeight = 64 << 10
)

// ErrMustWait is the result of a step that has done nothing, because it would have had to wait.
var ErrMustWait = errors.New("the step must wait")

// Class is the requests that share a budget.
type Class struct {
	Name     string
	Memory   *budget.Budget
	priority overload.Priority
}

func newClass(name string, limitBytes int64, priority overload.Priority) Class {
	return Class{Name: name, Memory: budget.New(name, limitBytes), priority: priority}
}

// Controller has the budgets of one gateway. It is safe for concurrent use.
type Controller struct {
	RefusedRequests            *prometheus.CounterVec
	Revocations, Writes, Reads Class
	CPU                        *overload.Limiter
}

// NewController returns a controller whose RefusedRequests the caller must set.
func NewController() *Controller {
	return &Controller{
		Revocations: newClass("revocations", revocationBudgetBytes, overload.PriorityUrgent),
		Writes:      newClass("writes", WriteBudgetBytes, overload.PriorityNormal),
		Reads:       newClass("reads", ReadBudgetBytes, overload.PriorityNormal),
		CPU:         overload.NewLimiter(runtime.GOMAXPROCS(0)),
	}
}

// Reservation is what one request holds of its class's memory and of the CPUs. Add and ReleaseCPU are safe for concurrent use.
type Reservation struct {
	controller *Controller
	class      Class
	owner      budget.Owner
	byteCount  atomic.Int64
	cpuWeight  atomic.Int64
}

// NewReservation returns a reservation that holds nothing yet.
func (c *Controller) NewReservation(ctx context.Context, class Class, principal *nodepb.Principal) *Reservation {
	return &Reservation{controller: c, class: class, owner: budget.Owner{Principal: principal.GetName(), Connection: connlimit.FromContext(ctx)}}
}

// Admit reserves size bytes and a share of the CPUs until the result is released. It waits only for the CPUs.
func (c *Controller) Admit(ctx context.Context, class Class, principal *nodepb.Principal, size int) (*Reservation, error) {
	return c.reserve(ctx, class, principal, size, func(weight int) error {
		err := c.CPU.Acquire(ctx, class.priority, weight)
		if err != nil {
			c.RefusedRequests.WithLabelValues(class.Name).Inc()
			err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the gateway has too many %s in progress: %v", class.Name, err)
		}
		return err
	})
}

// TryAdmit is Admit that fails with ErrMustWait instead of waiting.
func (c *Controller) TryAdmit(ctx context.Context, class Class, principal *nodepb.Principal, size int) (*Reservation, error) {
	return c.reserve(ctx, class, principal, size, func(weight int) error {
		if !c.CPU.TryAcquire(class.priority, weight) {
			return ErrMustWait
		}
		return nil
	})
}

func (c *Controller) reserve(ctx context.Context, class Class, principal *nodepb.Principal, size int, acquireCPU func(weight int) error) (*Reservation, error) {
	reserved, weight := c.NewReservation(ctx, class, principal), 1+size/bytesPerWeight
	if err := reserved.Add(int64(size + RequestOverhead)); err != nil {
		return nil, err
	}
	if err := acquireCPU(weight); err != nil {
		reserved.Release()
		return nil, err
	}
	reserved.cpuWeight.Store(int64(weight))
	return reserved, nil
}

// Add changes the reserved memory by byteCount. Only an increase can be refused.
func (r *Reservation) Add(byteCount int64) error {
	if byteCount <= 0 {
		r.class.Memory.Release(r.owner, -byteCount)
	} else if err := r.class.Memory.Reserve(r.owner, byteCount); err != nil {
		r.controller.RefusedRequests.WithLabelValues(r.class.Name).Inc()
		return err
	}
	r.byteCount.Add(byteCount)
	return nil
}

// ReleaseCPU gives up the share of the CPUs, and keeps the memory.
func (r *Reservation) ReleaseCPU() {
	if weight := r.cpuWeight.Swap(0); weight > 0 {
		r.controller.CPU.Release(int(weight))
	}
}

// MoveMemory returns a new reservation with all memory of r.
func (r *Reservation) MoveMemory() *Reservation {
	moved := &Reservation{controller: r.controller, class: r.class, owner: r.owner}
	moved.byteCount.Store(r.byteCount.Swap(0))
	return moved
}

// GetByteCount returns the reserved memory.
func (r *Reservation) GetByteCount() int64 { return r.byteCount.Load() }

// Release gives up everything.
func (r *Reservation) Release() {
	r.ReleaseCPU()
	r.class.Memory.Release(r.owner, r.byteCount.Swap(0))
}
