package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardIsDownOnlyAfterALastingFailureThatMostGatewaysShare(t *testing.T) {
	var detector outageDetector
	for _, step := range []struct {
		now                                time.Duration
		isFailing, reachesMedian, expected bool
	}{
		{now: 10 * time.Second, reachesMedian: true},
		{now: 11 * time.Second, isFailing: true, reachesMedian: true},
		{now: 12 * time.Second, isFailing: true},
		{now: 13 * time.Second, isFailing: true, reachesMedian: true, expected: true},
		{now: 14 * time.Second, reachesMedian: true},
		{now: 15 * time.Second, isFailing: true, reachesMedian: true},
	} {
		detector.update(step.now, step.isFailing, step.reachesMedian)
		require.Equal(t, step.expected, detector.isDown.Load(), "now=%s", step.now)
	}
}
