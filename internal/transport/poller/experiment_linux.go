package poller

import (
	"sync/atomic"
	"time"
)

// Switches selects a variant of the experiments.
type Switches struct {
	// Order 1 puts tasks first, and Kick 1 leaves a new runner in the runnext slot.
	Order, Kick, Turns, ExtraProcessors int
	Age                                 time.Duration
	Busy                                bool
}

// X is the present variant.
var X Switches

// StartTime sums the waits of new runners, and StartCount counts them.
var StartTime, StartCount atomic.Int64

// TurnTimes has the sum and the number of the turns with input, and of those without, by runner. Long ones are cut.
var TurnTimes [64][8]atomic.Int64

func (r *runner) countTurn(startTime time.Duration, next turn, state slot) {
	if index := 0; !state.isUrgent {
		if !next.hasInput {
			index = 2
		}
		TurnTimes[r.index][index].Add(int64(min(ReadClock()-startTime, 60*time.Microsecond)))
		TurnTimes[r.index][index+1].Add(1)
	}
}
