package loadgen

import (
	"context"
	"sync"

	"github.com/tessaly/registry/internal/admission/cpushare"
)

// handshakeLimit bounds the client handshakes that compute at one time, but not those that wait for a server. Thousands of
// runnable goroutines would otherwise delay the checks of every other caller, which real callers on separate hosts cannot do.
type handshakeLimit struct {
	// A new handshake passes entry before it waits for one of slots, so it does not delay those in progress.
	entry sync.Mutex
	slots cpushare.Share
}

// sharedHandshakeLimit applies to the whole process.
var sharedHandshakeLimit handshakeLimit

type handshakeLimitKey struct{}

func withHandshakeLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeLimitKey{}, &sharedHandshakeLimit)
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
		l.slots.Acquire()
	}
}

func (l *handshakeLimit) releaseSlot() {
	if l != nil {
		l.slots.Release()
	}
}
