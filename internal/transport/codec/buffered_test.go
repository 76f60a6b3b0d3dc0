package codec

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func TestBufferedKeepsNothingOfAnEarlierMessage(t *testing.T) {
	for _, messages := range [][]proto.Message{
		{&tessalyv1.CheckRequest{Token: "first", Scope: "read", SendTimeUnixNanos: 1}, &tessalyv1.CheckRequest{Token: "other"}, &tessalyv1.CheckRequest{}},
		{
			&tessalyv1.CheckStreamRequest{FirstCheckId: 1, Tokens: []string{"a", "b"}, Scopes: []string{"c", "d"}, Audiences: []string{"e", "f"}},
			&tessalyv1.CheckStreamRequest{Tokens: []string{"g"}}, &tessalyv1.CheckStreamRequest{},
		},
		{&tessalyv1.CheckResponse{Account: "first"}, &tessalyv1.CheckResponse{}},
	} {
		target := &Buffered{Message: messages[0].ProtoReflect().New().Interface()}
		for index, expected := range messages {
			data, err := proto.Marshal(expected)
			require.NoError(t, err)
			limited := &Limited{Message: target, MaxSize: len(data)}
			require.NoError(t, DecodeMessage(data, limited))
			require.NoError(t, limited.Err)
			clear(data)
			require.True(t, proto.Equal(expected, target.Message), "index=%d, actual=%v", index, target.Message)
		}
	}
}

func TestBufferedReusesOnlyMemoryOfASimilarSize(t *testing.T) {
	request := new(tessalyv1.CheckStreamRequest)
	target := &Buffered{Message: request}
	for _, tokenCount := range []int{1, 4000, 1} {
		data, err := (&tessalyv1.CheckStreamRequest{Tokens: slices.Repeat([]string{strconv.Itoa(tokenCount)}, tokenCount)}).MarshalVT()
		require.NoError(t, err)
		require.Zero(t, testing.AllocsPerRun(10, func() { err = DecodeMessage(data, target) }))
		require.NoError(t, err)
		require.Equal(t, len(data), target.GetEncodedSize())
		require.LessOrEqual(t, cap(target.encoded), 2*len(data))
		require.LessOrEqual(t, cap(request.GetTokens()), 2*tokenCount)
	}
}
