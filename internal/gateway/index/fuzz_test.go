package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
)

// FuzzDecodeMutation requires that the index can apply, twice, whatever the decoder accepts.
func FuzzDecodeMutation(f *testing.F) {
	account, err := (&logentry.AccountRow{Uid: 7, Scopes: []string{"read"}}).MarshalVT()
	require.NoError(f, err)
	f.Add(logentry.NameKey(logentry.KindAccount, "a"), account, false)
	f.Add(logentry.NameKey(logentry.KindAccount, "a"), []byte{}, true)
	f.Add(logentry.NameKey(logentry.KindPrefixRevocation, "a"), []byte{}, false)
	f.Add(logentry.TokenKey(logentry.KindToken, "a", 7, buildID(1)), []byte{}, false)
	f.Add(logentry.SingletonKey(logentry.KindWatermark), []byte{}, false)
	f.Fuzz(func(t *testing.T, key, value []byte, isDelete bool) {
		mutation := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_PUT, Key: key, Value: value}
		if isDelete {
			mutation.Type = logentry.MutationType_MUTATION_TYPE_DELETE
		}
		var change Change
		if change.DecodeMutation(mutation) != nil {
			return
		}
		index := New(1)
		defer index.Free()
		index.Apply(&change)
		expected := index.ComputeStatistics()
		index.Apply(&change)
		actual := index.ComputeStatistics()
		require.Equal(t, []any{expected.TokenCount, expected.AccountCount}, []any{actual.TokenCount, actual.AccountCount})
	})
}
