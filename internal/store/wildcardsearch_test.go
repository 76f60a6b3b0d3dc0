package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

var lostDigest = token.Digest{1}

func (n *testNode) issueTokensWithLostDigest(account string, count int) (ids []token.ID) {
	t, firstExpiry := n.cluster.t, token.ExpiryAt(time.Now().Add(time.Hour))
	operations := make([]*tessalyv1.Operation, count)
	for index := range operations {
		ids, operations[index] = append(ids, lostDigest.BuildID(token.SlotOf(account), firstExpiry+token.Expiry(index))), buildIssueToken(account)
		operations[index].GetIssueToken().TokenId = ids[index].String()
	}
	response, err := n.shards.Write(newContext(t), buildRequest(t, operations...))
	require.NoError(t, err)
	require.Nil(t, response.GetResults()[count-1].GetError())
	return ids
}

func (n *testNode) requireLostWildcardRevokes(ids []token.ID) registrytest.Rows {
	t := n.cluster.t
	response, err := n.connectRestoreApplyService().ApplyLostRevocations(metadata.AppendToOutgoingContext(newContext(t), copyHeader, "a"), &nodepb.ApplyLostRevocationsRequest{
		JobId: testJobID, Revocations: []*logentry.Row{{Key: logentry.IDKey(logentry.KindTokenRevocation, lostDigest.BuildWildcardID())}},
	})
	require.NoError(t, err)
	require.Nil(t, response.GetError())
	n.store.SetApplyDelay(0)
	rows := n.readRowsAt(n.write(buildCreateAccount("last", nil)).GetRevision())
	require.Equal(t, len(ids)+1, rows.Count(logentry.KindTokenRevocation))
	return rows
}

func TestLostWildcardRevokesATokenThatIsNotAppliedYet(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	leader.openRestoreJob(0, leader.write(buildCreateAccount("account", nil)).GetCommitTime())
	leader.store.SetApplyDelay(time.Hour)
	leader.requireLostWildcardRevokes(leader.issueTokensWithLostDigest("account", 1))
}

// One entry cannot hold the revocations of 56,000 tokens.
func TestLostWildcardRevokesManyTokensInSeveralEntries(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	leader.openRestoreJob(0, leader.write(buildCreateAccount("account", nil)).GetCommitTime())
	ids := leader.issueTokensWithLostDigest("account", 2500)
	rows := leader.requireLostWildcardRevokes(ids)
	rowsBySequence := map[string]bool{}
	for _, id := range ids {
		rowsBySequence[string(rows[string(logentry.IDKey(logentry.KindTokenRevocation, id))])] = true
	}
	require.Greater(t, len(rowsBySequence), 1)
}
