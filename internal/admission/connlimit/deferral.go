package connlimit

import (
	"time"
)

// A handshake costs as much as 20 checks, so a storm of them would build a backlog for every established caller. While those
// wait, a handshake is therefore deferred. journal/fleet-failover.md has the measurements.
const (
	// maxIdleQueueAge is the wait of established connections from which the node has no processor to spare.
	maxIdleQueueAge = 300 * time.Microsecond
	// A handshake is deferred in steps of deferralInterval, so that a lasting overload only slows the handshakes.
	deferralInterval = time.Millisecond
	maxDeferralCount = 5
	// maxDeferredAge counts from the accept. An older handshake is not deferred, so its first check can still meet its timeout.
	maxDeferredAge = 500 * time.Millisecond
)

// PreferEstablished defers handshakes while getQueueAge shows that established connections wait. It must precede the first connection.
func (l *Limiter) PreferEstablished(getQueueAge func() time.Duration) { l.getQueueAge = getQueueAge }

// waitForSpareProcessor is called with a handshake's slot, so it also holds back the handshakes behind that one.
func (l *Limiter) waitForSpareProcessor(acceptTime time.Time) {
	for range maxDeferralCount {
		if l.getQueueAge == nil || l.getQueueAge() < maxIdleQueueAge || time.Since(acceptTime) >= maxDeferredAge {
			return
		}
		time.Sleep(deferralInterval)
	}
}
