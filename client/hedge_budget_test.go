package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyHedgesAreAShareOfTheAnswers(t *testing.T) {
	var budget hedgeBudget
	countHedges := func() (count int) {
		for budget.takeHedge() {
			count++
		}
		return count
	}
	budget.addAnswers(1_000_000)
	require.Equal(t, maxHedgeBurst, countHedges())
	budget.addAnswers(50 * answersPerHedge)
	require.Equal(t, 50, countHedges())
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
