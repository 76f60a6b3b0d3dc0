package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// countPassedWrites adds a fence every 50 ms, and sends a newly authorized write just before the next.
func countPassedWrites(fenceCount, commitCount int) (passedCount int) {
	var fences authorizationFences
	for index := range fenceCount {
		now := time.Duration(index) * 50 * time.Millisecond
		fences.addFences(now, clock.NewPoint(int64(now)), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}, CommitHash: uint64(index%commitCount + 1)})
		now += 49 * time.Millisecond
		if !fences.isFenced(now, &nodepb.Principal{Account: "admin"}, int64(now+registry.AuthorizationLifetime), now) {
			passedCount++
		}
	}
	return passedCount
}

func TestAlternatingRepeatsOfWithdrawalsDoNotStarveAValidToken(t *testing.T) {
	const fenceCount = 400
	for _, commitCount := range []int{1, 2, 40} {
		// Each commit's first fence lasts for two intervals.
		assert.Equal(t, fenceCount-commitCount-1, countPassedWrites(fenceCount, commitCount), "commit_count=%d", commitCount)
	}
}

func TestDistinctWithdrawalsDoNotStarveAValidToken(t *testing.T) {
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, countPassedWrites(200, 200)) })
}
