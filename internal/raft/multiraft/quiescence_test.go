package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tessaly/registry/internal/nodepb"
)

func newListingReport(term, commitIndex uint64) *storeHealth {
	return decodeHealth(&nodepb.StoreHealth{Groups: []uint32{testGroup}, Terms: []uint64{term}, CommitIndexes: []uint64{commitIndex}})
}

func TestFollowerNeedsHeartbeatsUnlessItsReportIsCurrent(t *testing.T) {
	t.Parallel()
	const followerID, term, lastIndex = 2, 5, 9
	current, expired := newListingReport(term, lastIndex), newListingReport(term, lastIndex)
	expired.receiveTime = expired.receiveTime.Add(-maxListingTicks * testTimeout)
	matched := tracker.Progress{State: tracker.StateReplicate, Match: lastIndex}
	for name, test := range map[string]struct {
		report   *storeHealth
		progress tracker.Progress
	}{
		"current":              {current, matched},
		"no report":            {nil, matched},
		"earlier release":      {decodeHealth(&nodepb.StoreHealth{}), matched},
		"malformed list":       {decodeHealth(&nodepb.StoreHealth{Groups: []uint32{testGroup}}), matched},
		"expired report":       {expired, matched},
		"other term":           {newListingReport(term-1, lastIndex), matched},
		"lost commit index":    {newListingReport(term, lastIndex-1), matched},
		"lost acknowledgement": {current, tracker.Progress{State: tracker.StateReplicate, Match: lastIndex - 1}},
		"probed":               {current, tracker.Progress{State: tracker.StateProbe, Match: lastIndex}},
		"learner":              {current, tracker.Progress{State: tracker.StateReplicate, Match: lastIndex, IsLearner: true}},
	} {
		host := &Host{tickInterval: testTimeout, peers: map[uint64]*peer{followerID: {}}}
		host.peers[followerID].health.Store(test.report)
		tested := elector{
			replica: &Replica{host: host, group: testGroup, leadership: Leadership{Term: term}}, responseTicks: map[uint64]int64{},
			recentLastIndexes: [...]uint64{lastIndex, lastIndex, lastIndex, lastIndex},
		}
		require.Equal(t, name == "current", tested.observeFollowerReport(followerID, &test.progress), name)
	}
}

func TestLeaderReportCountsOnceAndOnlyInItsTerm(t *testing.T) {
	t.Parallel()
	const term = 5
	tested, current := elector{replica: &Replica{group: testGroup, leadership: Leadership{Term: term}}}, newListingReport(term, 0)
	for index, report := range []*storeHealth{current, current, newListingReport(term-1, 0), nil} {
		tested.silentTicks = 1
		tested.observeLeaderReport(report)
		require.Equal(t, index == 0, tested.silentTicks == 0, "index=%d", index)
	}
}

// The leader's store goes on sending health reports, and its streams stay open.
func TestQuiescentGroupReplacesAStoppedLeaderOnARunningStore(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	var leader *testStore
	waitUntil(t, "the leader and both followers list the group", func() bool {
		var term uint64
		leader, term = c.waitForLeader(testGroup)
		isListed := func(report *storeHealth) bool { return report != nil && report.groups[testGroup].term == term }
		for _, s := range c.stores {
			if s != leader && (!isListed(leader.host.getHealth(s.id)) || !isListed(s.host.getHealth(leader.id))) {
				return false
			}
		}
		return true
	})
	leader.getReplica().stop()
	c.waitForConvergence(testGroup, leader.id%3+1, (leader.id+1)%3+1)
}
