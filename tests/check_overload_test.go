package tests

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The streams' windows hold millions of checks, and their callers have no limit of their own like the Go client's.
func TestGatewayRefusesTheExcessOfManyStreamsAndServesASingleCheck(t *testing.T) {
	const batchSize = 512
	streamCount := 128
	if hasRaceDetector() {
		streamCount = 12
	}
	c := startCluster(t, devcluster.Options{Environment: []string{"GOMAXPROCS=1"}})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	valid, revoked := c.commitWrite(client.IssueToken{Account: ledgerAccount}), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	request := &tessalyv1.CheckStreamRequest{Tokens: slices.Repeat([]string{valid.Token}, batchSize)}

	ctx, stopFlood := context.WithCancel(c.ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopFlood()
	var counts floodCounts
	var streams []tessalyv1.CheckService_CheckStreamClient
	for range streamCount {
		stream, err := tessalyv1.NewCheckServiceClient(c.dialGateway("a1")).CheckStream(ctx)
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		callers.Go(func() {
			for stream.Send(request) == nil {
			}
		})
		callers.Go(func() {
			for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
				if len(response.GetResults()) != len(response.GetCheckIds()) {
					t.Errorf("result_count=%d, expected %d", len(response.GetResults()), len(response.GetCheckIds()))
				}
				for _, result := range response.GetResults() {
					switch result.GetResult() {
					case tessalyv1.CheckResult_CHECK_RESULT_VALID:
						counts.answered.Add(1)
					case tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE:
						counts.refused.Add(1)
					default:
						t.Errorf("result=%v for a valid token", result)
					}
				}
			}
		})
	}
	c.waitUntil(func() error {
		if c.readMetric("a1", `tessaly_gateway_refused_requests_total{class="checks"}`) == 0 || counts.refused.Load() == 0 {
			return fmt.Errorf("answered_count=%d, expected a refusal", counts.answered.Load())
		}
		return nil
	})

	_, err := c.openGatewayClient("a1").Write(c.ctx, client.RevokeToken{TokenID: revoked.TokenID})
	require.NoError(t, err)
	answeredCount, single := counts.answered.Load(), tessalyv1.NewCheckServiceClient(c.dialGateway("a1"))
	c.waitUntil(func() error {
		response, err := single.Check(c.ctx, &tessalyv1.CheckRequest{Token: revoked.Token})
		require.NotEqual(t, client.ReasonOverloaded, client.ReasonOf(err))
		require.NotEqual(t, tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetResult())
		if err == nil && counts.answered.Load() == answeredCount {
			return fmt.Errorf("answered_count=%d, expected more", answeredCount)
		}
		return err
	})
}
