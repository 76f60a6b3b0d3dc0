package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestPrefixRevocationOfAnotherShardIsMergedWithoutACommitTime(t *testing.T) {
	getMergedState := func(hasCommitTime bool) string {
		recovered, other := newFixture(t), newFixture(t)
		recovered.write(createAccount("a"))
		id := recovered.issue("a", time.Hour)
		_, recovery := recovered.loseWrites(func() {
			other.Now = recovered.Now
			other.write(revokePrefix("a"))
			recovered.write(revokePrefix("a"))
		})
		if !hasCommitTime {
			row := buildRevocation(t, logentry.NameKey(logentry.KindPrefixRevocation, "a"), other.Sequence)
			other.Commit([]*logentry.Mutation{{Key: row.GetKey(), Value: row.GetValue()}})
		}
		after, _ := registry.GetSharedLossInterval(recovery)
		require.NoError(t, registry.ScanSharedRevocations(other, after, func(row *logentry.Row) error {
			var revocation logentry.RevocationRow
			require.NoError(t, revocation.UnmarshalVT(row.GetValue()))
			recovered.mergeBoundedRevocation(row, revocation.GetCommitTime())
			return nil
		}))
		return recovered.getToken(id).GetState().String()
	}
	require.Equal(t, stateRevoked.String(), getMergedState(true))
	state := getMergedState(false)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateRevoked.String(), state) })
}
