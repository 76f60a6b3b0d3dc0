package overload

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	timePerCheck        = 2 * time.Microsecond
	timePerRefusedCheck = timePerCheck / 50
)

// offeredMessage is a message of a model with one processor and one queue.
type offeredMessage struct {
	principal   string
	arrivalTime time.Duration
	checkCount  int

	age        time.Duration
	isAdmitted bool
}

// offerMessages appends the messages of a principal that uses share times the capacity from startTime to endTime.
func offerMessages(messages []offeredMessage, principal string, checkCount int, share float64, startTime, endTime time.Duration) []offeredMessage {
	for now := startTime; now < endTime; now += time.Duration(float64(checkCount) * float64(timePerCheck) / share) {
		messages = append(messages, offeredMessage{principal: principal, arrivalTime: now, checkCount: checkCount})
	}
	return messages
}

// serveMessages fills in the results. The processor does nothing from pauseTime for pauseDuration.
func serveMessages(messages []offeredMessage, pauseTime, pauseDuration time.Duration) {
	slices.SortFunc(messages, func(a, b offeredMessage) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	var shedder Shedder
	var now time.Duration
	for index := range messages {
		message := &messages[index]
		if now = max(now, message.arrivalTime); now >= pauseTime && now < pauseTime+pauseDuration {
			now = pauseTime + pauseDuration
			shedder.ObservePause(time.Hour+now, pauseDuration)
		}
		message.age = now - message.arrivalTime
		message.isAdmitted = shedder.Admit(time.Hour+now, Message{message.age, message.checkCount, message.checkCount},
			func() string { return message.principal })
		if now += time.Duration(message.checkCount) * timePerRefusedCheck; message.isAdmitted {
			now += time.Duration(message.checkCount) * (timePerCheck - timePerRefusedCheck)
		}
	}
}

// Each message may as well come from another of thousands of streams.
func TestThreeTimesTheCapacityIsRefusedInTimeAndKeepsTheGoodput(t *testing.T) {
	const settledTime, endTime = time.Second, 5 * time.Second
	for _, checkCount := range []int{16, 500, 4096} {
		messages := offerMessages(nil, "flood", checkCount, 3, 0, endTime)
		messages = offerMessages(messages, "flood", checkCount, 0.5, endTime+time.Second, 2*endTime)
		serveMessages(messages, 0, 0)
		var servedTime time.Duration
		for _, message := range messages {
			require.Less(t, message.age, 2*standingAge)
			if message.arrivalTime > endTime {
				require.True(t, message.isAdmitted)
			} else if message.arrivalTime >= settledTime {
				if message.isAdmitted {
					servedTime += time.Duration(checkCount) * timePerCheck
				}
				require.Less(t, message.age, 3*targetAge, "check_count=%d", checkCount)
			}
		}
		require.Greater(t, servedTime, (endTime-settledTime)*9/10, "check_count=%d", checkCount)
	}
}

func TestFloodCausesNoRefusalOfSingleChecksOrOfAnotherPrincipalsShare(t *testing.T) {
	messages := offerMessages(nil, "flood", 1000, 3, 0, 5*time.Second)
	messages = offerMessages(messages, "flood", 1, 0.01, 0, 5*time.Second)
	messages = offerMessages(messages, "other", 100, 0.1, time.Second, 5*time.Second)
	serveMessages(messages, 0, 0)
	for _, message := range messages {
		require.True(t, message.isAdmitted || message.checkCount == 1000, "%+v", message)
	}
}

func TestRefusalsAreBoundedUntilChecksApproachTheirTimeout(t *testing.T) {
	var shedder Shedder
	now := time.Hour
	countServed := func(age time.Duration, messageCount int) (servedCount int) {
		for range messageCount {
			if now += time.Millisecond; shedder.Admit(now, Message{age, 1000, 1000}, func() string { return "" }) {
				servedCount++
			}
		}
		return servedCount
	}
	countServed(standingAge, 5000)
	require.InDelta(t, 6000/(1+refusalsPerCheck), countServed(standingAge, 6000), 10)
	countServed(maxAge, 1000)
	require.Zero(t, countServed(maxAge, 1000))
}

func TestOverloadBeginsAlthoughMessagesAreReadInBursts(t *testing.T) {
	var shedder Shedder
	admit := func(now time.Duration) bool {
		return shedder.Admit(time.Hour+now, Message{standingAge, 1000, 1000}, func() string { return "" })
	}
	require.True(t, admit(0))
	require.True(t, admit(recoveryTime))
	require.False(t, admit(recoveryTime+3*interval))
}

func TestShortPauseCausesNoRefusal(t *testing.T) {
	messages := offerMessages(nil, "", 100, 0.7, 0, 3*time.Second)
	serveMessages(messages, time.Second, standingAge)
	for _, message := range messages {
		require.True(t, message.isAdmitted)
	}
}
