package gateway

import (
	"context"
	"sync/atomic"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// ConnectionChecker serves the checks of one connection. It reads the peer once, and verifies its certificate
// again only after an expiry or a reload of the CAs or the deny list. It is safe for concurrent use.
type ConnectionChecker struct {
	peer              caller
	lastAuthorization atomic.Pointer[certificateAuthorization]
}

// NewConnectionChecker returns the checker for the gRPC peer in ctx.
func (g *Gateway) NewConnectionChecker(ctx context.Context) *ConnectionChecker {
	checker := new(ConnectionChecker)
	checker.peer = caller{gateway: g, lastAuthorization: &checker.lastAuthorization}
	checker.peer.readPeer(ctx)
	return checker
}

// Check is CheckService.Check with the caller's authorization and boot ID values as parameters. The result is storage
// unless the check had to wait. No argument is retained.
func (c *ConnectionChecker) Check(ctx context.Context, authorization, bootID []string, tokenString string, sendTime int64,
	requirement registry.Requirement, storage *tessalyv1.CheckResponse,
) (*tessalyv1.CheckResponse, error) {
	identified, err := c.identifyCaller(authorization, bootID)
	if err != nil {
		return nil, err
	}
	arrival, err := identified.gateway.admitSingleCheck(ctx)
	if err != nil {
		return nil, err
	}
	return identified.startCheck(tokenString, arrival, sendTime, requirement).wait(ctx, storage)
}

// StartCheck is Check that passes the result to responder instead of waiting for it, and is not paced. The strings must stay
// unchanged until then.
func (c *ConnectionChecker) StartCheck(_ context.Context, authorization, bootID []string, tokenString string, sendTime int64,
	requirement registry.Requirement, _ *tessalyv1.CheckResponse, responder CheckResponder,
) {
	identified, err := c.identifyCaller(authorization, bootID)
	if err != nil {
		responder.Respond(nil, err)
		return
	}
	identified.gateway.metrics.checkRate.countMessage(1)
	identified.startCheck(tokenString, identified.gateway.readClocks(), sendTime, requirement).respondLater(responder)
}

func (c *ConnectionChecker) identifyCaller(authorization, bootID []string) (caller, error) {
	identified := c.peer
	identified.readBootID(bootID)
	err := identified.readAuthorization(authorization)
	identified.parseAdminToken()
	return identified, err
}
