package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Some protobuf libraries encode every field that a program has set.
func TestEncodedZeroRevisionIsRefused(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	secret, service := c.createAccountWithToken(ledgerAccount).Token, tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	deletion := &tessalyv1.DeleteAccountRequest{Name: ledgerAccount}
	number := deletion.ProtoReflect().Descriptor().Fields().ByName("expected_revision").Number()
	deletion.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, number, protowire.VarintType), 0))
	operation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: deletion}}

	_, unaryErr := service.DeleteAccount(c.ctx, deletion)
	_, batchErr := service.BatchWrite(c.ctx, &tessalyv1.BatchWriteRequest{Operations: []*tessalyv1.Operation{operation}})
	stream, err := service.WriteStream(c.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{{Operation: operation}}}))
	_, streamErr := stream.Recv()
	for _, err := range []error{unaryErr, batchErr, streamErr} {
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, "expected_revision is zero")
	}
	c.requireValid(secret)
}

func TestOversizedMessageLetsTheEarlierCallsOfItsStreamFinish(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	c.commitWrite(client.CreateAccount{Name: "first"})
	require.NoError(t, c.SetNetworkDelay("a1", 50*time.Millisecond))
	stream, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")).WriteStream(c.ctx)
	require.NoError(t, err)
	for _, documentSize := range []int{0, registry.MaxRequestSize} {
		creation := &tessalyv1.Operation_CreateAccount{CreateAccount: &tessalyv1.CreateAccountRequest{Name: ledgerAccount, Document: make([]byte, documentSize)}}
		require.NoError(t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{{Operation: &tessalyv1.Operation{Kind: creation}}}}))
	}
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Nil(t, response.GetReplies()[0].GetResult().GetError())
	_, err = stream.Recv()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestZeroValuesFromAGeneratedStubAreRefused(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	revision := c.commitWrite(client.CreateAccount{Name: ledgerAccount, Scopes: []string{"read", "write"}}).Revision
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	secret, tokenID := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	issueToken := func(scopes ...string) error {
		request := &tessalyv1.IssueTokenRequest{RequestId: "issue", Account: ledgerAccount, TokenId: tokenID}
		request.ScopeSubset = &tessalyv1.ScopeList{Scopes: scopes}
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) { return service.IssueToken(c.ctx, request) })
		return err
	}
	require.Equal(t, codes.InvalidArgument, status.Code(issueToken()))
	require.NoError(t, issueToken("read"))
	require.Equal(t, []string{"read"}, c.checkUntilAnswered(c.operator, secret).Scopes)

	deleteAccount := func(requestID string, revision uint64) error {
		request := &tessalyv1.DeleteAccountRequest{RequestId: requestID, Name: ledgerAccount, IfRevision: &revision}
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) { return service.DeleteAccount(c.ctx, request) })
		return err
	}
	_, err := c.operator.Write(c.ctx, client.UpdateAccount{Name: ledgerAccount, Disabled: new(true), IfRevision: new(uint64)})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	_, err = c.operator.Write(c.ctx, client.DeleteToken{TokenID: tokenID, IfRevision: &revision})
	require.Equal(t, client.ReasonRevisionMismatch, client.ReasonOf(err))
	require.Equal(t, codes.InvalidArgument, status.Code(deleteAccount("zero", 0)))
	require.Equal(t, client.ReasonRevisionMismatch, client.ReasonOf(deleteAccount("other", revision+1)))
	require.NoError(t, deleteAccount("current", revision))
}
