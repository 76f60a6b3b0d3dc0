package poller

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type numberedOwner int

func (numberedOwner) RunTask(func(), bool) bool { return true }

func TestTasksKeepTheirOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list taskList
		var addedCount, takenCount numberedOwner
		for _, isAdding := range rapid.SliceOf(rapid.Bool()).Draw(t, "steps") {
			require.Equal(t, addedCount == takenCount, list.isEmpty())
			switch {
			case isAdding:
				list.add(postedTask{owner: addedCount})
				addedCount++
			case list.isEmpty():
				require.Nil(t, list.take().owner)
			default:
				require.Equal(t, takenCount, list.take().owner)
				takenCount++
			}
		}
	})
}
