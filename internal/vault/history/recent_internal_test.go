package history

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
)

// After the cluster's clocks have stepped back, each entry's commit time exceeds the previous one by one nanosecond.
func TestRecentPositionsAreBoundedWhileCommitTimesAreAheadOfTheClocks(t *testing.T) {
	const frameEntryCount, frameCount = 1000, 200
	buildPosition := func(sequence uint64) *logentry.Position {
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, sequence))
		return &logentry.Position{Sequence: sequence, CommitTime: int64(sequence), Hash: hash[:]}
	}
	var recent recentPositions
	last := buildPosition(0)
	for range frameCount {
		after, entries := last, make([]*logentry.Entry, frameEntryCount)
		for index := range entries {
			next := buildPosition(last.GetSequence() + 1)
			entries[index] = &logentry.Entry{Sequence: next.GetSequence(), CommitTime: next.GetCommitTime(), PreviousHash: last.GetHash()}
			last = next
		}
		recent.addEntries(after, entries, last)
	}
	require.LessOrEqual(t, cap(recent.positions), 2*maxRecentPositionCount)
	oldestSequence := last.GetSequence() - maxRecentPositionCount + 1
	require.EqualExportedValues(t, buildPosition(oldestSequence), recent.findPosition(last, oldestSequence))
	require.Nil(t, recent.findPosition(last, oldestSequence-1))
}
