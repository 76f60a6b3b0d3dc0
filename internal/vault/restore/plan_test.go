package restore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestPlanWithoutTheClusterNamesTheGapAtWhichItEnds(t *testing.T) {
	t.Parallel()
	options, log := historytest.NewOptions(t), historytest.NewLog(0)
	for index := range 6 {
		log.Add(&logentry.Entry{CommitTime: options.Clock.Now().Add(time.Duration(index-6) * time.Second).UnixNano()})
	}
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	manager := &Manager{options: Options{FindLeader: func(uint32) (Leader, bool) { return Leader{}, false }}}
	request := &vaultv1.PlanRestoreRequest{Specification: &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{End: "c"}, TargetTime: timestamppb.New(time.Unix(0, log.Positions[1].GetCommitTime())),
	}}
	requirePlan := func(expectedLastSequence int, expectsGap bool) {
		plan, err := manager.planShard(t.Context(), shard, nil, request, nil)
		require.NoError(t, err)
		require.Equal(t, log.Positions[expectedLastSequence].GetCommitTime(), plan.GetStaleSince().AsTime().UnixNano())
		require.Equal(t, expectsGap, plan.GetHistoryIncomplete())
	}

	require.NoError(t, shard.Append(t.Context(), log.Entries[:2]))
	require.NoError(t, shard.AppendAfterGap(t.Context(), log.Entries[4:]))
	requirePlan(2, true)
	require.NoError(t, shard.Backfill(t.Context(), 2, func(yield func([][]byte, error) bool) { yield(log.Entries[2:4], nil) }))
	requirePlan(6, false)
}

func TestPlanOfSomeAccountsReadsNoOther(t *testing.T) {
	t.Parallel()
	rows := registrytest.Rows{}
	for _, name := range []string{"a/1", "a/2", "b/1", "d/outside"} {
		value, err := (&logentry.AccountRow{Uid: token.BuildUID(token.SlotOf(name), 1)}).MarshalVT()
		require.NoError(t, err)
		rows[string(logentry.NameKey(logentry.KindAccount, name))] = value
	}
	shard, targetTime := archiveStates(t, rows, registrytest.Rows{})
	manager := &Manager{options: Options{FindLeader: (&mockLeader{streamErr: io.EOF}).findLeader}}
	plan, err := manager.planShard(t.Context(), shard, nil, &vaultv1.PlanRestoreRequest{
		Specification: &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{End: "c"}, TargetTime: timestamppb.New(targetTime)},
		Accounts:      []string{"b/1", "a/1", "b/1", "absent", "d/outside"},
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"a/1", "b/1"}, plan.GetRegrantedAccounts())
}
