package linkproxy

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRingKeepsOrderAcrossWrapAndGrowth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue ring[int]
		var appendedCount, discardedCount int
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				span := queue.reserveFreeSpan()
				require.NotEmpty(t, span)
				count := min(len(span), rapid.IntRange(0, 2*minRingCapacity).Draw(t, "count"))
				for index := range count {
					span[index] = appendedCount + index
				}
				queue.commitElements(count)
				appendedCount += count
			},
			"discard": func(t *rapid.T) {
				span := queue.getFilledSpan()
				require.Equal(t, appendedCount == discardedCount, len(span) == 0)
				count := rapid.IntRange(0, len(span)).Draw(t, "count")
				for index := range count {
					require.Equal(t, discardedCount+index, span[index])
				}
				queue.discardElements(count)
				discardedCount += count
			},
		})
	})
}

// A pipe without delay empties its ring after every read.
func TestRingGrowsAlthoughEachSpanIsDiscardedAtOnce(t *testing.T) {
	var queue ring[byte]
	for range 16 {
		count := min(len(queue.reserveFreeSpan()), maxTransferBytes)
		queue.commitElements(count)
		queue.discardElements(count)
	}
	require.Len(t, queue.reserveFreeSpan(), 2*maxTransferBytes)
}
