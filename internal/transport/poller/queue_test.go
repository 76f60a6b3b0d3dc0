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

// Each connection has one turn at a time in the queue, whatever its size.
func TestConnectionWithSingleChecksGetsItsShareOfAnOverloadedGateway(t *testing.T) {
	const streamCount, batchWork, singleWork = 200, 240 * time.Microsecond, 42 * time.Microsecond
	const singleDescriptor, otherDescriptor = streamCount, streamCount + 1
	poller := &Poller{slots: make([]slot, streamCount+2), runnerCount: 1}
	queueNextTurn := func(fileDescriptor int, now time.Duration) {
		connection := &Connection{fileDescriptor: fileDescriptor, byteCount: maxBytesPerTurn, mayHaveInput: true}
		switch poller.slots[fileDescriptor] = (slot{connection: connection}); fileDescriptor {
		case singleDescriptor:
			poller.queueInput(event{fileDescriptor: fileDescriptor}, now)
		case otherDescriptor:
			poller.endBulkTurn(connection, "other", now)
		default:
			poller.endBulkTurn(connection, "flood", now)
		}
	}
	for fileDescriptor := range poller.slots {
		queueNextTurn(fileDescriptor, 0)
	}
	var streamTotal, singleTotal, otherTotal time.Duration
	for now := time.Duration(0); now < 10*time.Second; now = streamTotal + singleTotal + otherTotal {
		fileDescriptor := poller.queue.take(now).fileDescriptor
		switch queueNextTurn(fileDescriptor, now); fileDescriptor {
		case singleDescriptor:
			singleTotal += singleWork
		case otherDescriptor:
			otherTotal += batchWork
		default:
			streamTotal += batchWork
		}
	}
	require.Greater(t, streamTotal, time.Second)
	require.Greater(t, singleTotal, streamTotal*9/10)
	require.InEpsilon(t, streamTotal, otherTotal, 0.1)
}
