package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaggingStoreCampaignsOnlyIfNoOtherCanServe(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	waitForCampaignRule := func(leaderlessTicks int64, expected bool) {
		waitUntil(t, "the campaign rule has the expected result", func() bool {
			replica := c.stores[2].getReplica()
			replica.mutex.Lock()
			defer replica.mutex.Unlock()
			require.NotNil(t, replica.node)
			previous := replica.elector.leaderlessTicks
			defer func() { replica.elector.leaderlessTicks = previous }()
			replica.elector.leaderlessTicks = leaderlessTicks
			return replica.elector.mayCampaign() == expected
		})
	}
	c.moveLeader(testGroup, 2)
	c.stores[2].isLagging.Store(true)
	waitForCampaignRule(0, false)
	// Its log may be the only one that can win.
	waitForCampaignRule(maxLeaderlessTicks+1, true)

	c.stores[1].isLagging.Store(true)
	c.stores[3].cannotLead.Store(true)
	waitForCampaignRule(0, true)
}
