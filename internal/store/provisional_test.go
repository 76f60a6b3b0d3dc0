package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestProvisionalWriteSucceedsOrLeavesNoResult(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	term := leader.store.ReadConfirmableTerm(0)
	sendWrite := func(account, scope string, term uint64) (*nodepb.WriteResponse, error) {
		request := buildRequest(t, buildCreateAccount("account", nil))
		request.Principal = &nodepb.Principal{Name: "token:admin", Account: account, Scopes: []string{scope}}
		request.RequestId, request.AuthorizationTerm, request.IsProvisional = "request", term, true
		request.AuthorizationDeadline = time.Now().Add(registry.AuthorizationLifetime).UnixNano()
		_, err := leader.shards.CompleteRevocation(newContext(t), &nodepb.CompleteRevocationRequest{Accounts: []string{"revoked"}})
		require.NoError(t, err)
		return leader.shards.Write(newContext(t), request)
	}
	_, err := sendWrite("admin", "tessaly:write", term+1)
	requireCode(t, codes.Unauthenticated, err)
	_, err = sendWrite("admin", "tessaly:revoke", term)
	requireCode(t, codes.Unauthenticated, err)
	_, err = sendWrite("revoked", "tessaly:write", term)
	requireCode(t, codes.Unauthenticated, err)
	response, err := sendWrite("admin", "tessaly:write", term)
	require.NoError(t, err)
	require.Nil(t, response.GetResults()[0].GetError())
}
