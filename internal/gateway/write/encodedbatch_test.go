package write

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func buildLedgerDeletion() *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "payments/production/ledger"}}}
}

func TestEncodedBatchIsEstimatedFromItsFirstOperation(t *testing.T) {
	const length = 1000
	writer, digest := buildRefusingWriter(nil), strings.Repeat("0", 64)
	revocation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{ImportedSha256: digest}}}
	for encoding, marshal := range map[*Encoding]func(proto.Message) ([]byte, error){&ProtobufEncoding: proto.Marshal, &JSONEncoding: protojson.Marshal} {
		for _, test := range []struct {
			request       proto.Message
			expectedCount int
			isRevocation  bool
		}{
			{buildBatch(length, buildLedgerDeletion), length, false},
			{&tessalyv1.BatchWriteRequest{RequestId: "first", Operations: slices.Repeat([]*tessalyv1.Operation{revocation}, length)}, 3 * length, true},
			{&tessalyv1.ImportTokensRequest{Tokens: slices.Repeat([]*tessalyv1.ImportedToken{{Sha256: digest}}, length)}, 3 * length, false},
			{new(tessalyv1.BatchWriteRequest), 0, false},
			{&tessalyv1.IssueTokenRequest{Account: "payments"}, 0, false},
		} {
			encoded, err := marshal(test.request)
			require.NoError(t, err)
			actualCount, isRevocation := writer.estimateBatch(*encoding, test.request, encoded)
			assert.InDelta(t, test.expectedCount, actualCount, float64(test.expectedCount)/10)
			assert.Equal(t, test.isRevocation, isRevocation)
			for size := range min(len(encoded), 200) {
				assert.NotPanics(t, func() { writer.estimateBatch(*encoding, test.request, encoded[:size]) })
			}
		}
	}
}

func TestBatchKeepsTheTurnThatItTookUndecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, batch := buildRefusingWriter(nil), buildBatch(registry.MaxBatchOperations, buildLedgerDeletion)
		writer.setLeader(new(serialStore))
		defer writer.Close()
		encoded, err := batch.MarshalVT()
		require.NoError(t, err)
		beginBatch := func() (context.Context, error) {
			charge := new(connlimit.Charge)
			t.Cleanup(charge.Close)
			ctx, admit := writer.BeginBatch(context.WithValue(t.Context(), connlimit.ChargeKey{}, charge), ProtobufEncoding, func(context.Context) string { return "" })
			return ctx, admit(batch, encoded)
		}
		// The second burst is as large only if the finished batches have returned their shares.
		const burstCount = 8
		for range 2 {
			var turns []context.Context
			for range burstCount {
				admitted, err := beginBatch()
				require.NoError(t, err)
				turns = append(turns, admitted)
			}
			_, err = beginBatch()
			require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, apierror.ReasonOf(err))
			for _, admitted := range turns {
				_, err = writer.buildRequest(&nodepb.Principal{Operator: true}, writer.stampWrite(0)).WriteBatch(admitted, batch)
				require.NoError(t, err)
			}
		}
	})
}

func TestRefusalsOfCallersThatRepeatAtOnceArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := buildRefusingWriter(func(*nodepb.WriteRequest) error { return status.Error(codes.ResourceExhausted, "the queue is full") })
		defer writer.Close()
		startTime := time.Now()
		for range promptRefusalsPerSecond {
			require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, deleteAccount(t, writer, writer.stampWrite(0)))
		}
		require.Zero(t, time.Since(startTime))
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, deleteAccount(t, writer, writer.stampWrite(0)))
		require.Equal(t, pacedRefusalLatency, time.Since(startTime))
	})
}

