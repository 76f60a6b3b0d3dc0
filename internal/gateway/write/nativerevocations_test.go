package write

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// The call starts after settleSecrets, whose tombstone was refused. The shard has no index, so the search fails.
func TestRevocationByDigestCoversNativeTokensIfItsRefusalEndsDuringTheRequest(t *testing.T) {
	for requestReason, expectedReason := range map[tessalyv1.ErrorReason]tessalyv1.ErrorReason{
		tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:    tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED: tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED,
	} {
		synctest.Test(t, func(t *testing.T) {
			writer, store := buildRefusingWriter(nil), silentStore{attempts: make(chan silentAttempt, 1)}
			writer.setLeader(store)
			t.Cleanup(writer.workers.close)
			digestID, _ := token.IdentifySecret("secret")
			operation, reasons := buildIDRevocation(digestID), make(chan tessalyv1.ErrorReason, 1)
			call := &writeCall{
				writeSender: writeSender{Request: *writer.buildRequest(&nodepb.Principal{Operator: true}, writer.stampWrite(0))},
				ctx:         t.Context(), operations: []*tessalyv1.Operation{operation}, mayWait: true, nextStep: len(writeSteps),
				secrets: []*secretRevocation{{request: operation.GetRevokeToken(), digestID: digestID, mayBeNative: true}},
				done:    func(results []*tessalyv1.WriteResult, _ error) { reasons <- results[0].GetError().GetReason() },
			}
			require.NoError(t, errors.Join(call.classifyRequest(), call.admitRequest(), call.prepareParts(), call.revokeNativeTokensOfTombstones()))
			call.run()

			if request := <-store.attempts; requestReason != tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
				request.done([]*tessalyv1.WriteResult{{Error: &tessalyv1.Error{Reason: requestReason}}}, nil)
			} else {
				request.done([]*tessalyv1.WriteResult{{}}, nil)
				synctest.Wait()
				require.Empty(t, reasons, "the request has finished before the revocation of its wildcard ID")
				wildcard := <-store.attempts
				require.Equal(t, digestID.Digest().BuildWildcardID().String(), wildcard.request.GetOperations()[0].GetRevokeToken().GetTokenId())
				wildcard.done([]*tessalyv1.WriteResult{{}}, nil)
			}
			require.Equal(t, expectedReason, <-reasons)
			require.Empty(t, store.attempts)
		})
	}
}
