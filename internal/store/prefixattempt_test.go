package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestReplayedPrefixRevocationHasTheNonceOfItsFirstCall(t *testing.T) {
	cluster := startCluster(t, nil)
	revocation := &tessalyv1.Operation_RevokePrefix{RevokePrefix: &tessalyv1.RevokePrefixRequest{Prefix: "app/"}}
	for _, nonce := range []uint64{7, 8} {
		request := buildRequest(t, &tessalyv1.Operation{Kind: revocation})
		request.RequestId, request.AttemptNonce = "revoke", nonce
		var response *nodepb.WriteResponse
		waitUntil(t, "a leader has answered", func() bool {
			response, _ = cluster.waitForLeader(0).shards.Write(newContext(t), request)
			return response != nil
		})
		require.EqualValues(t, 7, response.GetResults()[0].GetAttemptNonce())
	}
}
