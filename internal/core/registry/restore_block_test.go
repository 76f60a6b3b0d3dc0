package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestFinishedShardKeepsTheBlockUntilItIsEnded(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("pay/a"))
	id, payments := f.issue("pay/a", longLifetime), &tessalyv1.KeyRange{Prefix: "pay/"}
	blockedOperator := &nodepb.Principal{Name: "operator:blocked", Operator: true}
	f.openJob(operator, "job", payments, admin.GetName(), blockedOperator.GetName())
	f.commitRestoreCall(registry.FinishRestoreJob(f, f.GetEnvironment(), &nodepb.FinishRestoreJobRequest{JobId: "job", KeepBlock: true}))
	for _, operation := range (operations{deleteAccount("pay/a"), deleteToken(id), revokeToken(id), revokeAccount("pay/a")}) {
		f.requireOutcome(permissionDenied, admin, operation)
	}
	f.requireOutcome(permissionDenied, blockedOperator, revokePrefix("p"))
	f.requireOutcome(committed, admin, createAccount("other"))

	require.Nil(t, f.openJob(operator, "next", payments).GetError())
	f.finishJob("next")
	f.advanceTime(2 * registry.ClosedJobRetention)
	f.sweep()
	f.requireOutcome(permissionDenied, admin, deleteAccount("pay/a"))
	require.Nil(t, registry.SummarizeRestoreJobs(f.getJobs("")).GetCloseTime())

	require.Equal(t, jobFinished, f.cancelJob("job").GetJobs()[0].GetState())
	f.requireOutcome(committed, admin, deleteAccount("pay/a"))
	require.Zero(t, f.Rows.Count(logentry.KindRestoreFences))
}

func TestRestoreRecreatesNoTokenOfABlockedTokensAccount(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("job", writeScope))
	blocked, sibling := f.issue("job", time.Hour, writeScope), f.issue("job", time.Hour, writeScope)
	target := maps.Clone(f.Rows)
	f.write(deleteToken(sibling))
	f.openJob(operator, "job", nil, "token:"+blocked)
	requireReport(t, &tessalyv1.RestoreReport{
		KeptWriteCount: 1, KeptWrites: []*tessalyv1.KeptWrite{{Account: "job", TokenId: sibling, Field: "deleted"}},
	}, f.completeJob("job", target))
	require.Nil(t, f.getToken(sibling))
}
