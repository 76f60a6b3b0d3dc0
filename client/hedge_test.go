package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

func (g *mockGateway) setPreference(status healthpb.HealthCheckResponse_ServingStatus) {
	g.health.SetServingStatus(tessalyv1.PreferenceHealthService, status)
}

func TestFirstCheckOpensOneStandbyStream(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	checkZone(t, cluster.openClient(t))
	waitUntil(t, func() bool { return cluster.gateways[1].streamCount.Load() == 1 })
}

// The slow gateway stays below DefaultHedgeDelay, so only the comparison with the other one shows that it is slow.
func TestChecksLeaveAGatewayThatIsSlowerThanAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		c, local := cluster.openClient(t), cluster.gateways[0]
		// The first sample of the other gateway is slow, as on a busy machine.
		cluster.gateways[1].firstAnswerDelay.Store(int64(client.DefaultHedgeDelay / 2))
		local.answerDelay.Store(int64(client.DefaultHedgeDelay / 2))
		remoteCount := 0
		waitUntil(t, func() bool {
			if remoteCount++; checkZone(t, c) == "a" {
				remoteCount = 0
			}
			return remoteCount == 200
		})
		local.answerDelay.Store(0)
		waitUntil(t, func() bool { return checkZone(t, c) == "a" })
	})
}

func TestWriteLeavesAGatewayThatPrefersAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		c, local := cluster.openClient(t), cluster.gateways[0]
		local.setPreference(healthpb.HealthCheckResponse_NOT_SERVING)
		cluster.setHandler(func(ctx context.Context, callIndex int, _ proto.Message) (proto.Message, error) {
			if callIndex == 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &tessalyv1.WriteResult{Revision: 2}, nil
		})
		// The deadline precedes the end of the first attempt's timeout.
		ctx, cancel := context.WithTimeout(t.Context(), 1900*time.Millisecond)
		defer cancel()
		_, err := c.Write(ctx, client.DeleteAccount{Name: "ledger"})
		require.NoError(t, err)

		// Prompt answers to the probes do not end the avoidance.
		waitUntil(t, func() bool { return local.checkCount.Load() > 5 })
		waitUntil(t, func() bool { return checkZone(t, c) == "b" })
		local.setPreference(healthpb.HealthCheckResponse_SERVING)
		waitUntil(t, func() bool { return checkZone(t, c) == "a" })
	})
}

func TestHedgePrecedesAShortCheckTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond} {
		runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
			cluster.gateways[0].setMode(modeSilent)
			c := cluster.openClient(t, func(options *client.Options) { options.CheckTimeout = timeout })
			c.ExhaustHedgeBudget()
			require.Equal(t, "b", checkZone(t, c), "timeout=%s", timeout)
		})
	}
}
