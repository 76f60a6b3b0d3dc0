package multiraft

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallOfAnEarlierReleaseIsRefusedOnceAllAreUpgraded(t *testing.T) {
	t.Parallel()
	var areAllUpgraded atomic.Bool
	c := startGroup(t, 3, func(options *Options) {
		options.AreAllUpgraded = areAllUpgraded.Load
		options.AuthorizeStore = func(context.Context, uint64) error { return nil }
	})
	c.waitForConvergence(testGroup, 1, 2, 3)
	receiver, header := c.stores[1].host, c.stores[2].host.newHeader(1)
	areAllUpgraded.Store(true)
	require.NoError(t, receiver.checkHeader(t.Context(), header))
	header.ProcessId = 0
	require.ErrorContains(t, receiver.checkHeader(t.Context(), header), "runs an earlier release")
	areAllUpgraded.Store(false)
	require.NoError(t, receiver.checkHeader(t.Context(), header))
}
