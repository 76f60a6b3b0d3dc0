package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// A paused or cut-off gateway keeps its connections open, so its requests neither fail nor finish. A
// short attempt timeout cannot tell it from a gateway that waits for an election or works on a large
// batch, but a health check can: the gateway answers that without asking any other node.
const (
	// silenceCheckDelay is how long an attempt runs before each health check.
	silenceCheckDelay = 50 * time.Millisecond
	// A gateway is silent once it has answered neither that nor any request for latencyFactor times its usual
	// latency, within these bounds.
	minSilenceTimeout = 150 * time.Millisecond
	maxSilenceTimeout = 300 * time.Millisecond
	// A reply within recentReplyAge replaces a health check for up to maxPreferenceAge, so the attempts that queue at
	// a busy gateway send few.
	recentReplyAge   = 10 * time.Millisecond
	maxPreferenceAge = time.Second
)

// computeWatchDelay returns how long an attempt runs before its first health check. If abandonedCount gateways have seemed
// silent, the client is probably far from all of them, and each needs several round trips for its handshakes.
func computeWatchDelay(abandonedCount int) time.Duration {
	const growthBits, maxGrowthCount = 3, 3
	return silenceCheckDelay << (growthBits * min(max(abandonedCount-1, 0), maxGrowthCount))
}

// preference is the result of a health check of tessalyv1.PreferenceHealthService.
type preference int

const (
	preferenceNone    preference = iota // The gateway has no objection, or gave an error.
	preferenceOther                     // It is slow or cut off, and asks its callers to use another.
	preferenceTimeout                   // It did not answer in time.
)

// waitForFailure returns true once the gateway is silent, or has asked its callers to use another while one is healthy.
// It returns false once ctx has ended. Concurrent calls share their health checks.
func (g *gateway) waitForFailure(ctx context.Context) bool {
	for {
		if g.readAge(&g.lastReplyTime) >= recentReplyAge || g.readAge(&g.lastPreferenceTime) >= maxPreferenceAge {
			select {
			case result := <-g.healthChecks.DoChan("", func() (any, error) { return g.fetchPreference(), nil }):
				if result.Val == preferenceTimeout && g.readAge(&g.lastReplyTime) >= g.computeSilenceTimeout() {
					g.markUnhealthy(degraded)
					return true
				}
				if result.Val == preferenceOther {
					g.markUnhealthy(discouraged)
					if slices.ContainsFunc(g.client.routing.Load().gateways, func(other *gateway) bool { return other.loadHealth() == healthy }) {
						return true
					}
				}
			case <-ctx.Done():
				return false
			}
		}
		if !wakeup.Sleep(ctx, silenceCheckDelay) {
			return false
		}
	}
}

func (g *gateway) readAge(elapsedTime *atomic.Int64) time.Duration {
	return g.client.readElapsed() - time.Duration(elapsedTime.Load())
}

func (g *gateway) computeSilenceTimeout() time.Duration {
	return min(max(latencyFactor*cmp.Or(g.requestLatency.load(), maxSilenceTimeout), minSilenceTimeout), maxSilenceTimeout)
}

func (g *gateway) fetchPreference() preference {
	g.lastPreferenceTime.Store(int64(g.client.readElapsed()))
	ctx, cancel := context.WithTimeout(g.lifetime, g.computeSilenceTimeout())
	defer cancel()
	response, err := grpc_health_v1.NewHealthClient(g.healthConnection).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: tessalyv1.PreferenceHealthService})
	switch {
	case status.Code(err) == codes.DeadlineExceeded:
		return preferenceTimeout
	case response.GetStatus() == grpc_health_v1.HealthCheckResponse_NOT_SERVING:
		return preferenceOther
	default:
		return preferenceNone
	}
}
