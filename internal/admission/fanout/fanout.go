// Package fanout bounds the rate of frames between the gateways and the stores of a large cluster. Every store talks to every
// gateway, and a frame costs far more than the messages in it, so a node with many peers per core sends each of them one
// scheduled frame per interval, and lets other messages wait for that frame. It performs no I/O and reads no clock. See journal/fan-out.md.
package fanout

import (
	"sync/atomic"
	"time"
)

const (
	// intervalPerPeer is about ten times the CPU time of the three frames that a node exchanges with one peer per interval.
	intervalPerPeer = 1200 * time.Microsecond
	// MinInterval is the shortest interval other than zero. A busy store's rounds are that far apart anyway.
	MinInterval = 2 * time.Millisecond
	// MaxInterval is the interval between two renewals of a lease.
	MaxInterval = 40 * time.Millisecond

	// A Limiter allows one unscheduled frame per intervalsPerFrame intervals, in bursts of up to burstFrameCount.
	intervalsPerFrame = 4
	burstFrameCount   = 4
)

// ComputeInterval returns the interval that a node with coreCount cores needs for peerCount peers. Zero delays no message.
func ComputeInterval(peerCount, coreCount int) time.Duration {
	return ClampInterval(time.Duration(peerCount) * intervalPerPeer / time.Duration(coreCount))
}

// ClampInterval returns zero for an interval below MinInterval, and at most MaxInterval.
func ClampInterval(interval time.Duration) time.Duration {
	if interval < MinInterval {
		return 0
	}
	return min(interval, MaxInterval)
}

// ComputeMaxDelay returns how long a message may wait for a scheduled frame. A busy store's rounds are later than its interval.
func ComputeMaxDelay(interval time.Duration) time.Duration { return 2 * interval }

// Limiter is a token bucket for the unscheduled frames to one peer, so that rare messages never wait. The zero value is full.
// It is safe for concurrent use.
type Limiter struct {
	// refillTime is when the bucket is full again.
	refillTime atomic.Int64
}

// ComputeDelay returns how long a message may wait for another frame: zero if it has taken a token, and otherwise ComputeMaxDelay.
// now is a monotonic time.
func (l *Limiter) ComputeDelay(now, interval time.Duration) time.Duration {
	for tokenPeriod := intervalsPerFrame * interval; interval > 0; {
		previous := l.refillTime.Load()
		next := max(time.Duration(previous), now) + tokenPeriod
		if next-now > burstFrameCount*tokenPeriod {
			return ComputeMaxDelay(interval)
		}
		if l.refillTime.CompareAndSwap(previous, int64(next)) {
			break
		}
	}
	return 0
}
