package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Random schedules rarely reach the cases of this file. Store 1 is the one that may have an older disk.

func buildTestReport(voterCount, term, logIndex uint64) *nodepb.ReplicaReport {
	voters := &nodepb.VoterSet{Index: bootstrapPosition.Index}
	for id := range voterCount {
		voters.StoreIds = append(voters.StoreIds, id+1)
	}
	return &nodepb.ReplicaReport{Term: term, LogTerm: 2, LogIndex: logIndex, Applied: voters}
}

// After store 3 has replied, leader 2 commits entry 6 with the acknowledgements of stores 1 and 3, and is killed before
// its own fsync. Only a second reply of store 3 shows that entry.
func TestVerificationCoversAnEntryCommittedDuringItsFirstRound(t *testing.T) {
	withoutEntry, withEntry := buildTestReport(3, 2, 5), buildTestReport(3, 2, 6)
	q := newVerification(1, withoutEntry, shareTestZone)
	q.addReport(3, 0, withoutEntry)
	q.addReport(2, 0, withoutEntry)
	q.addReport(2, q.round, withoutEntry)
	q.addReport(3, 0, withoutEntry) // A late reply to a request of the first round.
	require.False(t, q.isComplete())

	q.addReport(3, q.round, withEntry)
	require.True(t, q.isComplete())
	_, required := q.computeStartState(raftlog.HardState{Term: 2, Vote: 2}, getReportedPosition(withoutEntry))
	require.Equal(t, getReportedPosition(withEntry), required)
}

// Store 2 has won term 3 with a vote that store 1 has lost, and no log shows that term. A second vote in it could elect store 3.
func TestVerificationSpendsTheVoteOfTheHighestReportedTerm(t *testing.T) {
	older := buildTestReport(3, 2, 5)
	q := newVerification(1, older, shareTestZone)
	for round := range verificationRoundCount {
		q.addReport(2, round, buildTestReport(3, 3, 5))
		q.addReport(3, round, older)
	}
	for _, stored := range []raftlog.HardState{{Term: 2, Vote: 2}, {Term: 3}} {
		state, _ := q.computeStartState(stored, getReportedPosition(older))
		require.Equal(t, raftlog.HardState{Term: 3, Vote: 1}, state)
	}
}

// Store 4 is a removed voter. Its last entry can commit only while it leads.
func TestRequiredPositionCoversARemovedVoterOnlyWhileItLeads(t *testing.T) {
	for isLeading, expectedIndex := range map[bool]uint64{true: 6, false: 5} {
		current, removed := buildTestReport(3, 2, 5), buildTestReport(3, 2, 6)
		removed.Leading = isLeading
		q := newVerification(1, current, shareTestZone)
		q.addReport(4, 0, removed)
		require.Equal(t, expectedIndex, q.newestPosition.Index)
		require.Equal(t, isLeading, slices.Contains(q.listRecipients(), 4))
	}
}
