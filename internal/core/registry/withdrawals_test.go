package registry_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// A gateway fences only the accounts that its own results name. The first request's gateway may be slow, or have crashed.
func TestSecondOfTwoOverlappingWithdrawalsRequestsAFence(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.submit(operator, "", createAccount("admin", "tessaly:write")).Results[0].GetError())
	require.Equal(t, "admin", f.submit(operator, "", setScopes("admin")).Results[0].GetWithdrawnAccount())
	second := f.submit(operator, "", deleteAccount("admin")).Results[0]
	require.Nil(t, second.GetError())
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "admin", second.GetWithdrawnAccount()) })
}
