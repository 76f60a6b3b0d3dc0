package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

func TestLossStartsAtMissingSinceAfterAStepOfTheWallClock(t *testing.T) {
	loss := history.Interval{Start: history.Time(100 * time.Second), End: history.Time(105 * time.Second)}
	for _, offset := range []time.Duration{0, 30 * time.Second, -30 * time.Second} {
		for _, test := range []struct{ missingSince, expected time.Duration }{
			{missingSince: 90 * time.Second, expected: 100 * time.Second},
			{missingSince: 102 * time.Second, expected: 102 * time.Second},
			// A cluster that reports no missing write in the interval may lose none.
			{missingSince: 106 * time.Second, expected: 105 * time.Second},
		} {
			start := computeLossStart(loss, time.Unix(0, 0).Add(test.missingSince+offset), offset)
			require.Equal(t, history.Time(test.expected), start, "missingSince=%s, offset=%s", test.missingSince, offset)
		}
	}
}
