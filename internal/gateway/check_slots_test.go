package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamSlotsMissNoRelease(t *testing.T) {
	const slotCount = maxWaitingChecks / 2
	var slots streamSlots
	for range 10_000 {
		require.NoError(t, slots.acquire(t.Context(), slotCount))
		require.LessOrEqual(t, slots.usedCount.Load(), int64(maxWaitingChecks))
		go slots.release(slotCount)
	}
	require.NoError(t, slots.acquire(t.Context(), maxWaitingChecks))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, slots.acquire(ctx, 1), context.Canceled)
}
