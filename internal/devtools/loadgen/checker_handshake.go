package loadgen

import (
	"context"
	"runtime"
	"sync"
)

// processorsPerHandshake leaves most of the generator's processors to its event loops.
const processorsPerHandshake = 3

// handshakeLimit bounds the client handshakes that compute at one time, but not those that wait for a server. Thousands of
// runnable goroutines would otherwise delay the checks of every other caller, which real callers on separate hosts cannot do.
type handshakeLimit struct {
	// A new handshake passes entry before it waits for one of slots, so it does not delay those in progress.
	entry sync.Mutex
	slots chan struct{}
}

var getHandshakeLimit = sync.OnceValue(func() *handshakeLimit {
	return &handshakeLimit{slots: make(chan struct{}, divideRoundingUp(runtime.GOMAXPROCS(0), processorsPerHandshake))}
})

type handshakeLimitKey struct{}

func withHandshakeLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeLimitKey{}, getHandshakeLimit())
}

// findHandshakeLimit returns nil, which sets no bound, unless ctx derives from withHandshakeLimit.
func findHandshakeLimit(ctx context.Context) *handshakeLimit {
	limit, _ := ctx.Value(handshakeLimitKey{}).(*handshakeLimit)
	return limit
}

// waitForEntry precedes the TCP connect.
func (l *handshakeLimit) waitForEntry() {
	if l != nil {
		l.entry.Lock()
		defer l.entry.Unlock()
		l.acquireSlot()
		l.releaseSlot()
	}
}

func (l *handshakeLimit) acquireSlot() {
	if l != nil {
		l.slots <- struct{}{}
	}
}

func (l *handshakeLimit) releaseSlot() {
	if l != nil {
		<-l.slots
	}
}
