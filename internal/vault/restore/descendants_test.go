package restore

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
)

// generateDescendantRows returns an account that has only the scope "read", with 12 chains of three tokens, and the same state without
// half of the tokens.
func generateDescendantRows(t *testing.T, random *rand.Rand) (target, current registrytest.Rows) {
	target, current = registrytest.Rows{}, registrytest.Rows{}
	putRow := func(key []byte, row interface{ MarshalVT() ([]byte, error) }, isLive bool) {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		if target[string(key)] = value; isLive {
			current[string(key)] = value
		}
	}
	uid := token.BuildUID(token.SlotOf("a"), 1<<20)
	putRow(logentry.NameKey(logentry.KindAccount, "a"), &logentry.AccountRow{Uid: uid, Scopes: []string{"read"}, Revision: 1}, true)
	for range 12 {
		var ancestorIDs [][]byte
		for range 3 {
			_, id := token.Generate(token.SlotOf("a"), token.ExpiryAt(time.Now().Add(time.Hour)))
			row := &logentry.TokenRow{AncestorIds: ancestorIDs, CreatedSequence: 1, Revision: 1}
			if len(ancestorIDs) > 0 {
				row.Scopes = [][]string{nil, {"read"}, {"read", "transfer"}, {"write"}}[random.IntN(4)]
			}
			putRow(logentry.TokenKey(logentry.KindToken, "a", uid, id), row, random.IntN(2) == 0)
			ancestorIDs = append(ancestorIDs, id[:])
		}
	}
	return target, current
}

// The steps must equal those of a naive search for descendants, whatever their source and the size of the index.
func TestStepsListWithdrawnScopesOfDescendants(t *testing.T) {
	parentCount := 0
	for seed := range uint64(8) {
		target, current := generateDescendantRows(t, rand.New(rand.NewPCG(seed, 0)))
		shard, targetTime := archiveStates(t, target, target, current)
		expected := registrytest.ComputeRestoreSteps(t, target, current, registry.NameRange{End: "c"})
		for _, step := range expected {
			if action := step.GetRestoreToken(); len(action.GetRow().GetScopes()) == 0 && len(action.GetWithdrawnScopes()) > 0 {
				parentCount++
			}
		}
		for _, usesLiveRows := range []bool{false, true} {
			for _, parentLimit := range []int{1, 4, maxIndexedParents} {
				leader := &mockLeader{rows: current, streamErr: io.EOF}
				sender := newTestTransfer(t, shard, targetTime, leader, usesLiveRows)
				sender.maxIndexedParents = parentLimit
				require.NoError(t, sender.run(t.Context(), ""))
				require.Equal(t, encodeSteps(t, expected), encodeSteps(t, leader.steps), "seed=%d uses_live_rows=%t parent_limit=%d", seed, usesLiveRows, parentLimit)
			}
		}
	}
	require.Positive(t, parentCount)
}
