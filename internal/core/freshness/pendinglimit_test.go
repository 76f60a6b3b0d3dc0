package freshness

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

type unaffectedQuery struct{ Query[int] }

func (unaffectedQuery) IsAffectedBy(int) bool { return false }

// Every check depends on the key that all prefix revocations share.
func TestManyUnrelatedChangesOfOneKeyBlockNoQuery(t *testing.T) {
	const changeCount = maxComparedChanges + 1
	changes := changesByKey[int]{}
	for sequence := range uint64(changeCount) {
		changes[1] = append(changes[1], SequencedChange[int]{Sequence: sequence + 1})
	}
	require.Zero(t, changes.findBlockingSequence(unaffectedQuery{}, Dependencies{1}, 0, changeCount-1))
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Zero(t, changes.findBlockingSequence(unaffectedQuery{}, Dependencies{1}, 0, changeCount))
	})
}
