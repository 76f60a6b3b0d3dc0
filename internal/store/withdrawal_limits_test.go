package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// The write's deadline stands for one that has not passed yet.
func TestNoWriteCommitsAfterARestoreHasRemovedItsAdminToken(t *testing.T) {
	leader, scopes := startCluster(t, nil).waitForLeader(0), []string{"tessaly:write"}
	creation, issuance := buildCreateAccount("admin", nil), buildIssueToken("admin")
	creation.GetCreateAccount().Scopes, issuance.GetIssueToken().Scopes = scopes, scopes
	account := leader.write(creation)
	id, err := token.ParseID(leader.write(issuance).GetTokenId())
	require.NoError(t, err)
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.Principal = &nodepb.Principal{Name: registry.TokenPrincipalPrefix + id.String(), Account: "admin", Scopes: scopes}
	request.AuthorizationDeadline = time.Now().Add(time.Hour).UnixNano()

	leader.openRestoreJob(0, account.GetCommitTime())
	removal := &nodepb.RestoreStep_RemoveToken{RemoveToken: &nodepb.TokenRemoval{AccountUid: account.GetAccountUid(), TokenId: id[:]}}
	response, err := leader.connectRestoreApplyService().ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{
		JobId: testJobID, Steps: []*nodepb.RestoreStep{{Account: "admin", TargetUid: account.GetAccountUid(), Action: removal}},
	})
	require.NoError(t, err)
	require.Nil(t, response.GetError())
	require.EqualValues(t, 1, response.GetJobs()[0].GetReport().GetTokensRemoved())
	_, err = leader.shards.Write(newContext(t), request)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
}

func TestAlternatingRepeatsOfWithdrawalsDoNotStarveAValidToken(t *testing.T) {
	var fences authorizationFences
	hasPassed := false
	for index := range 200 {
		now := time.Duration(index) * 50 * time.Millisecond
		fences.addFences(now, clock.NewPoint(int64(now)), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}, CommitHash: uint64(index%2 + 1)})
		now += 49 * time.Millisecond
		hasPassed = hasPassed || !fences.isFenced(now, &nodepb.Principal{Account: "admin"}, int64(now+registry.AuthorizationLifetime), now)
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, hasPassed) })
}
