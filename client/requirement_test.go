package client_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

// The mock ignores requirements, as a gateway of the first release does. It grants the scopes read and write.
func TestRequirementHoldsAtAGatewayThatIgnoresIt(t *testing.T) {
	c := startMockCluster(t, "a").openClient(t)
	for _, testCase := range []struct {
		scopes         []string
		audience       string
		expectedReason client.InvalidReason
	}{
		{[]string{"write", "read"}, "a", 0},
		{[]string{"read", "admin"}, "", client.InvalidInsufficientScope},
		{nil, "b", client.InvalidWrongAudience},
	} {
		requirement, err := client.NewRequirement(testCase.scopes, testCase.audience)
		require.NoError(t, err)
		result, err := c.CheckRequired(t.Context(), "valid", requirement)
		require.NoError(t, err)
		require.Equal(t, []any{testCase.expectedReason == 0, testCase.expectedReason}, []any{result.Valid, result.Reason})
	}
}

func TestMalformedRequirementIsRejected(t *testing.T) {
	for _, scopes := range [][]string{{""}, {"a", ""}, {"a b"}, strings.Fields(strings.Repeat("a ", 65))} {
		_, err := client.NewRequirement(scopes, "")
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "scopes=%q", scopes)
	}
}

// A full batch of the largest requirements would take 8 MiB, twice what the mock accepts.
func TestLargestRequirementsFitTheirMessages(t *testing.T) {
	var scopes []string
	for index := range 64 {
		scopes = append(scopes, fmt.Sprintf("%0255d", index))
	}
	requirement, err := client.NewRequirement(scopes, "")
	require.NoError(t, err)
	// The last check waits for 32 MiB of requests, which can outlast testTimeout under the race detector.
	c := startMockCluster(t, "a").openClient(t, func(options *client.Options) { options.CheckTimeout = 10 * testTimeout })
	var checks sync.WaitGroup
	for range 2000 {
		checks.Add(1)
		c.CheckRequiredAsync("valid", requirement, client.CheckHandlerFunc(func(result client.CheckResult, err error) {
			defer checks.Done()
			assert.NoError(t, err)
			assert.Equal(t, client.InvalidInsufficientScope, result.Reason)
		}))
	}
	checks.Wait()
}
