package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestQueueOrdersByPriorityAndThenByArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue turnQueue
		var expected [priorityCount][]turn
		for now := time.Duration(0); now < 30*maxTaskDelay; now += maxTaskDelay / 10 {
			if class := priority(rapid.IntRange(0, int(priorityCount)).Draw(t, "priority")); class < priorityCount {
				queue.add(class, turn{readyTime: now})
				expected[class] = append(expected[class], turn{readyTime: now})
				continue
			}
			var expectedAge time.Duration
			for _, turns := range expected {
				if len(turns) > 0 {
					expectedAge = max(expectedAge, now-turns[0].readyTime)
				}
			}
			require.Equal(t, expectedAge, queue.getAge(now))
			order := []priority{priorityUrgent, priorityInput, priorityTasks}
			if tasks := expected[priorityTasks]; len(tasks) > 0 && now-tasks[0].readyTime >= maxTaskDelay {
				order = []priority{priorityUrgent, priorityTasks}
			}
			for _, class := range order {
				if turns := expected[class]; len(turns) > 0 {
					require.Equal(t, turns[0], queue.take(now))
					expected[class] = turns[1:]
					break
				}
			}
		}
	})
}

// A socket that is never emptied receives as much as each turn reads, so every byte waits for the same time.
func TestAgeOfAStandingBacklogIsAtMostTwiceTheTrueOne(t *testing.T) {
	const trueAge, bytesPerTurn = 10, 100
	var age inputAge
	for now := time.Duration(1); now < 20*trueAge; now++ {
		age.beginTurn(now)
		if now > trueAge {
			require.GreaterOrEqual(t, now-age.readyTime, time.Duration(trueAge))
			require.LessOrEqual(t, now-age.readyTime, time.Duration(2*trueAge))
		}
		age.countRead(bytesPerTurn, false)
		age.interruptTurn(now, func() int { return trueAge * bytesPerTurn })
	}
	age.countRead(1, true)
	age.beginTurn(time.Hour)
	require.Equal(t, time.Hour, age.readyTime)
}
