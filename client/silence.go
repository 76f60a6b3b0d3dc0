package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// A paused or disconnected gateway keeps its connections open, so its requests neither fail nor finish. A
// short attempt timeout cannot tell it from a gateway that waits for an election or works on a large
// batch, but a liveness probe can: the gateway answers that without asking any other node.
const (
	// silenceCheckDelay is how long an attempt runs before each probe.
	silenceCheckDelay = 100 * time.Millisecond
	// silenceTimeout without an answer to the probe, or to any request, makes a gateway silent.
	silenceTimeout = 300 * time.Millisecond
	// A reply within recentReplyAge replaces a probe, so the attempts that queue at a busy gateway send none.
	recentReplyAge = 10 * time.Millisecond
)

// waitForSilence returns true once the gateway is silent, and false once ctx has ended. Concurrent calls
// share their probes.
func (g *gateway) waitForSilence(ctx context.Context) bool {
	for {
		if g.readReplyAge() >= recentReplyAge {
			select {
			case result := <-g.livenessProbes.DoChan("", func() (any, error) { return nil, g.probeLiveness() }):
				if result.Err != nil && g.readReplyAge() >= silenceTimeout {
					return true
				}
			case <-ctx.Done():
				return false
			}
		}
		if !sleep(ctx, silenceCheckDelay) {
			return false
		}
	}
}

func (g *gateway) readReplyAge() time.Duration {
	return g.client.readElapsed() - time.Duration(g.lastReplyTime.Load())
}

// probeLiveness returns an error if the gateway did not answer in time.
func (g *gateway) probeLiveness() error {
	ctx, cancel := context.WithTimeout(g.lifetime, silenceTimeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(g.probeConnection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if status.Code(err) == codes.DeadlineExceeded {
		return err
	}
	return nil
}
