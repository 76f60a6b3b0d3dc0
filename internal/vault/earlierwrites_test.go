package vault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestEarlierWritesAreFoundInTheWholeHistory(t *testing.T) {
	options, log := historytest.NewOptions(t), historytest.NewLog(0)
	start := options.Clock.Now().Add(-100 * time.Hour)
	for index, write := range []struct {
		principal, name string
		operation       logentry.OperationType
	}{
		{"client:other", "pay/a", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN},
		{"client:job", "payroll", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN},
		{"client:job", "pay/a", logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN},
		{"client:job", "pay/a", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN},
		{"client:job", "pay/b/c", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN},
		{"client:job", "pay/a", logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT},
	} {
		log.Add(&logentry.Entry{
			CommitTime: start.Add(time.Duration(index) * 20 * time.Hour).UnixNano(), Principal: write.principal,
			Operations: []*logentry.OperationRecord{{Type: write.operation, Name: write.name}},
		})
	}
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))
	specification := &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{Prefix: "pay/"}, TargetTime: timestamppb.New(start.Add(100*time.Hour - 1)), ChangedByPrincipal: "client:job",
	}

	found, err := findEarlierWrites(t.Context(), shard, specification, registry.PrefixRange("pay/"), time.Now().Add(time.Hour))
	require.NoError(t, err)
	require.Nil(t, found.GetSearchedSince())
	require.Len(t, found.GetSeries(), 1)
	require.EqualValues(t, 2, found.GetSeries()[0].GetCount())
	require.Equal(t, start.Add(60*time.Hour).UnixNano(), found.GetSeries()[0].GetFirstCommitTime().AsTime().UnixNano())

	found, err = findEarlierWrites(t.Context(), shard, specification, registry.PrefixRange("pay/"), time.Now())
	require.NoError(t, err)
	require.WithinDuration(t, specification.GetTargetTime().AsTime(), found.GetSearchedSince().AsTime(), earlierWritesWindow)
}
