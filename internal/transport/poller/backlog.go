package poller

import "time"

// GetQueueAge returns how long the oldest turn has waited for a runner, or zero.
func (p *Poller) GetQueueAge() time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.getAge(ReadClock())
}
