package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// TestPartialPrefixRevocationIsUnknown checks that an operation on all shards is reported as rejected only
// if no shard can have committed it.
func TestPartialPrefixRevocationIsUnknown(t *testing.T) {
	commit := func(second int64) *tessalyv1.WriteResult {
		return &tessalyv1.WriteResult{CommitTime: timestamppb.New(time.Unix(second, 0))}
	}
	overloaded := &tessalyv1.WriteResult{Error: &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED}}
	merge := func(results ...*tessalyv1.WriteResult) (merged *tessalyv1.WriteResult) {
		for _, result := range results {
			merged = mergeResults(merged, result)
		}
		return merged
	}
	require.EqualValues(t, 3, merge(commit(1), commit(3), commit(2)).GetCommitTime().GetSeconds())
	require.Equal(t, overloaded, merge(overloaded, overloaded))
	for _, merged := range []*tessalyv1.WriteResult{merge(commit(1), overloaded, commit(2)), merge(overloaded, commit(1), overloaded)} {
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, merged.GetError().GetReason())
	}
}
