package store

import "time"

// flushSchedule forces a flush only after an interval in which none began by itself. A forced flush is not paced, because
// maintenance waits for it, and it adds a sublevel of small files.
type flushSchedule struct {
	interval time.Duration
	// flushTime is not after the start of the last flush. flushCount and pollTime are those of the last call of isDue.
	flushTime, pollTime time.Duration
	flushCount          int64
}

// isDue takes a monotonic time, and the result of statedb.DB.CountFlushes after it was read.
func (s *flushSchedule) isDue(now time.Duration, flushCount int64) bool {
	if flushCount != s.flushCount {
		s.flushTime = s.pollTime
	}
	s.pollTime, s.flushCount = now, flushCount
	return now-s.flushTime >= s.interval
}
