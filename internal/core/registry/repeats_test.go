package registry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// prepareAttempt returns a gateway's first attempt of a batch that arrives now, in parts of partSize operations.
func (f *fixture) prepareAttempt(principal *nodepb.Principal, partSize int, operations ...*tessalyv1.Operation) (parts []*nodepb.WriteRequest) {
	f.advanceTime(time.Second)
	whole := f.prepareRequest(principal, "", proto.CloneOf(&nodepb.WriteRequest{Operations: operations}).GetOperations()...)
	for start := 0; start < len(operations); start += partSize {
		parts = append(parts, &nodepb.WriteRequest{
			Principal: principal, RequestId: fmt.Sprint("request ", start), Fingerprint: whole.GetFingerprint(), FirstAttempt: true,
			ArrivalTime: f.Now.UnixNano(), Operations: whole.GetOperations()[start:min(start+partSize, len(operations))],
		})
	}
	return parts
}

func (f *fixture) submitParts(parts []*nodepb.WriteRequest) (combined registry.Outcome) {
	for index, part := range parts {
		outcome, err := registry.Evaluate(f, f.GetEnvironment(), part, parts[index+1:]...)
		require.NoError(f.t, err)
		require.Equal(f.t, len(outcome.Mutations) == 0, outcome.NeedsNoEntry)
		f.Commit(outcome.Mutations)
		combined.Results, combined.Mutations = append(combined.Results, outcome.Results...), append(combined.Mutations, outcome.Mutations...)
	}
	return combined
}

func TestRepeatRunsRefusedOperationsOnlyInTheBatchOrder(t *testing.T) {
	for _, partSize := range []int{1, 2, 256} {
		f := newFixture(t)
		f.write(createAccount("a"), createAccount("b"), createAccount("c"))
		coveredID, laterID := f.generateID("a", time.Hour), f.generateID("b", time.Hour)
		batch := []*tessalyv1.Operation{
			issueToken("a", coveredID), issueToken("b", laterID), deleteAccount("c"),
			revokeAccountTokens("a"), setDisabled("a", true), revokeToken(f.issue("c", time.Hour)),
		}
		for range 2 {
			require.Equal(t, []tessalyv1.ErrorReason{permissionDenied, permissionDenied, permissionDenied, committed, permissionDenied, committed},
				listReasons(f.submitParts(f.prepareAttempt(newClient("tessaly:revoke"), partSize, batch...))))
		}

		permitted := f.submitParts(f.prepareAttempt(admin, partSize, batch...))
		require.Equal(t, []tessalyv1.ErrorReason{failedPrecondition, committed, failedPrecondition, committed, committed, committed}, listReasons(permitted), "part_size=%d", partSize)
		require.Nil(t, f.getToken(coveredID))
		require.Equal(t, stateActive, f.getToken(laterID).GetState())

		f.write(setDisabled("a", false))
		repeated := f.submitParts(f.prepareAttempt(admin, partSize, batch...))
		require.Empty(t, repeated.Mutations)
		requireEqualResults(t, permitted, repeated)
	}
}

// The gateway has reported the refusal of its second attempt, and its first one arrives after the quota has refilled.
func TestRefusalIsFinalForTheGatewaysOwnDelayedAttempt(t *testing.T) {
	f := newFixture(t)
	f.Limits.UnissuedRevocationsPerDay = 1
	f.submit(admin, "", revokeToken(f.generateID("a", time.Hour)))
	revocation := revokeToken(f.generateID("a", time.Hour))
	delayed := f.prepareAttempt(admin, 1, revocation)
	second := proto.CloneOf(delayed[0])
	second.FirstAttempt = false
	require.Equal(t, []tessalyv1.ErrorReason{limitExceeded}, listReasons(f.submitParts([]*nodepb.WriteRequest{second})))

	f.Limits.UnissuedRevocationsPerDay = 2
	require.Equal(t, []tessalyv1.ErrorReason{limitExceeded}, listReasons(f.submitParts(delayed)))
	require.Equal(t, []tessalyv1.ErrorReason{committed}, listReasons(f.submitParts(f.prepareAttempt(admin, 1, revocation))))
}
