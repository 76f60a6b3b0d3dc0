package vault

import (
	"testing"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestTimelineReportsAShardWithoutEntriesAsAGap(t *testing.T) {
	shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	builder := newTimelineBuilder(&vaultv1.GetTimelineRequest{EndSecond: 1})
	require.NoError(t, builder.addShard(t.Context(), shard))
	require.True(t, builder.build().GetHasGap())
}
