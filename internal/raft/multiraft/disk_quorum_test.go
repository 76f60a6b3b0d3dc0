package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

// shareTestZone puts stores 1, 4 and 7 into one zone, 2, 5 and 8 into the second, and 3, 6 and 9 into the third.
func shareTestZone(firstID, secondID uint64) bool { return firstID%3 == secondID%3 }

// collectReports returns store 1's verification after the other stores have sent report in every round.
func collectReports(report *nodepb.ReplicaReport, verifiedIDs, unverifiedIDs []uint64) *verification {
	q, verified := newVerification(1, report, shareTestZone), proto.CloneOf(report)
	verified.Verified = true
	for round := range verificationRoundCount {
		for _, storeID := range verifiedIDs {
			q.addReport(storeID, round, verified)
		}
		for _, storeID := range unverifiedIDs {
			q.addReport(storeID, round, report)
		}
	}
	return q
}

func TestVerificationQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount                 uint64
		verifiedIDs, unverifiedIDs []uint64
		isComplete                 bool
	}{
		"one of three":                           {3, []uint64{2}, nil, false},
		"both others of three":                   {3, nil, []uint64{2, 3}, true},
		"a majority of five only with itself":    {5, []uint64{2, 3}, nil, false},
		"three of five":                          {5, []uint64{4}, []uint64{2, 3}, true},
		"its zone and a silent voter of five":    {5, []uint64{2, 3}, []uint64{4}, false},
		"a power loss of five":                   {5, nil, []uint64{2, 3, 4, 5}, true},
		"three of six":                           {6, []uint64{2, 3, 4}, nil, false},
		"a power loss of six with one dead":      {6, nil, []uint64{2, 3, 4, 5}, true},
		"five of nine":                           {9, []uint64{2, 4, 5, 7, 8}, nil, true},
		"its zone and two silent voters of nine": {9, []uint64{2, 3, 5, 6}, []uint64{4, 7}, false},
		"a power loss of nine with one dead":     {9, nil, []uint64{2, 3, 4, 5, 6, 7, 8}, true},
	} {
		q := collectReports(buildTestReport(test.voterCount, 2, 5), test.verifiedIDs, test.unverifiedIDs)
		require.Equal(t, test.isComplete, q.isComplete(), name)
	}
}

// Stores 1, 6 and 7 are a majority of the next voters, and may have committed alone.
func TestVerificationNeedsAMajorityOfEachVoterSet(t *testing.T) {
	previous, next := buildTestReport(6, 2, 5).Applied, []uint64{1, 2, 3, 6, 7}
	for name, report := range map[string]*nodepb.ReplicaReport{
		"joint":   {Applied: Configuration{Voters: next, OutgoingVoters: previous.StoreIds}.toVoterSet(4)},
		"pending": {Applied: previous, Pending: []*nodepb.VoterSet{{Index: 4, StoreIds: []uint64{7}, IncomingStoreIds: next}}},
	} {
		require.False(t, collectReports(report, []uint64{2, 3, 4, 5}, nil).isComplete(), name)
		require.False(t, collectReports(report, []uint64{2, 3, 6, 7}, nil).isComplete(), "%s, without a majority of the previous set", name)
		require.True(t, collectReports(report, []uint64{2, 3, 4, 5, 7}, nil).isComplete(), name)
		for _, set := range append(report.Pending, report.Applied) {
			set.IncomingStoreIds, set.OutgoingStoreIds = nil, nil
		}
		require.False(t, collectReports(report, []uint64{2, 3, 4, 5, 7}, nil).isComplete(), "%s, without the separate sets", name)
	}
}

func TestResumptionHearsFromEveryMajorityOfTheOtherVoters(t *testing.T) {
	for voterCount, replyCount := range map[uint64]uint64{2: 1, 3: 1, 5: 2, 6: 2, 9: 4} {
		report := buildTestReport(voterCount, 2, 5)
		q := newVerification(1, report, shareTestZone)
		q.isResuming = true
		for index := range replyCount {
			require.False(t, q.canResume(), "voter_count=%d reply_count=%d", voterCount, index)
			q.addReport(2+index, 0, report)
		}
		require.True(t, q.canResume(), "voter_count=%d", voterCount)
	}
}

func TestVerificationRestartsWithoutTheFailedSourceOfItsTail(t *testing.T) {
	for voterCount, isExpected := range map[uint64]bool{3: false, 6: true} {
		report := buildTestReport(voterCount, 2, 5)
		q := collectReports(report, report.Applied.StoreIds[1:], nil)
		q.tail = &tailCopy{isUnable: map[uint64]bool{}, hasFailed: map[uint64]bool{}}
		for _, storeID := range report.Applied.StoreIds {
			q.tail.isUnable[storeID] = storeID != 2
		}
		require.False(t, q.shouldRestartWithoutSources(), "the call to store 2 is in progress")
		q.tail.hasFailed[2] = true
		require.Equal(t, isExpected, q.shouldRestartWithoutSources(), "voter_count=%d", voterCount)
	}
}

// Stores 1, 2 and 5 commit. The zone of 2 and 5 then returns from snapshots, and with 3 and 4 each has three replies.
func TestRestoredZoneWaitsForTheOnlyVoterWithTheEntry(t *testing.T) {
	t.Parallel()
	c, voters := newTestCluster(t, 5, func(options *Options) { options.ShareZone = shareTestZone }), []uint64{1, 2, 3, 4, 5}
	c.bootstrap(testGroup, voters...)
	c.waitForConvergence(testGroup, voters...)
	images := map[uint64]diskImage{2: c.stores[2].copyDisk(), 5: c.stores[5].copyDisk()}
	c.stores[3].stop()
	c.stores[4].stop()
	c.commit(testGroup, "revocation")
	c.stores[1].stop()
	for storeID, image := range images {
		c.stores[storeID].restoreDisk(image)
	}
	for _, storeID := range voters[1:] {
		c.stores[storeID].start()
	}
	c.requireWaitingForStore1()
	c.stores[1].start()
	require.Contains(t, c.waitForConvergence(testGroup, voters...), "revocation")
}
