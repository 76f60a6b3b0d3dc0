package write

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

// authorization is one authentication of a write's caller. A write can wait for a long time, at the gateway and at a
// leader, and the caller can prolong that, so its credential may have been withdrawn since its arrival.
type authorization struct {
	principal *nodepb.Principal
	// startTime precedes the authentication. It is the latest time that the clocks allowed, in Unix nanoseconds.
	startTime int64
	// monotonicStartTime is the same instant.
	monotonicStartTime time.Time
	// isProvisional is set if that precedes the write's arrival.
	isProvisional bool
}

// computeDeadline returns nodepb.WriteRequest.authorization_deadline. An operator's write has none, so that it depends on no clock.
// The leader checks its certificate against its own deny list instead.
func (a authorization) computeDeadline() int64 {
	if a.principal.GetOperator() {
		return 0
	}
	return a.startTime + int64(registry.AuthorizationLifetime)
}

// isOutdated is also true if the route is newer, because only an earlier leader may have been told of a revocation.
func (a authorization) isOutdated(leader *routing.Route) bool {
	return time.Since(a.monotonicStartTime) > registry.MaxAuthenticationAge || leader.CreateTime.After(a.monotonicStartTime)
}

// renewAuthorization authenticates the caller again.
func (r *Request) renewAuthorization(ctx context.Context) (renewed authorization, err error) {
	renewed = authorization{startTime: r.writer.majorityTime.Read().Latest, monotonicStartTime: time.Now()}
	renewed.principal, err = r.caller.Authenticate(ctx)
	return renewed, err
}
