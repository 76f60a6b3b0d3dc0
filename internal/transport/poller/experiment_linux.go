package poller

import (
	"sync/atomic"
	"time"
)

// Switches selects a variant of the experiments.
type Switches struct {
	// Order is 0 for input first, 1 for tasks first, and 2 for the older one first.
	Order int
	// Kick is 1 to move a new runner out of the scheduler's runnext slot, and 2 to give it the requester's processor.
	Kick            int
	ExtraProcessors int
	// Many starts a runner although another has not arrived.
	Many bool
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

func doNothing() {}
