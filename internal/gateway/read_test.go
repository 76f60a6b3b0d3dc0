package gateway

import (
	"math"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestLargeResponsesAreChargedToTheReadBudget(t *testing.T) {
	const responseSize = 20 << 20
	g := &Gateway{router: router{options: Options{Metrics: prometheus.NewRegistry()}}, admission: newAdmission()}
	g.admission.refusedRequests = newMetrics(g).refusedRequests
	var reads []*admittedRead
	receivedCount := 0
	for {
		reserved, err := g.admission.admit(t.Context(), g.admission.reads, nil, readSize)
		require.NoError(t, err)
		read, request := &admittedRead{gateway: g, reservation: reserved}, new(nodepb.ReadRequest)
		reads = append(reads, read)
		_, err = read.fetchWithinBudget(request, func() (*nodepb.ReadResponse, error) {
			if request.GetMaxResponseSize() < responseSize {
				return &nodepb.ReadResponse{RequiredSize: responseSize}, nil
			}
			receivedCount++
			return new(nodepb.ReadResponse), nil
		})
		if err != nil {
			require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, apierror.ReasonOf(err))
			break
		}
		require.LessOrEqual(t, receivedCount*responseSize, readBudgetBytes)
	}
	require.Equal(t, int(budget.ComputeConnectionLimit(readBudgetBytes))/(responseCopyCount*responseSize), receivedCount)
	for _, read := range reads {
		read.release()
	}
	require.Zero(t, g.admission.reads.memory.GetUsedBytes(), "a reservation was not released")
}

func TestListingOfTheMostShardsFitsTheSmallestBudget(t *testing.T) {
	budget.SetAvailableBytes(0)
	defer budget.SetAvailableBytes(math.MaxInt64)
	g := buildRefusingGateway(nil)
	g.admission.refusedRequests = g.metrics.refusedRequests
	read, err := g.admitRead(t.Context(), nil, token.MaxShardCount)
	require.NoError(t, err)
	defer read.release()
	request := new(nodepb.ReadRequest)
	_, err = read.fetchWithinBudget(request, func() (*nodepb.ReadResponse, error) { return new(nodepb.ReadResponse), nil })
	require.NoError(t, err)
	require.LessOrEqual(t, int64(request.GetMaxResponseSize())*token.MaxShardCount, read.byteCount.Load())
}
