package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func buildIssuanceEntry(tokenCount int) *logentry.Entry {
	marker := &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_PUT, Key: logentry.IDKey(logentry.KindTokenMarker, token.ID{})}
	return &logentry.Entry{Mutations: slices.Repeat([]*logentry.Mutation{marker}, tokenCount)}
}

// A model of the leader's loop takes one proposal of issuances and at most one step in turn. The writers keep the unapplied
// entries at their limit, and every token is due at once.
func TestSweepOutrunsAnyIssuanceRate(t *testing.T) {
	for _, tokensPerProposal := range []int{1, 100, 2500} {
		var schedule sweepSchedule
		schedule.recordStep(0, true)
		const initialCount = 1_000_000
		dueCount, entry := initialCount, buildIssuanceEntry(tokensPerProposal)
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			schedule.recordEntry(entry)
			if dueCount += tokensPerProposal; schedule.isDue(now, maxInFlightBytes[PriorityWrite]+targetProposalBytes) {
				dueCount -= max(schedule.getDebt(), registry.MaxSweepRecords)
				schedule.recordStep(now, true)
			}
		}
		require.Less(t, dueCount, initialCount-250*tokensPerProposal, "tokens_per_proposal=%d", tokensPerProposal)
		schedule.recordEntry(buildIssuanceEntry(maxSweepDebt))
		require.False(t, schedule.isDue(time.Hour, maxInFlightBytes[PriorityRevocation]-maxEntryBytes), "revocations keep room")
	}
}

func TestSweepAcceleratesOnlyDuringABacklog(t *testing.T) {
	var schedule sweepSchedule
	takeStep := func(now time.Duration, hasMore bool) (interval time.Duration) {
		schedule.recordStep(now, hasMore)
		return schedule.nextTime - now
	}
	require.Equal(t, maxBacklogInterval, takeStep(time.Hour, true))
	require.Equal(t, maxBacklogInterval/2, takeStep(time.Hour+time.Second, true))
	require.Equal(t, minBacklogInterval, takeStep(2*time.Hour, true))
	require.Greater(t, takeStep(2*time.Hour, false), idleInterval/2)
	schedule.recordEntry(buildIssuanceEntry(maxSweepDebt))
	require.False(t, schedule.isDue(2*time.Hour, 0), "writes owe nothing without a backlog")
	require.Equal(t, maxBacklogInterval, takeStep(3*time.Hour, true))
}
