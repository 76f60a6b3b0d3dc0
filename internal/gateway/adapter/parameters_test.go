package adapter

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func TestRequirementAllocatesNothing(t *testing.T) {
	var parameters checkParameters
	response := &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Scopes: []string{"a:b", "c", "d"}, Audiences: []string{"e"}}
	var queryErr, validationErr error
	require.Zero(t, testing.AllocsPerRun(100, func() {
		parameters.reset()
		queryErr = parameters.addQuery("scope=a%3Ab+c&scope=d&audience=e&trust_send_time=true", "")
		validationErr = parameters.getRequirement().Validate()
		parameters.getRequirement().Apply(response)
	}))
	require.NoError(t, queryErr)
	require.NoError(t, validationErr)
	require.True(t, response.GetRequirementMet())
}

func FuzzUnescapeParameter(f *testing.F) {
	for _, seed := range []string{"a%3Ab+c", "%", "%4", "%+4", "%_4", "%4g", "%ff%00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, expectedErr := url.QueryUnescape(text)
		actual, err := new(checkParameters).unescape(text)
		require.Equal(t, []any{expected, expectedErr}, []any{actual, err})
	})
}
