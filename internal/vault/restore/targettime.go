package restore

import "time"

// FindOldestTargetTime returns the oldest target time of the approved jobs that are not closed, or the zero time.
func (m *Manager) FindOldestTargetTime() (oldest time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, job := range m.jobs {
		if target := job.approval.GetSpecification().GetTargetTime().AsTime(); !job.approval.GetClosed() && (oldest.IsZero() || target.Before(oldest)) {
			oldest = target
		}
	}
	return oldest
}
