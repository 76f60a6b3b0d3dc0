package codec

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestLimitedRefusesOnlyExcessiveInput(t *testing.T) {
	encodeIssuances := func(count int, request *tessalyv1.IssueTokenRequest) []byte {
		operation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: request}}
		encoded, err := proto.Marshal(&tessalyv1.BatchWriteRequest{Operations: slices.Repeat([]*tessalyv1.Operation{operation}, count)})
		require.NoError(t, err)
		return encoded
	}
	// The generated decoder truncates this field number to that of operations.
	overflowingField := append(protowire.AppendVarint(nil, (1<<32|2)<<3|uint64(protowire.BytesType)), 0)
	for name, test := range map[string]struct {
		encoded       []byte
		expectedCount int
	}{
		"largest valid batch": {encodeIssuances(registry.MaxBatchOperations, &tessalyv1.IssueTokenRequest{
			Account: "a", Ttl: durationpb.New(1), Document: []byte("d"),
			Scopes:    slices.Repeat([]string{"s"}, registry.MaxScopeCount),
			Audiences: slices.Repeat([]string{"a"}, registry.MaxAudienceCount),
		}), registry.MaxBatchOperations},
		"empty operations":  {encodeIssuances(1<<18, &tessalyv1.IssueTokenRequest{}), 0},
		"empty scopes":      {encodeIssuances(1, &tessalyv1.IssueTokenRequest{Scopes: make([]string, 1<<21)}), 0},
		"overflowing field": {bytes.Repeat(overflowingField, 1<<18), 0},
	} {
		request := new(tessalyv1.BatchWriteRequest)
		limited := &Limited{Message: request, MaxSize: len(test.encoded)}
		require.NoError(t, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(test.encoded)}, limited), name)
		require.Equal(t, test.expectedCount == 0, limited.Err != nil, "%s: error=%v", name, limited.Err)
		require.Len(t, request.GetOperations(), test.expectedCount, name)
	}
}
