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

func TestAlternatingRepeatsOfWithdrawalsDoNotStarveAValidToken(t *testing.T) {
	var fences authorizationFences
	hasPassed := false
	for index := range 200 {
		now := time.Duration(index) * 50 * time.Millisecond
		fences.addFences(now, clock.NewPoint(int64(now)), &nodepb.CompleteRevocationRequest{Accounts: []string{"admin"}, CommitHash: uint64(index%2 + 1)})
		now += 49 * time.Millisecond
		hasPassed = hasPassed || !fences.isFenced(now, &nodepb.Principal{Account: "admin"}, int64(now+registry.AuthorizationLifetime), now)
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, hasPassed) })
}
