package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestAccountOfABlockedTokenStaysDisabledAfterTheSweepOfThatToken(t *testing.T) {
	encodeRow := func(row interface{ MarshalVT() ([]byte, error) }) []byte {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		return value
	}
	_, idText := client.GenerateToken("a", time.Unix(1<<30, 0))
	id, err := token.ParseID(idText)
	require.NoError(t, err)
	uid, accountKey := token.BuildUID(token.SlotOf("a"), 1<<20), string(logentry.NameKey(logentry.KindAccount, "a"))
	live := registrytest.Rows{accountKey: encodeRow(&logentry.AccountRow{Uid: uid, Disabled: true})}
	shard, targetTime := archiveStates(t, registrytest.Rows{
		accountKey: encodeRow(&logentry.AccountRow{Uid: uid}),
		string(logentry.IDKey(logentry.KindTokenMarker, id)): encodeRow(&logentry.TokenMarkerRow{Account: "a", AccountUid: uid}),
	}, live)
	leader := newMockJobLeader(shard, targetTime, nil)
	leader.job.Specification.BlockedPrincipals = []string{"token:" + idText}
	leader.runJob(t, shard)

	live[string(logentry.NameKey(logentry.KindRestoreJob, "job"))] = encodeRow(&logentry.RestoreJobRow{JobId: "job"})
	live[string(logentry.SingletonKey(logentry.KindRestoreFences))] = encodeRow(&logentry.RestoreFencesRow{
		Fences: []*logentry.RestoreFence{{JobId: "job", Sequence: 2, BlockedPrincipals: leader.job.GetSpecification().GetBlockedPrincipals()}},
	})
	outcome, err := registry.ApplyRestoreSteps(live, registry.Environment{Sequence: 3}, &nodepb.ApplyRestoreStepsRequest{JobId: "job", Steps: leader.steps})
	require.NoError(t, err)
	report := outcome.Response.GetJobs()[0].GetReport()
	require.Zero(t, report.GetAccountsReverted())
	require.EqualValues(t, 1, report.GetKeptWriteCount())
}
