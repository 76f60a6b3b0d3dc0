package codec

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func encodeWritesWithDocument(name string, document []byte) []byte {
	request := new(tessalyv1.WriteStreamRequest)
	for index, operation := range []*tessalyv1.Operation{
		{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: &tessalyv1.CreateAccountRequest{Name: name, Document: document}}},
		{Kind: &tessalyv1.Operation_UpdateAccount{UpdateAccount: &tessalyv1.UpdateAccountRequest{Name: name, Document: document}}},
		{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: name, Document: document}}},
		{Kind: &tessalyv1.Operation_UpdateToken{UpdateToken: &tessalyv1.UpdateTokenRequest{TokenId: name, Document: document}}},
		{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: name}}},
		nil,
	} {
		request.Calls = append(request.Calls, &tessalyv1.WriteCall{CallId: uint64(index), Operation: operation})
	}
	encoded, _ := request.MarshalVT()
	return encoded
}

func TestDocumentsOfStreamedWritesHaveReusableBuffers(t *testing.T) {
	var request tessalyv1.WriteStreamRequest
	expected := bytes.Repeat([]byte("document"), 600)
	require.NoError(t, DecodeMessage(encodeWritesWithDocument("a", expected), &request))
	for _, call := range request.GetCalls()[:4] {
		operation := call.GetOperation()
		for _, document := range [][]byte{
			operation.GetCreateAccount().GetDocument(), operation.GetUpdateAccount().GetDocument(),
			operation.GetIssueToken().GetDocument(), operation.GetUpdateToken().GetDocument(),
		} {
			if document != nil {
				require.Equal(t, expected, document)
				require.Equal(t, 8<<10, cap(document))
			}
		}
	}
}

func FuzzWriteStreamRequestEqualsGeneratedCode(f *testing.F) {
	large, longName := encodeWritesWithDocument("a", make([]byte, 3000)), strings.Repeat("a", 3000)
	for _, seed := range [][]byte{
		nil, large, large[:len(large)/2], encodeWritesWithDocument(longName, nil), encodeWritesWithDocument(longName, []byte{}),
		slices.Concat(large, protowire.AppendVarint(protowire.AppendTag(nil, 9, protowire.VarintType), 1), large),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual tessalyv1.WriteStreamRequest
		expectedErr, err := expected.UnmarshalVT(data), DecodeMessage(data, &actual)
		require.Equal(t, expectedErr != nil, err != nil)
		require.True(t, err != nil || proto.Equal(&expected, &actual))
	})
}
