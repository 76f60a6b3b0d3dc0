package restore

import (
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// FindOldestTargetTime returns the oldest target time of the jobs that are approved, or being approved, and not closed. Without
// any it returns the zero time.
func (m *Manager) FindOldestTargetTime() (oldest time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addTarget := func(specification *tessalyv1.RestoreSpecification) {
		if target := specification.GetTargetTime().AsTime(); oldest.IsZero() || target.Before(oldest) {
			oldest = target
		}
	}
	for request := range m.pendingApprovals {
		addTarget(request.GetSpecification())
	}
	for _, job := range m.jobs {
		if !job.approval.GetClosed() {
			addTarget(job.approval.GetSpecification())
		}
	}
	return oldest
}

// retainTargetTime keeps the request's target time from expiring between its validation and the record of the approval.
func (m *Manager) retainTargetTime(request *vaultv1.ApproveRestoreRequest) (release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pendingApprovals[request] = struct{}{}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.pendingApprovals, request)
	}
}
