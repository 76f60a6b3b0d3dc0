package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyHedgesAreAShareOfTheAnswers(t *testing.T) {
	var budget hedgeBudget
	countHedges := func() (count int) {
		for budget.takeEarlyHedge(0) {
			count++
		}
		return count
	}
	budget.addAnswers(1_000_000)
	require.Equal(t, maxHedgeBurst, countHedges())
	budget.addAnswers(50 * answersPerHedge)
	require.Equal(t, 50, countHedges())
}

func TestHedgeBurstFollowsTheRecentAnswersAndTheUnansweredChecks(t *testing.T) {
	for _, test := range []struct{ answersPerSecond, outstandingCount, expectedCount int64 }{
		{0, 0, minHedgeBurst},
		{20, 1, minHedgeBurst + 2},
		{0, 1000, minHedgeBurst + 1000},
		{100_000, 0, minHedgeBurst + 5000},
	} {
		var budget hedgeBudget
		for now := rateWindow / 2; now < time.Minute; now += rateWindow / 2 {
			budget.addAnswers(test.answersPerSecond / 2)
			budget.decayAnswerCount(now)
		}
		var count int64
		for budget.takeLateHedge(test.outstandingCount) {
			count++
		}
		require.Equal(t, test.expectedCount, count, "%+v", test)
	}
}

func TestLatencyEstimateIgnoresOutliersAndFollowsAShift(t *testing.T) {
	var estimate latencyEstimate
	for index := range 100 {
		if estimate.observe(time.Millisecond); index%10 == 0 {
			estimate.observe(time.Second)
		}
		require.Less(t, estimate.load(), 1200*time.Microsecond)
	}
	for range 50 {
		estimate.observe(8 * time.Millisecond)
	}
	require.Greater(t, estimate.load(), 7*time.Millisecond)
}
