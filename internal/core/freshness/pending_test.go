package freshness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
)

// countingQuery depends on row 0.
type countingQuery struct {
	rowQuery
	isAffected bool
	callCount  int
}

func (q *countingQuery) Read() freshness.Dependencies {
	q.callCount++
	return q.rowQuery.Read()
}

func (q *countingQuery) IsAffectedBy(change) bool {
	q.callCount++
	return q.isAffected
}

// listRowChanges returns one change of row 0 for each sequence from 1 to changeCount.
func listRowChanges(changeCount uint64) (changes []freshness.SequencedChange[change]) {
	for sequence := uint64(1); sequence <= changeCount; sequence++ {
		changes = append(changes, freshness.SequencedChange[change]{Sequence: sequence, Change: change{version: sequence}})
	}
	return changes
}

// completeProbeRound sends a probe, and passes the holder reply as that of the only voter.
func completeProbeRound(holder *freshness.Holder[change], reply freshness.ProbeReply[change]) {
	reply.Voters = []uint64{1}
	newScriptedVoters(holder).answerRound(voterReply{voter: 1, ProbeReply: reply})
}

func TestWorkOfAQueryDoesNotGrowWithThePendingChangesOfItsRow(t *testing.T) {
	const changeCount = 10_000
	for _, isAffected := range []bool{false, true} {
		holder, submitted := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), &countingQuery{isAffected: isAffected}
		holder.Subscribe(1)
		holder.Receive(freshness.Update[change]{Through: changeCount, Changes: listRowChanges(changeCount)})
		unrelated := new(recordingQuery)
		holder.Submit(freshness.Instant{}, 0, submitted)
		holder.Submit(freshness.Instant{}, 0, unrelated)
		completeProbeRound(holder, freshness.ProbeReply[change]{LastTerm: 1, LastSequence: changeCount, After: changeCount})
		require.True(t, unrelated.isAnswered)
		for released := uint64(1); released <= changeCount; released++ {
			require.False(t, isAffected && submitted.isAnswered)
			holder.Receive(freshness.Update[change]{After: changeCount, Through: changeCount, Released: freshness.Position{Sequence: released}})
		}
		require.True(t, submitted.isAnswered)
		require.Less(t, submitted.callCount, 100, "is_affected=%t", isAffected)
	}
}

func TestFewPendingChangesThatDoNotAffectAQueryDoNotDelayIt(t *testing.T) {
	holder, submitted := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), new(countingQuery)
	holder.Subscribe(1)
	holder.Submit(freshness.Instant{}, 0, submitted)
	completeProbeRound(holder, freshness.ProbeReply[change]{LastTerm: 1, LastSequence: 32, Changes: listRowChanges(32)})
	require.True(t, submitted.isAnswered)
}

func TestQueryThatAnotherTermsChangeBlocksIsNotReadForEachProbe(t *testing.T) {
	holder, submitted := freshness.NewHolder[change](1, new(table), freshness.Position{}, nil), &countingQuery{isAffected: true}
	holder.Subscribe(1)
	holder.Submit(freshness.Instant{}, 0, submitted)
	reply := freshness.ProbeReply[change]{LastTerm: 2, LastSequence: 1, Changes: listRowChanges(1)}
	for range 1000 {
		completeProbeRound(holder, reply)
	}
	require.False(t, submitted.isAnswered)
	require.Less(t, submitted.callCount, 100)

	holder.Subscribe(2)
	holder.Receive(freshness.Update[change]{Through: 1, Released: freshness.Position{Sequence: 1}, Changes: reply.Changes})
	completeProbeRound(holder, reply)
	require.True(t, submitted.isAnswered)
}
