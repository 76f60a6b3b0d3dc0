package gateway

import (
	"context"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/write"
	"github.com/tessaly/registry/internal/nodepb"
)

// writeCaller implements write.Caller for one request.
type writeCaller struct {
	*caller
	sendTime int64
}

func (c *caller) bindSendTime(sendTime int64) write.Caller {
	return writeCaller{caller: c, sendTime: c.filterSendTime(sendTime)}
}

// Authenticate omits the send time, which may be too old to allow a lease.
func (c writeCaller) Authenticate(ctx context.Context) (*nodepb.Principal, error) {
	return c.authenticate(ctx, 0)
}

func (c writeCaller) TryAuthenticate(ctx context.Context) *nodepb.Principal {
	if c.adminToken == "" {
		principal, _ := c.Authenticate(ctx)
		return principal
	}
	attempt := allocateCheck()
	attempt.begin(c.gateway, nil, c.gateway.readClocks(), c.sendTime)
	return c.tryCheck(attempt)
}

// TryAuthenticateSince implements write.FencedCaller. Expiry is decided by the current time.
func (c writeCaller) TryAuthenticateSince(since freshness.Instant) *nodepb.Principal {
	if c.adminToken == "" {
		return nil
	}
	now, rounds := c.gateway.readClocks(), &c.gateway.prober.barrier
	// The writes of the next tick need a later proof, which no check may bring.
	if next := min(since.Monotonic+write.TickInterval, now.Monotonic); rounds.GetCompletedTime() <= next {
		rounds.Request(next)
	}
	attempt := allocateCheck()
	attempt.begin(c.gateway, nil, now, 0)
	attempt.arrival, attempt.sendTime = since, 0
	return c.tryCheck(attempt)
}

func (c writeCaller) tryCheck(attempt *check) *nodepb.Principal {
	if !attempt.tryNow(c.adminToken, attempt.response) || requireValidToken(attempt) != nil {
		return nil
	}
	return buildTokenPrincipal(attempt)
}
