package gateway

import (
	"context"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxAuthenticationAge is the age from which a caller is authenticated again before its write is sent to a leader.
	maxAuthenticationAge = 100 * time.Millisecond
	// authorizationLifetime is how long after the check of an admin token a leader may evaluate its write.
	authorizationLifetime = 2 * time.Second
)

// authorization is one authentication of a write's caller. A write can wait for a long time, at the gateway and at a
// leader, and the caller can prolong that, so its credential may have been withdrawn since its arrival.
type authorization struct {
	principal *nodepb.Principal
	// startTime precedes the authentication. It is the latest time that the clocks allowed, in Unix nanoseconds.
	startTime int64
}

// computeDeadline returns nodepb.WriteRequest.authorization_deadline.
func (a authorization) computeDeadline() int64 {
	if !strings.HasPrefix(a.principal.GetName(), "token:") {
		return 0
	}
	return a.startTime + int64(authorizationLifetime)
}

func (g *Gateway) needsAuthentication(last authorization) bool {
	return !last.principal.GetOperator() && time.Duration(g.majorityTime.Read().Latest-last.startTime).Abs() > maxAuthenticationAge
}

// renewAuthorization authenticates the caller of ctx again. The call's send time is too old to allow a lease.
func (g *Gateway) renewAuthorization(ctx context.Context) (authorization, error) {
	renewed := authorization{startTime: g.majorityTime.Read().Latest}
	identified, err := g.identifyGRPCCaller(ctx)
	if err == nil {
		renewed.principal, err = identified.authenticate(ctx, 0)
	}
	return renewed, err
}
