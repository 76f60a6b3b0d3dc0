package overload

import "time"

// A queue that a pause has left must shrink by 1/drainDivisor of the elapsed time, which it does at up to 90% of the capacity.
const drainDivisor = 10

// pauseAllowance tells the queue that follows a pause of the process from an overload. The zero value has seen no pause.
type pauseAllowance struct {
	// endTime and duration are those of the last pause.
	endTime, duration time.Duration
	// addedAge is what the pauses added to standingAge at endTime.
	addedAge time.Duration
}

// recordPause does not add up pauses, because a CPU quota pauses an overloaded process in every period.
func (p *pauseAllowance) recordPause(now, duration time.Duration) {
	*p = pauseAllowance{now, duration, min(max(p.getStandingAge(now)-standingAge, duration), maxAge-standingAge)}
}

// getStandingAge returns the age from which a queue counts as an overload.
func (p *pauseAllowance) getStandingAge(now time.Duration) time.Duration {
	return standingAge + max(p.addedAge-(now-p.endTime)/drainDivisor, 0)
}

// subtractPause returns the part of age in which the process ran.
func (p *pauseAllowance) subtractPause(now, age time.Duration) time.Duration {
	return age - min(max(p.endTime-(now-age), 0), p.duration)
}
