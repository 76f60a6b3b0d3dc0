package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestFenceRefusesOnlyEarlierChecksOfItsNames(t *testing.T) {
	const start, checkTime = time.Hour, int64(1000 * time.Hour)
	const deadline, later = checkTime + int64(registry.AuthorizationLifetime), start + time.Second
	var fences authorizationFences
	fences.addFences(start, clock.NewPoint(checkTime), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin", "token:revoked"}, Prefix: "team/"})
	for account, expected := range map[string]bool{"admin": true, "team/": true, "team/a": true, "admin/a": false, "team": false, "": false} {
		require.Equal(t, expected, fences.isFenced(later, &nodepb.Principal{Name: "token:valid", Account: account}, deadline, later), "account=%q", account)
	}
	admin := &nodepb.Principal{Name: "token:revoked"}
	require.False(t, fences.isFenced(later, admin, deadline+int64(time.Second), later))
	require.True(t, fences.isFenced(later, admin, deadline+int64(time.Hour), start), "a gateway's clock is ahead")
	require.False(t, fences.isFenced(start+3*fenceLifetime, admin, deadline, later))
}

func TestFenceOutlastsADeadlineThatTheClocksProlong(t *testing.T) {
	var fences authorizationFences
	bounds := clock.Interval{Latest: int64(30 * time.Second)}
	fences.addFences(0, bounds, &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}})
	for now := time.Duration(0); now < bounds.GetWidth()+registry.AuthorizationLifetime; now += time.Second {
		require.True(t, fences.isFenced(now, &nodepb.Principal{Account: "admin"}, bounds.Latest+int64(registry.AuthorizationLifetime), now), now)
	}
}

func TestRangeFenceRefusesOnlyEarlierChecksInItsRange(t *testing.T) {
	var fences authorizationFences
	bounds := clock.Interval{Latest: int64(30 * time.Second)}
	fences.addRangeFence(0, bounds, registry.NameRange{End: "b"})
	deadline := bounds.Latest + int64(registry.AuthorizationLifetime)
	for now := time.Second; now < bounds.GetWidth()+registry.AuthorizationLifetime; now += time.Second {
		for account, expected := range map[string]bool{"admin": true, "b": false, "": false} {
			require.Equal(t, expected, fences.isFenced(now, &nodepb.Principal{Account: account}, deadline, now), "account=%q now=%s", account, now)
		}
		require.False(t, fences.isFenced(now, &nodepb.Principal{Account: "admin"}, deadline+int64(now), now), "now=%s", now)
	}
}

func TestOnlyAnotherCommitRenewsAFence(t *testing.T) {
	var fences authorizationFences
	for index, step := range []struct {
		commitHash uint64
		isRenewed  bool
	}{{1, true}, {1, false}, {2, true}} {
		now := time.Duration(index) * time.Second
		fences.addFences(now, clock.NewPoint(int64(now)), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}, CommitHash: step.commitHash})
		require.Equal(t, step.isRenewed, fences.isFenced(now, &nodepb.Principal{Account: "admin"}, int64(now+registry.AuthorizationLifetime), now), "index=%d", index)
	}
}

func TestRequestsThatWithdrawNothingShareTheFenceOfAnEarlierOne(t *testing.T) {
	var fences authorizationFences
	for index, earlierTime := range []int64{10, 10, 11} {
		now := time.Duration(index) * time.Second
		fences.addFences(now, clock.NewPoint(int64(now)), &nodepb.CompleteRevocationRequest{
			Accounts: []string{"admin"}, EarlierWithdrawalTimes: map[string]int64{"admin": earlierTime}, CommitHash: uint64(index + 1),
		})
		require.Equal(t, index != 1, fences.isFenced(now, &nodepb.Principal{Account: "admin"}, int64(now+registry.AuthorizationLifetime), now), "index=%d", index)
	}
}