func TestEncodedBatchIsARevocationOnlyIfEveryOperationIs(t *testing.T) {
	writer := buildRefusingWriter(nil)
	revocations := []*tessalyv1.Operation{
		{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: "first"}}},
		{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: "second"}}},
		{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "payments"}}},
		{Kind: &tessalyv1.Operation_RevokeAccountTokens{RevokeAccountTokens: new(tessalyv1.RevokeAccountTokensRequest)}},
	}
	for name, format := range map[string]struct {
		encoding Encoding
		marshal  func(proto.Message) ([]byte, error)
	}{
		"protobuf":         {ProtobufEncoding, proto.Marshal},
		"JSON":             {JSONEncoding, protojson.Marshal},
		"JSON field names": {JSONEncoding, protojson.MarshalOptions{UseProtoNames: true, Multiline: true}.Marshal},
	} {
		isRevocationBatch := func(operations []*tessalyv1.Operation) bool {
			request := &tessalyv1.BatchWriteRequest{RequestId: "request", Operations: operations}
			encoded, err := format.marshal(request)
			require.NoError(t, err)
			_, isRevocation := writer.estimateBatch(format.encoding, request, encoded)
			return isRevocation
		}
		assert.True(t, isRevocationBatch(revocations), "format=%s", name)
		for index := range len(revocations) + 1 {
			assert.False(t, isRevocationBatch(slices.Insert(slices.Clone(revocations), index, buildLedgerDeletion())), "format=%s deletion_index=%d", name, index)
		}
	}
	const operation = `{"issue_token": null, "revoke_token": {"token_id": "first"}}`
	_, isRevocation := writer.estimateBatch(JSONEncoding, new(tessalyv1.BatchWriteRequest), []byte(`{"operations": [`+operation+`,`+operation+`]}`))
	assert.True(t, isRevocation, "a null member sets no kind")
}

func TestSmallEncodedBatchIsNotExtrapolatedFromItsFirstOperation(t *testing.T) {
	writer := buildRefusingWriter(nil)
	issuance := &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: "payments", Document: make([]byte, 6000)}}}
	revocation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{ImportedSha256: strings.Repeat("0", 64)}}}
	for encoding, marshal := range map[*Encoding]func(proto.Message) ([]byte, error){&ProtobufEncoding: proto.Marshal, &JSONEncoding: protojson.Marshal} {
		for _, operations := range [][]*tessalyv1.Operation{{buildLedgerDeletion(), issuance}, {issuance, buildLedgerDeletion()}, {revocation, issuance, issuance}} {
			request := &tessalyv1.BatchWriteRequest{Operations: operations}
			encoded, err := marshal(request)
			require.NoError(t, err)
			actualCount, _ := writer.estimateBatch(*encoding, request, encoded)
			assert.Equal(t, writer.countShardOperations(operations...), actualCount)
		}
	}
}

func TestEncodedBatchDoesNotWaitForTheBatchesOfAnotherPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, batch := buildRefusingWriter(nil), buildBatch(registry.MaxBatchOperations, buildLedgerDeletion)
		defer writer.Close()
		encoded, err := batch.MarshalVT()
		require.NoError(t, err)
		charge := new(connlimit.Charge)
		defer charge.Close()
		admitBatch := func(principalName string) error {
			_, admit := writer.BeginBatch(context.WithValue(t.Context(), connlimit.ChargeKey{}, charge), ProtobufEncoding, func(context.Context) string { return principalName })
			return admit(batch, encoded)
		}
		for err == nil {
			err = admitBatch("bulk")
		}
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, apierror.ReasonOf(err))
		require.NoError(t, admitBatch("other"))
	})
}

func TestFewRevocationsByDigestDoNotWaitForTheirPrincipalsLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := buildRefusingWriter(nil)
		defer writer.Close()
		writer.Start(12)
		admitBatch := func(operationCount int) error {
			sender := &writeSender{Request: *writer.buildRequest(&nodepb.Principal{Name: "bulk"}, writer.stampWrite(0)), class: writer.admission.Revocations}
			err := sender.admitBatch(t.Context(), writer.countShardOperations(slices.Repeat([]*tessalyv1.Operation{buildDigestRevocation("secret")}, operationCount)...))
			t.Cleanup(sender.batchShare.Release)
			return err
		}
		var err error
		for err == nil {
			err = admitBatch(2000)
		}
		admittedCount := 0
		for ; admitBatch(minRevocationBatchCost-1) == nil; admittedCount++ {
			require.Less(t, admittedCount, 100, "a flood of small batches is not limited")
		}
		require.Greater(t, admittedCount, 1)
	})
}

func buildDigestRevocation(secret string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{ImportedSha256: client.ComputeSHA256(secret)}}}
}
