package vault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// The copy has two entries from before a backup. The stores then started from it, and the other copy has a third entry that they lack.
func TestOfferSaysWhetherItsHistoryIsIdleSinceARollback(t *testing.T) {
	t.Parallel()
	const backupTime, lostTime, rollbackTime = int64(1000 * time.Second), int64(1005 * time.Second), int64(1020 * time.Second)
	buildEntry := func(commitTime int64, principal string, operation logentry.OperationType) *logentry.Entry {
		return &logentry.Entry{CommitTime: commitTime, Principal: principal, Operations: []*logentry.OperationRecord{{Type: operation}}}
	}
	lost := &vaultv1.WaitingShard{Sequence: 3, CommitTime: convertTime(lostTime)}
	for name, test := range map[string]struct {
		other            *vaultv1.WaitingShard
		laterPrincipal   string
		isLacked, isIdle bool
	}{
		"idle":                 {other: lost, isLacked: true, isIdle: true},
		"merged revocation":    {other: lost, laterPrincipal: "vault:a", isLacked: true, isIdle: true},
		"later write":          {other: lost, laterPrincipal: "operator:alice", isLacked: true},
		"the other copy lags":  {other: &vaultv1.WaitingShard{Sequence: 2, CommitTime: convertTime(backupTime)}},
		"the other is empty":   {other: new(vaultv1.WaitingShard)},
		"offer of other shard": {other: &vaultv1.WaitingShard{Shard: 1, Sequence: 3, CommitTime: lost.GetCommitTime()}},
	} {
		log := historytest.NewLog(0)
		log.Add(buildEntry(backupTime-1, "operator:alice", logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT))
		log.Add(buildEntry(backupTime, "operator:alice", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN))
		var discontinuities logentry.DiscontinuitiesRow
		discontinuities.AddDiscontinuity(log.GetHead(), rollbackTime)
		value, err := discontinuities.MarshalVT()
		require.NoError(t, err)
		log.Add(&logentry.Entry{CommitTime: rollbackTime, Mutations: []*logentry.Mutation{{Key: logentry.SingletonKey(logentry.KindDiscontinuities), Value: value}}})
		log.Add(buildEntry(rollbackTime+int64(time.Second), "", logentry.OperationType_OPERATION_TYPE_SWEEP))
		if test.laterPrincipal != "" {
			log.Add(buildEntry(rollbackTime+int64(2*time.Second), test.laterPrincipal, logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN))
		}
		shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
		require.NoError(t, shard.Append(t.Context(), log.Entries))

		own := &vaultv1.WaitingShard{Sequence: log.GetHead().GetSequence(), CommitTime: convertTime(log.GetHead().GetCommitTime())}
		require.NoError(t, compareOffer(t.Context(), shard, own, []*vaultv1.WaitingShard{own, test.other}), name)
		require.Equal(t, []bool{test.isLacked, test.isIdle}, []bool{own.GetLackedOfferTime() != nil, own.GetIsIdleSinceRollback()}, name)
	}
}
