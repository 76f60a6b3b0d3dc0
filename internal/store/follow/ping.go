package follow

import (
	"context"
	"runtime"
	"time"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/base/clock"
)

// Run pings the gateways until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	timer := time.NewTimer(pingInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		h.dispatcher.dispatchAfter(func() { timer.Reset(h.pingIfDue(0)) })
	}
}

// GetFanOutInterval returns the shortest time between two rounds that the store can sustain, or zero. With leases, writes wait
// for the gateways, which must then sustain it too. Otherwise a gateway's own interval delays only the frames to that gateway.
func (h *Hub) GetFanOutInterval() time.Duration { return time.Duration(h.fanOutInterval.Load()) }

// DispatchRound runs propose, which must not block, and then sends what it has given the hub's publishers in one response per
// gateway. With a fan-out interval, those responses also carry the ones that have waited, and a ping that is due before the next round.
func (h *Hub) DispatchRound(propose func()) {
	h.dispatcher.dispatchAfter(func() {
		propose()
		if interval := h.GetFanOutInterval(); interval > 0 {
			h.pingIfDue(interval)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			for stream := range h.streams {
				if stream.getOwnInterval() <= interval {
					stream.isUrgent.Store(true)
					stream.scheduleResponse()
				}
			}
		}
	})
}

// pingIfDue queues a ping if one is due within lookahead, and returns the time until the next.
func (h *Hub) pingIfDue(lookahead time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.options.Clock.Monotonic()
	if now+lookahead < h.nextPingTime {
		return h.nextPingTime - now
	}
	number, interval := h.probations.startRound(now, h.GetFanOutInterval()), fanout.ComputeInterval(len(h.streams), runtime.GOMAXPROCS(0))
	for stream := range h.streams {
		if h.options.Lease.LeaseDuration > 0 {
			interval = max(interval, stream.getOwnInterval())
		}
	}
	h.fanOutInterval.Store(int64(interval))
	for stream := range h.streams {
		stream.queuePing(number)
	}
	// The extra time lets a round that is slightly late still carry the next ping.
	h.nextPingTime = now + clock.AlignDelay(pingInterval+interval/4)
	return h.nextPingTime - now
}
