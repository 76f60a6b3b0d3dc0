package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// FuzzCheckOverhead requires that the scan accepts every small message that the protobuf library accepts.
func FuzzCheckOverhead(f *testing.F) {
	seed, err := proto.Marshal(&tessalyv1.BatchWriteRequest{Operations: []*tessalyv1.Operation{
		{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: "a", Scopes: []string{"s"}}}},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := new(tessalyv1.BatchWriteRequest)
		_, err := computeOverhead(request.ProtoReflect().Descriptor(), encoded)
		if len(encoded) < 1<<10 && proto.Unmarshal(encoded, request) == nil {
			require.NoError(t, err)
		}
	})
}
