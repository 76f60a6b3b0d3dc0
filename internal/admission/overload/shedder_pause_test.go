package overload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func countRefusedChecks(messages []offeredMessage) (refusedCount int) {
	for _, message := range messages {
		if !message.isAdmitted {
			refusedCount += message.checkCount
		}
	}
	return refusedCount
}

// The load is 70% of the capacity, so the queue drains without a refusal, and no check approaches its timeout.
func TestPauseOf300MillisecondsCausesNoRefusal(t *testing.T) {
	messages := offerMessages(nil, "", 100, 0.7, 0, 3*time.Second)
	serveMessages(messages, time.Second, 300*time.Millisecond)
	require.Zero(t, countRefusedChecks(messages))
}

func TestBacklogIsServedAfterAPause(t *testing.T) {
	for pauseDuration, share := range map[time.Duration]float64{
		400 * time.Millisecond: 0.9, time.Second: 0.7, 2 * time.Second: 0.1, 5 * time.Second: 0.1,
	} {
		messages := offerMessages(nil, "", 100, share, 0, 11*time.Second)
		serveMessages(messages, time.Second, pauseDuration)
		require.Zero(t, countRefusedChecks(messages), "pause_duration=%s", pauseDuration)
	}
}

// A burst of 200 ms is in the queue, or has just left it, when the pause begins.
func TestPauseDuringAWaitIsNoBacklog(t *testing.T) {
	for offset := time.Duration(0); offset < 400*time.Millisecond; offset += 10 * time.Millisecond {
		messages := offerMessages(nil, "", 1000, 0.4, 0, 7*time.Second)
		messages = offerMessages(messages, "", 1000, 200, time.Second, time.Second+time.Millisecond)
		serveMessages(messages, time.Second+offset, time.Second)
		require.Zero(t, countRefusedChecks(messages), "offset=%s", offset)
	}
}

func TestOverloadIsRefusedInTimeAfterAPause(t *testing.T) {
	const pauseDuration = 5 * time.Second
	messages := offerMessages(nil, "", 1000, 3, pauseDuration-time.Millisecond, 3*pauseDuration)
	serveMessages(messages, 0, pauseDuration)
	for _, message := range messages {
		require.Less(t, message.age, maxAge+2*interval)
	}
}

// A CPU quota pauses an overloaded process in every period.
func TestRepeatedPausesDoNotHideAnOverload(t *testing.T) {
	var pause pauseAllowance
	const period = 200 * time.Millisecond
	for now := period; now < time.Minute; now += period {
		pause.recordPause(now, period/2)
		require.LessOrEqual(t, pause.getStandingAge(now), standingAge+period/2)
		require.Equal(t, time.Second-period/2, pause.subtractPause(now, time.Second))
	}
}

// One caller keeps its flow control window full, while the gateway has idle processors.
func TestPipelinedChecksAreServedWithoutAnOverload(t *testing.T) {
	shedder := Shedder{IsSaturated: func() bool { return false }}
	for now := time.Hour; now < time.Hour+time.Minute; now += 10 * time.Millisecond {
		require.True(t, shedder.Admit(now, Message{maxAge - 1, 100, 100}, func() string { return "" }))
	}
}

func TestPacerServesTheBacklogOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, _ := startPacer(t.Context())
		pacer.ObservePause(time.Second)
		for range 2 * standingAge / sampleInterval {
			require.Empty(t, startRequests(pacer, "", 1), "the request must wait")
			pacer.ObserveDelay(0)
		}
	})
}
