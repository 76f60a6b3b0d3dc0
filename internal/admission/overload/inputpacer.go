package overload

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	// MinPacedInputBytes exempts small requests, such as checks and revocations.
	MinPacedInputBytes = 4 << 10
	// inputRoundBytesPerCPU take about 10 ms to decrypt and decode. They fill a Limiter's lowest limit with requests of any size. With
	// less, the excess would never reach the Limiter, and would wait in the callers instead of being refused.
	inputRoundBytesPerCPU = 4 << 20
)

// InputPacer bounds the input that connections handle between two passes of the scheduler through its queues. A request must be read before
// a Limiter can park it, and each connection with input would otherwise delay Raft's heartbeats by a time slice. It is safe for concurrent use.
type InputPacer struct {
	remainingBytes atomic.Int64
	// turn has a value while a caller ends a round.
	turn chan struct{}
}

// NewInputPacer returns a pacer with a full round.
func NewInputPacer() *InputPacer {
	p := &InputPacer{turn: make(chan struct{}, 1)}
	p.startRound()
	return p
}

func (p *InputPacer) startRound() {
	p.remainingBytes.Store(int64(runtime.GOMAXPROCS(0)) * inputRoundBytesPerCPU)
}

// TryTake is Take that returns false instead of waiting.
func (p *InputPacer) TryTake(byteCount int) bool {
	return p.remainingBytes.Add(-int64(byteCount)) > -int64(byteCount)
}

// Take returns true once the caller may handle byteCount bytes, and false if timeout, which may be nil, is earlier. The callers that
// must wait do so in order.
func (p *InputPacer) Take(byteCount int, timeout <-chan time.Time) bool {
	if p.TryTake(byteCount) {
		return true
	}
	select {
	case p.turn <- struct{}{}:
	case <-timeout:
		return false
	}
	defer func() { <-p.turn }()
	if !p.TryTake(byteCount) {
		nonblocking.Yield()
		p.startRound()
		p.remainingBytes.Add(-int64(byteCount))
	}
	return true
}
