package gateway

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestLargeResponsesAreChargedToTheReadBudget(t *testing.T) {
	const responseSize = 20 << 20
	g := buildGateway()
	var reads []*admittedRead
	receivedCount := 0
	for {
		reserved, err := g.admission.Admit(t.Context(), g.admission.Reads, nil, readSize)
		require.NoError(t, err)
		read, request := &admittedRead{gateway: g, Reservation: reserved}, new(nodepb.ReadRequest)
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
		require.LessOrEqual(t, receivedCount*responseSize, admit.ReadBudgetBytes)
	}
	require.Equal(t, int(budget.ComputeConnectionLimit(admit.ReadBudgetBytes))/(responseCopyCount*responseSize), receivedCount)
	for _, read := range reads {
		read.Release()
	}
	require.Zero(t, g.admission.Reads.Memory.GetUsedBytes(), "a reservation was not released")
}

func TestListingOfTheMostShardsFitsTheSmallestBudget(t *testing.T) {
	budget.SetAvailableBytes(0)
	defer budget.SetAvailableBytes(math.MaxInt64)
	g := buildGateway()
	read, err := g.admitRead(t.Context(), nil, token.MaxShardCount)
	require.NoError(t, err)
	defer read.Release()
	request := new(nodepb.ReadRequest)
	_, err = read.fetchWithinBudget(request, func() (*nodepb.ReadResponse, error) { return new(nodepb.ReadResponse), nil })
	require.NoError(t, err)
	require.LessOrEqual(t, int64(request.GetMaxResponseSize())*token.MaxShardCount, read.GetByteCount())
}
