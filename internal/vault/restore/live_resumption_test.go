package restore

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestLiveStreamContinuesAfterItsStoreFails(t *testing.T) {
	leader := &mockLeader{rows: generateRows(t, rand.New(rand.NewPCG(1, 0))), streamErr: io.EOF}
	for name, ids := range testTokenIDs {
		leader.rows[string(logentry.NameKey(logentry.KindPrefixRevocation, name))] = nil
		leader.rows[string(logentry.IDKey(logentry.KindTokenRevocation, ids[0]))] = nil
	}
	for _, kind := range []logentry.Kind{logentry.KindToken, logentry.KindPrefixRevocation, logentry.KindTokenRevocation} {
		listKeys := func(isFailing bool) (keys [][]byte) {
			stream, err := openLiveStream(t.Context(), leader.findLeader, &nodepb.ReadLiveRowsRequest{Kind: uint32(kind)})
			for require.NoError(t, err); stream.row != nil; require.NoError(t, stream.advance()) {
				if keys = append(keys, stream.row.GetKey()); isFailing {
					stream.stream, stream.pending = &mockRowStream{err: status.Error(codes.Unavailable, "connection reset")}, nil
				}
			}
			return keys
		}
		require.Greater(t, len(listKeys(false)), 2)
		require.Equal(t, listKeys(false), listKeys(true), "kind=%#x", kind)
	}
}
