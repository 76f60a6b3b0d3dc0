package follow

import "time"

// Promise is the method of the same name of freshness.Leader. It returns false once the term has ended.
func (p *Publisher) Promise(sequence uint64) (isPromised bool) {
	p.updateLeader(func(time.Duration) { isPromised = p.leader.Promise(sequence) })
	return isPromised
}
