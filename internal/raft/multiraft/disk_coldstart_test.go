package multiraft

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

// coldReplies lists the stores that reply to store 1, by the state of their replicas.
type coldReplies struct {
	comparedIDs, uncomparedIDs []uint64
	// unverifiedIDs have a record that says compared, which may be a backup's.
	unverifiedIDs []uint64
}

func (c coldReplies) addRound(q *verification, round int, report *nodepb.ReplicaReport) {
	for _, storeID := range slices.Concat(c.comparedIDs, c.uncomparedIDs, c.unverifiedIDs) {
		reply := proto.CloneOf(report)
		reply.Verified, reply.Uncompared = !slices.Contains(c.unverifiedIDs, storeID), slices.Contains(c.uncomparedIDs, storeID)
		q.addReport(storeID, round, reply)
	}
}

func newColdVerification(report *nodepb.ReplicaReport) *verification {
	q := newVerification(1, report, shareTestZone)
	q.hasColdStarts = true
	return q
}

func (c coldReplies) canComplete(report *nodepb.ReplicaReport) bool {
	q := newColdVerification(report)
	for round := range verificationRoundCount {
		c.addRound(q, round, report)
	}
	return q.isComplete()
}

func TestVerificationProtectsLostWrites(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount uint64
		replies    coldReplies
		isComplete bool
	}{
		"two of three reboot":                      {3, coldReplies{[]uint64{2}, []uint64{3}, nil}, true},
		"one of five reboots, and one is silent":   {5, coldReplies{[]uint64{2, 3, 4}, nil, nil}, true},
		"two of five reboot, and one is silent":    {5, coldReplies{[]uint64{3, 4}, []uint64{2}, nil}, false},
		"three of five reboot, and one is silent":  {5, coldReplies{[]uint64{4}, []uint64{2, 3}, nil}, true},
		"a zone of six reboots, and one is silent": {6, coldReplies{[]uint64{2, 3, 5}, []uint64{4}, nil}, true},
		"three of six reboot, and one is silent":   {6, coldReplies{[]uint64{3, 6}, []uint64{2, 4}, nil}, false},
		"the same, with records from backups":      {6, coldReplies{[]uint64{3, 6}, nil, []uint64{2, 5}}, false},
		"three of six reboot, and all reply":       {6, coldReplies{[]uint64{3, 5, 6}, []uint64{2, 4}, nil}, true},
		"four of six reboot, and one is silent":    {6, coldReplies{[]uint64{3}, []uint64{2, 4, 5}, nil}, true},
		"one of nine reboots during an outage":     {9, coldReplies{[]uint64{2, 4, 5, 7, 8}, nil, nil}, true},
		"two of nine reboot during an outage":      {9, coldReplies{[]uint64{4, 5, 7, 8}, []uint64{2}, nil}, false},
		"five of nine reboot during an outage":     {9, coldReplies{[]uint64{8}, []uint64{2, 4, 5, 7}, nil}, true},
	} {
		require.Equal(t, test.isComplete, test.replies.canComplete(buildTestReport(test.voterCount, 2, 5)), name)
	}
}

func TestUncomparedMajorityMustLastBothRounds(t *testing.T) {
	report := buildTestReport(6, 2, 5)
	q := newColdVerification(report)
	coldReplies{comparedIDs: []uint64{2}, uncomparedIDs: []uint64{3, 4, 5}}.addRound(q, 0, report)
	require.Equal(t, 1, q.round)
	coldReplies{comparedIDs: []uint64{5}, uncomparedIDs: []uint64{2, 3, 4}}.addRound(q, 1, report)
	require.False(t, q.isComplete())
}

// Stores 1, 2 and the silent 5 may have committed alone after the demotion of store 6.
func TestDemotionThatOneVoterReportsProtectsLostWrites(t *testing.T) {
	report, replies := buildTestReport(6, 2, 5), coldReplies{comparedIDs: []uint64{3, 4, 6}, uncomparedIDs: []uint64{2}}
	require.True(t, replies.canComplete(report))
	report.Pending = []*nodepb.VoterSet{{Index: 4, IncomingStoreIds: []uint64{1, 2, 3, 4, 5}}}
	require.False(t, replies.canComplete(report))
}

// Store 1 and just enough others commit. Those others then return to backups, and the remaining voters lag.
func TestRolledBackVotersWaitForALateVoter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rolledBackIDs, laggingIDs []uint64
		withdraws                 bool
	}{
		"five voters":              {[]uint64{2, 3}, []uint64{4, 5}, false},
		"six voters":               {[]uint64{2, 4, 5}, []uint64{3, 6}, false},
		"six voters that withdraw": {[]uint64{2, 4, 5}, []uint64{3, 6}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var c *testCluster
			var isRolledBack atomic.Bool
			var requestCount atomic.Int64
			otherIDs := slices.Concat(test.rolledBackIDs, test.laggingIDs)
			voters := sortUnique(append([]uint64{1}, otherIDs...))
			c = newTestCluster(t, len(voters), func(options *Options) {
				options.ShareZone, options.HasColdStarts = shareTestZone, func(uint32) bool { return true }
				options.WithdrawComparison = func(uint32) {
					if isRolledBack.Load() {
						requestCount.Add(1)
					}
				}
			})
			c.bootstrap(testGroup, voters...)
			c.waitForConvergence(testGroup, voters...)
			images := map[uint64]diskImage{}
			for _, storeID := range voters {
				c.stores[storeID].getReplica().SetCompared(true)
				require.NoError(t, c.stores[storeID].host.log.WaitDurable())
				images[storeID] = c.stores[storeID].copyDisk()
			}
			for _, storeID := range test.laggingIDs {
				c.stores[storeID].stop()
			}
			c.commit(testGroup, "revocation")
			c.stores[1].stop()
			for _, storeID := range test.rolledBackIDs {
				c.stores[storeID].restoreDisk(images[storeID])
			}
			isRolledBack.Store(true)
			for _, storeID := range otherIDs {
				c.stores[storeID].start()
			}
			hasVerified := func(storeID uint64) bool { return c.stores[storeID].getReplica().IsVerified() }
			waitUntil(t, "the verification asks for a withdrawal", func() bool {
				return requestCount.Load() > 0 || slices.ContainsFunc(test.rolledBackIDs, hasVerified)
			})
			require.False(t, slices.ContainsFunc(test.rolledBackIDs, hasVerified))
			if test.withdraws {
				c.stores[test.laggingIDs[0]].getReplica().SetCompared(false)
				c.commit(testGroup, "later")
				return
			}
			c.stores[1].start()
			require.Contains(t, c.waitForConvergence(testGroup, voters...), "revocation")
		})
	}
}
