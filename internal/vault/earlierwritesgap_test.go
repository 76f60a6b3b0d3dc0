package vault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestSearchForEarlierWritesReportsAGap(t *testing.T) {
	options, log := historytest.NewOptions(t), historytest.NewLog(0)
	log.Add(&logentry.Entry{CommitTime: options.Clock.Now().UnixNano()})
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	require.NoError(t, shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(func([]*logentry.Row, error) bool) {})))
	specification := &tessalyv1.RestoreSpecification{TargetTime: convertTime(log.GetHead().GetCommitTime()), ChangedByPrincipal: "client:job"}
	found, err := findEarlierWrites(t.Context(), shard, specification, registry.NameRange{}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	require.Equal(t, specification.GetTargetTime().AsTime(), found.GetSearchedSince().AsTime())
}
