package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
)

// The first attempt would get no answer, after which no gateway's rejection settles the outcome.
func TestOversizedWritesAreRejectedWithoutAnAttempt(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.setReplies(errUnavailable, errDenied)
	c, document := cluster.openClient(t), make([]byte, registry.MaxDocumentSize)
	requireRejected := func(err error, expectedMessage string) {
		t.Helper()
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "%v", err)
		require.ErrorContains(t, err, expectedMessage)
		require.Empty(t, cluster.getRequests())
	}
	for _, testCase := range []struct {
		count           int
		document        []byte
		expectedMessage string
	}{
		{registry.MaxBatchSize / len(document), document, "expected at most 8388608"},
		{registry.MaxBatchOperations + 1, nil, "expected 1 to 10000"},
	} {
		operations := slices.Repeat([]client.Operation{client.CreateAccount{Name: "a", Document: testCase.document}}, testCase.count)
		results, err := c.WriteBatch(t.Context(), operations)
		requireRejected(err, testCase.expectedMessage)
		requireRejected(results[testCase.count-1].Err, testCase.expectedMessage)

		tokens := slices.Repeat([]client.ImportedToken{{Account: "a", SHA256: client.ComputeSHA256("a"), Document: testCase.document}}, testCase.count)
		importResults, err := c.ImportTokens(t.Context(), tokens, client.ImportOptions{})
		requireRejected(err, testCase.expectedMessage)
		requireRejected(importResults[testCase.count-1].Err, testCase.expectedMessage)
	}
	_, err := c.Write(t.Context(), client.CreateAccount{Name: "a", Document: make([]byte, registry.MaxRequestSize)})
	requireRejected(err, "expected at most 2097152")
}
