package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// queuedStream is a stream whose caller sends a message every sendInterval, whatever the answers.
type queuedStream struct {
	backlog                               checkBacklog
	sendInterval, now, sendTime, markTime time.Duration
	pacingDelay, maxServedDelay           time.Duration
	servedCount, refusedCount             int
	// nextPacedPause is a pause of the gateway during the next wait in the pacer.
	nextPacedPause time.Duration
}

func (s *queuedStream) AdvanceInputMark() bool {
	if s.sendTime < s.markTime {
		return false
	}
	s.markTime = s.now
	return true
}

func (s *queuedStream) serveFor(duration time.Duration, isOverloaded bool) {
	const serviceTime, refusalTime = 10 * time.Millisecond, time.Millisecond
	for endTime := s.now + duration; s.now < endTime; s.sendTime += s.sendInterval {
		if s.now = max(s.now, s.sendTime); s.backlog.admitMessage(s, s.now, 100, isOverloaded) {
			s.now, s.nextPacedPause = s.now+s.pacingDelay+s.nextPacedPause, 0
			s.backlog.countPacingDelay(s.now, s.pacingDelay)
			s.now, s.servedCount, s.maxServedDelay = s.now+serviceTime, s.servedCount+1, max(s.maxServedDelay, s.now-s.sendTime)
		} else {
			s.now, s.refusedCount = s.now+refusalTime, s.refusedCount+1
		}
	}
}

func TestOverloadedStreamHasItsExcessRefusedAndTheRestServedInTime(t *testing.T) {
	stream := &queuedStream{sendInterval: 5 * time.Millisecond}
	stream.serveFor(time.Minute, true)
	require.Less(t, stream.maxServedDelay, freshness.QueryTimeout)
	require.Greater(t, stream.servedCount, 5000, "the capacity is 6000")

	stream.sendInterval = 20 * time.Millisecond
	stream.serveFor(3*time.Second, true)
	stream.refusedCount = 0
	stream.serveFor(time.Minute, true)
	require.Zero(t, stream.refusedCount)
}

func TestBacklogIsServedAfterAPauseOrWithoutAnOverload(t *testing.T) {
	paused := &queuedStream{sendInterval: 100 * time.Millisecond}
	paused.serveFor(time.Second, true)
	paused.now += 5 * time.Second
	paused.serveFor(5*time.Second, true)
	require.Zero(t, paused.refusedCount)

	pipelined := &queuedStream{sendInterval: time.Millisecond}
	pipelined.serveFor(time.Minute, false)
	require.Zero(t, pipelined.refusedCount)
}

func TestStreamIsServedInTimeAlthoughRefusalsOrTurnsTakeLong(t *testing.T) {
	for name, stream := range map[string]*queuedStream{
		"refusals take 80% of the time": {sendInterval: 1250 * time.Microsecond},
		"a turn takes 600 ms":           {sendInterval: 100 * time.Millisecond, pacingDelay: 600 * time.Millisecond},
	} {
		stream.serveFor(time.Minute, true)
		stream.maxServedDelay, stream.servedCount = 0, 0
		stream.serveFor(time.Minute, true)
		require.Less(t, stream.maxServedDelay, freshness.QueryTimeout, name)
		require.Greater(t, stream.servedCount, 50, name)

		stream.sendInterval, stream.pacingDelay = 20*time.Millisecond, 0
		stream.serveFor(3*time.Second, true)
		stream.refusedCount = 0
		stream.serveFor(time.Minute, true)
		require.Zero(t, stream.refusedCount, name)
	}
}

func TestPauseDuringAWaitInThePacerIsNoBacklog(t *testing.T) {
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 10 * time.Millisecond {
		stream := &queuedStream{sendInterval: 25 * time.Millisecond}
		stream.serveFor(time.Second, true)
		// Several messages then precede the next mark.
		stream.now += 200 * time.Millisecond
		stream.serveFor(offset, true)
		stream.nextPacedPause = time.Second
		stream.serveFor(5*time.Second, true)
		require.Zero(t, stream.refusedCount, "offset=%s", offset)
	}
}

// A turn takes as long as one message of every other stream.
func TestStreamIsNotServedLateAmongThousandsOfOthers(t *testing.T) {
	stream := &queuedStream{sendInterval: 100 * time.Millisecond, pacingDelay: 1500 * time.Millisecond}
	stream.serveFor(time.Minute, true)
	stream.maxServedDelay = 0
	stream.serveFor(time.Minute, true)
	require.Positive(t, stream.refusedCount)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, stream.maxServedDelay, freshness.QueryTimeout) })
}
