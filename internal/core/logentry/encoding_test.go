package logentry_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
)

// The vectors were computed outside Go. Stored histories depend on them, so they never change.
const (
	vectorEntry = "01080110051a20e8a66560b2498dfaa5592e368417ff0b3e8a5ed907d3794cf9ce005c0d8f11e3" +
		"220a6f70657261746f723a613209120206611a017620013a0708021201611801"
	vectorHash = "fc22695f715af120a234129a02005987c4fa8e567133d8270833640fd8ba15f4"
)

func buildVectorEntry() *logentry.Entry {
	return &logentry.Entry{
		Sequence: 1, CommitTime: 5, PreviousHash: logentry.GenesisPosition("cluster", 3).GetHash(), Principal: "operator:a",
		Mutations:  []*logentry.Mutation{{Key: logentry.NameKey(logentry.KindAccount, "a"), Value: []byte("v"), ValidityUnchanged: true}},
		Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, Name: "a", MutationCount: 1}},
	}
}

func TestEntryFormatVector(t *testing.T) {
	encoded := logentry.Encode(buildVectorEntry())
	require.Equal(t, vectorEntry, hex.EncodeToString(encoded))
	decoded, err := logentry.Decode(encoded)
	require.NoError(t, err)
	require.True(t, proto.Equal(buildVectorEntry(), decoded))
	position, err := logentry.GenesisPosition("cluster", 3).Advance(decoded, encoded)
	require.NoError(t, err)
	require.Equal(t, vectorHash, hex.EncodeToString(position.GetHash()))
	digest := logentry.ComputeDigest(encoded)
	require.Equal(t, vectorHash[:32], hex.EncodeToString(digest[:]))
}

func TestAdvanceRefusesAnEntryThatDoesNotFollow(t *testing.T) {
	entry := buildVectorEntry()
	for cause, position := range map[string]*logentry.Position{
		"other shard":       logentry.GenesisPosition("cluster", 4),
		"other cluster":     logentry.GenesisPosition("other", 3),
		"repeated sequence": {Sequence: 1, Hash: entry.GetPreviousHash()},
		"equal commit time": {CommitTime: 5, Hash: entry.GetPreviousHash()},
	} {
		_, err := position.Advance(entry, logentry.Encode(entry))
		require.ErrorIs(t, err, logentry.ErrChainMismatch, cause)
	}
}

func TestDecodeRefusesMalformedEntries(t *testing.T) {
	for expected, encoded := range map[string][]byte{
		"version=[]":  nil,
		"version=[2]": {2},
		"EOF":         logentry.Encode(buildVectorEntry())[:20],
		"empty key":   logentry.Encode(&logentry.Entry{Mutations: []*logentry.Mutation{{Value: []byte("v")}}}),
	} {
		_, err := logentry.Decode(encoded)
		require.ErrorContains(t, err, expected)
	}
}

func TestAffectsValidity(t *testing.T) {
	key := logentry.NameKey(logentry.KindAccount, "a")
	require.True(t, (&logentry.Mutation{Key: key}).AffectsValidity())
	require.False(t, (&logentry.Mutation{Key: key, ValidityUnchanged: true}).AffectsValidity())
	require.False(t, (&logentry.Mutation{Key: logentry.OwnerKey(logentry.KindAccountDocument, "a", 1)}).AffectsValidity())
}

func FuzzDecode(f *testing.F) {
	f.Add(logentry.Encode(buildVectorEntry()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := logentry.Decode(encoded)
		if err != nil {
			return
		}
		canonical := logentry.Encode(entry)
		decoded, err := logentry.Decode(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, logentry.Encode(decoded))
	})
}
