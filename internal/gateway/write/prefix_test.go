package write

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func TestPrefixAttemptIsJudgedByItsStoredResults(t *testing.T) {
	for name, test := range map[string]struct {
		attempt prefixAttempt
		// expectedSecond is zero for a split attempt.
		expectedSecond int64
	}{
		"one call":                              {prefixAttempt{buildPrefixPart(1, 7), buildPrefixPart(3, 7), buildPrefixPart(2, 7)}, 3},
		"one call that outlasts a pause":        {prefixAttempt{buildPrefixPart(9, 7), buildPrefixPart(1, 7)}, 1},
		"two calls with the same commit time":   {prefixAttempt{buildPrefixPart(1, 7), buildPrefixPart(1, 8)}, 0},
		"calls on both sides of an upgrade":     {prefixAttempt{buildPrefixPart(1, 0), buildPrefixPart(2, 8)}, 0},
		"within the pauses, during an upgrade":  {prefixAttempt{buildPrefixPart(1, 0), buildPrefixPart(3, 0)}, 3},
		"outlasting a pause, during an upgrade": {prefixAttempt{buildPrefixPart(1, 0), buildPrefixPart(6, 0)}, 0},
	} {
		if assert.Equal(t, test.expectedSecond == 0, test.attempt.isSplit(), name) && test.expectedSecond != 0 {
			assert.Equal(t, test.expectedSecond, test.attempt.buildResult().GetCommitTime().GetSeconds(), name)
		}
	}
}

func TestPrefixAttemptFollowsItsPredecessorOnEveryShard(t *testing.T) {
	previous := prefixAttempt{buildPrefixPart(1, 7), buildPrefixPart(5, 8)}
	assert.True(t, prefixAttempt{buildPrefixPart(2, 9), buildPrefixPart(6, 9)}.followsAttempt(previous))
	assert.False(t, prefixAttempt{buildPrefixPart(2, 9), buildPrefixPart(4, 9)}.followsAttempt(previous))
}

func buildPrefixPart(commitSecond int64, nonce uint64) *tessalyv1.WriteResult {
	return &tessalyv1.WriteResult{CommitTime: &timestamppb.Timestamp{Seconds: commitSecond}, AttemptNonce: &nonce}
}
