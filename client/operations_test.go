package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

func TestEmptyScopeListIsNotSent(t *testing.T) {
	cluster := startMockCluster(t, "a")
	cluster.setReplies(errNotFound)
	writer := cluster.openClient(t)
	_, err := writer.Write(t.Context(), client.IssueToken{Account: "a", Scopes: []string{}})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	_, err = writer.ImportTokens(t.Context(), []client.ImportedToken{{Account: "a", SHA256: client.ComputeSHA256("secret"), Scopes: []string{}}}, client.ImportOptions{})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	require.Empty(t, cluster.getRequests())
}
