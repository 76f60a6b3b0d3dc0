package freshness

import (
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const sharedKey Key = 1

// dividedTable has changes that are their own subkey.
type dividedTable struct{}

func (dividedTable) Apply(Key)                  {}
func (dividedTable) KeyOf(Key) Key              { return sharedKey }
func (dividedTable) SubkeyOf(_, change Key) Key { return change }

type subkeyQuery struct {
	Query[Key]
	subkey          Key
	comparisonCount int
}

func (q *subkeyQuery) ListSubkeys(Key) iter.Seq[Key] { return slices.Values([]Key{q.subkey}) }

func (q *subkeyQuery) IsAffectedBy(change Key) bool {
	q.comparisonCount++
	return change == q.subkey
}

// Every check depends on the key that all prefix revocations share.
func TestManyUnrelatedChangesOfOneKeyBlockNoQuery(t *testing.T) {
	const changeCount, matchingSequence = 10_000, 5000
	changes := newPendingChanges[Key](dividedTable{})
	for sequence := uint64(1); sequence <= changeCount; sequence++ {
		changes.add(SequencedChange[Key]{Sequence: sequence, Change: sharedKey + Key(sequence)}, 0)
	}
	unrelated, affected := &subkeyQuery{subkey: sharedKey + changeCount + 1}, &subkeyQuery{subkey: sharedKey + matchingSequence}
	require.Zero(t, changes.byKey.findBlockingSequence(unrelated, Dependencies{sharedKey}, 0, changeCount))
	require.EqualValues(t, matchingSequence, changes.byKey.findBlockingSequence(affected, Dependencies{sharedKey}, 0, changeCount))
	require.Zero(t, changes.byKey.findBlockingSequence(affected, Dependencies{sharedKey}, 0, matchingSequence-1))
	require.Equal(t, 1, unrelated.comparisonCount+affected.comparisonCount)

	changes.release(changeCount)
	require.Empty(t, changes.byKey)
}
