package registry_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// See journal/bug-rotation-during-restore-regains-scope.md.
func TestTokenRotatedDuringARestoreRegainsNoWithdrawnScope(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("pay/ledger", "transfer", "tessaly:check"))
	target := maps.Clone(f.Rows)
	tokenID := f.issue("pay/ledger", time.Hour, "transfer")
	f.write(setScopes("pay/ledger"))

	f.openJob(operator, "job", nil)
	replacementID := f.generateID("pay/ledger", time.Hour)
	f.requireOutcome(committed, newClient("tessaly:write:pay/", "tessaly:revoke:pay/"), rotateToken(tokenID, replacementID))
	hasTransferScope := func() bool {
		replacement := f.getToken(replacementID)
		return replacement.GetState() == stateActive && slices.Contains(replacement.GetScopes(), "transfer") &&
			slices.Contains(f.getAccount("pay/ledger").GetScopes(), "transfer")
	}
	require.False(t, hasTransferScope())

	f.completeJob("job", target)
	require.Contains(t, f.getAccount("pay/ledger").GetScopes(), "transfer")
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.False(t, hasTransferScope(), "token_id=%s has scope=transfer, which it had neither at the target time nor before the job's steps", replacementID)
	})
}
