package logentry

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func encodeEntryWithMutations(count int) []byte {
	return Encode(&Entry{
		Sequence: 1, Principal: "a", TokenGroup: 2, Mutations: slices.Repeat([]*Mutation{{Key: []byte("k"), Value: []byte("v")}, {Key: []byte("l")}}, count),
		Operations: slices.Repeat([]*OperationRecord{{Name: "b", MutationCount: 2}}, count),
	})[1:]
}

func FuzzUnmarshalEntryEqualsGeneratedCode(f *testing.F) {
	valid := encodeEntryWithMutations(2)
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Add(slices.Concat(valid, valid))
	f.Add(protowire.AppendBytes(protowire.AppendTag(slices.Clone(valid), 99, protowire.BytesType), []byte("unknown")))
	f.Add(protowire.AppendVarint(protowire.AppendTag(slices.Clone(valid), mutationsField, protowire.VarintType), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := new(Entry)
		expectedErr := expected.UnmarshalVTUnsafe(data)
		actual, err := unmarshalEntry(data)
		require.Equal(t, expectedErr != nil, err != nil)
		if err == nil {
			require.True(t, proto.Equal(expected, actual))
		}
	})
}

func TestAllocationsOfUnmarshalEntryDoNotGrowWithItsMutations(t *testing.T) {
	data := encodeEntryWithMutations(500)
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { _, _ = unmarshalEntry(data) }), 5.0)
}
