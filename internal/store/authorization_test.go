package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestWriteAfterItsAuthorizationDeadlineIsNotEvaluated(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.AuthorizationDeadline = time.Now().Add(-time.Second).UnixNano()
	_, err := leader.shards.Write(newContext(t), request)
	requireCode(t, codes.Unavailable, err)

	request.AuthorizationDeadline = time.Now().Add(time.Hour).UnixNano()
	response, err := leader.shards.Write(newContext(t), request)
	require.NoError(t, err)
	require.Nil(t, response.GetResults()[0].GetError())
}

func TestWriteThatWasAuthorizedBeforeARevocationIsNotEvaluated(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.Principal = &nodepb.Principal{Name: "token:admin", Account: "admin", Scopes: []string{"tessaly:write"}}
	request.AuthorizationDeadline = time.Now().Add(registry.AuthorizationLifetime).UnixNano()
	_, err := leader.shards.CompleteRevocation(newContext(t), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}})
	require.NoError(t, err)
	_, err = leader.shards.Write(newContext(t), request)
	requireCode(t, codes.Unavailable, err)
}

func TestWriteThatWasAuthorizedInAnEarlierTermIsNotEvaluated(t *testing.T) {
	c := startCluster(t, nil)
	leader := c.waitForLeader(0)
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.AuthorizationDeadline, request.AuthorizationTerm = time.Now().Add(time.Hour).UnixNano(), leader.store.ReadConfirmableTerm(0)
	other := c.listOtherNodes(leader)[0]
	c.transferLeadership(leader, other)
	c.transferLeadership(other, leader)
	_, err := leader.shards.Write(newContext(t), request)
	requireCode(t, codes.Unavailable, err)

	waitUntil(t, "a write of the current term commits", func() bool {
		current := c.waitForLeader(0)
		request.AuthorizationTerm = current.store.ReadConfirmableTerm(0)
		response, err := current.shards.Write(newContext(t), request)
		return err == nil && response.GetResults()[0].GetError() == nil
	})
}

func TestWriteFromBeforeABackwardClockStepIsNotEvaluated(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.ArrivalTime = time.Now().Add(time.Hour).UnixNano()
	_, err := leader.shards.Write(newContext(t), request)
	require.ErrorContains(t, err, "ahead of the clocks")
}
