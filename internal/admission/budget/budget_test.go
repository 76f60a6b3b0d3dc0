package budget

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGreedyCallersLeaveMemoryForOthers(t *testing.T) {
	const limitBytes, requestBytes = 256 << 20, 64 << 10
	budget, bytesByOwner := New("reads", limitBytes), map[Owner]int64{}
	// Three principals with ten connections each take turns until all are refused.
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for index := range 30 {
			if owner := (Owner{fmt.Sprint(index % 3), index}); budget.Reserve(owner, requestBytes) == nil {
				bytesByOwner[owner], hasGrown = bytesByOwner[owner]+requestBytes, true
			}
		}
	}
	require.InDelta(t, limitBytes, budget.GetUsedBytes(), limitBytes/10)
	require.ErrorContains(t, budget.Reserve(Owner{"0", 0}, requestBytes), "memory for reads: limit=268435456")
	for owner, byteCount := range map[Owner]int64{{"other", 0}: 4 << 20, {"0", "other"}: requestBytes} {
		require.NoError(t, budget.Reserve(owner, byteCount), "%v", owner)
		budget.Release(owner, byteCount)
	}
	for owner, byteCount := range bytesByOwner {
		budget.Release(owner, byteCount)
	}
	require.Equal(t, New("reads", limitBytes), budget)
	require.Error(t, budget.Reserve(Owner{}, ComputeConnectionLimit(limitBytes)+1))
	require.NoError(t, budget.Reserve(Owner{}, ComputeConnectionLimit(limitBytes)))
}
