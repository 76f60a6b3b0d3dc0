package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// A low disk accepts only deletes, so no other write follows them.
func TestDeleteAloneStartsASecondReclamation(t *testing.T) {
	for _, kind := range []logentry.Kind{logentry.KindAccountDocument, logentry.KindTokenDocument} {
		key := []byte{byte(kind), 'a'}
		for _, deletion := range []*logentry.Mutation{
			{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: key},
			{Type: logentry.MutationType_MUTATION_TYPE_DELETE_RANGE, Key: key, Value: []byte{byte(kind), 'b'}},
		} {
			db := openDB(t, vfs.NewMem())
			writeAndReclaim := func(index uint64, mutation *logentry.Mutation) (blobBytes uint64) {
				require.NoError(t, db.Write(1, []*logentry.Entry{{Mutations: []*logentry.Mutation{mutation}}}, &storepb.AppliedState{Index: index}))
				require.NoError(t, db.ReclaimDocuments(t.Context()))
				return db.pebble.Metrics().BlobFiles.ValueSize
			}
			require.NotZero(t, writeAndReclaim(1, &logentry.Mutation{Key: key, Value: make([]byte, 12<<10)}))
			require.Zero(t, writeAndReclaim(2, deletion), "deletion={%v}", deletion)
		}
	}
}
