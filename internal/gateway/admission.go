package gateway

import (
	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
)

const (
	// requestOverhead is charged to every request besides its size, for its goroutine and gRPC stream.
	requestOverhead = 16 << 10
	// Each class of request has its own budget, so that a flood of writes or reads refuses no revocation.
	revocationBudgetBytes = 128 << 20
	writeBudgetBytes      = 256 << 20
	readBudgetBytes       = 256 << 20
)

// budget bounds the memory of the requests in progress.
type budget struct {
	name  string
	bytes *semaphore.Weighted
}

type admission struct {
	revocations, writes, reads budget
}

func newAdmission() admission {
	return admission{
		revocations: budget{"revocations", semaphore.NewWeighted(revocationBudgetBytes)},
		writes:      budget{"writes", semaphore.NewWeighted(writeBudgetBytes)},
		reads:       budget{"reads", semaphore.NewWeighted(readBudgetBytes)},
	}
}

// admit reserves size bytes until release is called, or refuses at once.
func (b budget) admit(size int) (release func(), err error) {
	weight := int64(size + requestOverhead)
	if !b.bytes.TryAcquire(weight) {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the gateway has too many %s in progress", b.name)
	}
	return func() { b.bytes.Release(weight) }, nil
}
