package write

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const unauthenticated = tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED

// revokedCaller is an admin token that only a fresh proof shows as revoked.
type revokedCaller struct{ fixedCaller }

func (revokedCaller) Authenticate(context.Context) (*nodepb.Principal, error) {
	return nil, apierror.New(unauthenticated, "the admin token is revoked")
}

func (revokedCaller) TryAuthenticateSince(freshness.Instant) *nodepb.Principal {
	return &nodepb.Principal{Name: "token:admin", Scopes: []string{"tessaly:write"}}
}

// buildSampledWriter returns a writer with a time sample, whose leader refuses every write as fenced and appends it to requests.
func buildSampledWriter(t *testing.T, requests *[]*nodepb.WriteRequest) *testWriter {
	writer := buildRefusingWriter(func(request *nodepb.WriteRequest) error {
		*requests = append(*requests, request)
		return status.Error(codes.Unauthenticated, "fenced")
	})
	t.Cleanup(writer.Close)
	writer.samples.older.Store(writer.takeTimeSample())
	time.Sleep(TickInterval)
	return writer
}

func buildDeletion(name string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: name}}}
}

func sendAsRevokedCaller(t *testing.T, writer *testWriter, operations ...*tessalyv1.Operation) tessalyv1.ErrorReason {
	request, err := writer.BeginRequest(t.Context(), revokedCaller{})
	if err == nil {
		_, err = selectOnlyResult(request.WriteBatch(t.Context(), &tessalyv1.BatchWriteRequest{Operations: operations}))
	}
	return apierror.ReasonOf(err)
}

func TestProvisionalWriteIsDatedAtItsSampleAndRejectedOnceFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests []*nodepb.WriteRequest
		sampleTime, writer := time.Now(), buildSampledWriter(t, &requests)
		require.Equal(t, unauthenticated, sendAsRevokedCaller(t, writer, buildDeletion("payments")))
		require.Len(t, requests, 1)
		require.True(t, requests[0].GetIsProvisional())
		require.Equal(t, sampleTime.Add(registry.AuthorizationLifetime).UnixNano(), requests[0].GetAuthorizationDeadline())
	})
}

func TestWriteThatNeedsAFreshProofIsNotSentWithoutOne(t *testing.T) {
	single := []*tessalyv1.Operation{buildDeletion("payments")}
	for name, test := range map[string]struct {
		operations []*tessalyv1.Operation
		prepare    func(*testWriter)
	}{
		"old sample":        {single, func(*testWriter) { time.Sleep(maxSampleAge - TickInterval) }},
		"newer leader":      {single, (*testWriter).advanceTerm},
		"invalid operation": {operations: []*tessalyv1.Operation{buildDeletion("")}},
		"empty batch":       {},
		"batch":             {operations: []*tessalyv1.Operation{buildDeletion("payments"), buildDeletion("ledger")}},
		"prefix": {operations: []*tessalyv1.Operation{
			{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: &tessalyv1.RevokePrefixRequest{Prefix: "app/"}}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requests []*nodepb.WriteRequest
				writer := buildSampledWriter(t, &requests)
				if test.prepare != nil {
					test.prepare(writer)
				}
				require.Equal(t, unauthenticated, sendAsRevokedCaller(t, writer, test.operations...))
				require.Empty(t, requests)
			})
		})
	}
}

func TestSampleIsOldIfTheCallersClockHasAdvancedWithoutTheGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := buildRefusingWriter(nil)
		sample := writer.takeTimeSample()
		require.True(t, sample.isRecent(writer.stampWrite(time.Now().UnixNano())))
		require.False(t, sample.isRecent(writer.stampWrite(time.Now().Add(time.Second).UnixNano())))
	})
}
