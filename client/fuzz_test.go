package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// FuzzDecodeStreamResponse compares the hand-written decoder with the protobuf library.
func FuzzDecodeStreamResponse(f *testing.F) {
	seed, err := proto.Marshal(&tessalyv1.CheckStreamResponse{CheckIds: []uint64{1, 300}, Results: []*tessalyv1.CheckResponse{
		{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: "a", AccountUid: 7, Scopes: []string{"read"}, Audiences: []string{"api"}},
		{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: InvalidRevoked},
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual streamResponse
		var expected tessalyv1.CheckStreamResponse
		if actual.decode(data) != nil || proto.Unmarshal(data, &expected) != nil {
			return
		}
		require.Len(t, actual.checkIDs, len(expected.GetCheckIds()))
		require.Len(t, actual.answers, len(expected.GetResults()))
		for index, result := range expected.GetResults() {
			answer := actual.answers[index].result
			require.Equal(t, expected.GetCheckIds()[index], actual.checkIDs[index])
			require.Equal(t, result.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID, answer.Valid)
			if answer.Valid {
				require.Equal(t, []any{result.GetAccount(), result.GetScopes()}, []any{answer.Account, answer.Scopes})
			}
		}
	})
}
