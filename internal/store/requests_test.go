package store

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

var operator = &nodepb.Principal{Name: "operator:test", Operator: true}

func buildCreateAccount(name string, document []byte) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: &tessalyv1.CreateAccountRequest{Name: name, Document: document}}}
}

func buildUpdateDocument(name string, expectedRevision uint64, document []byte) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateAccount{UpdateAccount: &tessalyv1.UpdateAccountRequest{
		Name: name, ExpectedRevision: expectedRevision, Document: document,
	}}}
}

func buildIssueToken(account string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: account}}}
}

func buildRevokeToken(tokenID string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: tokenID}}}
}

// buildDocument returns incompressible bytes.
func buildDocument(size int) []byte {
	document := make([]byte, size)
	_, _ = rand.Read(document)
	return document
}

// buildRequest prepares operations for shard 0 as a gateway does.
func buildRequest(t testing.TB, operations ...*tessalyv1.Operation) *nodepb.WriteRequest {
	request := &nodepb.WriteRequest{Principal: operator, Fingerprint: registry.ComputeFingerprint(operations), Operations: operations}
	for _, operation := range operations {
		_, err := registry.PrepareOperation(operation, time.Now())
		require.NoError(t, err)
	}
	return request
}

// write sends one operation and requires that it commits.
func (n *testNode) write(operation *tessalyv1.Operation) *tessalyv1.WriteResult {
	t := n.cluster.t
	t.Helper()
	response, err := n.shards.Write(newContext(t), buildRequest(t, operation))
	require.NoError(t, err)
	require.Nil(t, response.GetResults()[0].GetError())
	return response.GetResults()[0]
}

// startWrite sends one operation in the background, and delivers the call's error.
func (n *testNode) startWrite(operation *tessalyv1.Operation) <-chan error {
	ctx, request, result := newContext(n.cluster.t), buildRequest(n.cluster.t, operation), make(chan error, 1)
	go func() {
		_, err := n.shards.Write(ctx, request)
		result <- err
	}()
	return result
}

func buildGetAccount(name string, minimumSequence uint64) *nodepb.ReadRequest {
	return &nodepb.ReadRequest{Principal: operator, MinimumSequence: minimumSequence, Query: &nodepb.ReadRequest_GetAccount{GetAccount: name}}
}

// read repeats a read while the replica is unavailable.
func (n *testNode) read(request *nodepb.ReadRequest) (response *nodepb.ReadResponse) {
	t := n.cluster.t
	t.Helper()
	var err error
	waitUntil(t, "the replica answers", func() bool {
		response, err = n.shards.Read(newContext(t), request)
		return status.Code(err) != codes.Unavailable
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, response.GetSequence(), request.GetMinimumSequence())
	return response
}

func requireCode(t testing.TB, expected codes.Code, err error) {
	t.Helper()
	require.Equal(t, expected, status.Code(err), "error: %v", err)
}
