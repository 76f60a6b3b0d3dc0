package gateway

import (
	"context"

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
	if !attempt.tryNow(c.adminToken, attempt.response) || requireValidToken(attempt) != nil {
		return nil
	}
	return buildTokenPrincipal(attempt)
}
