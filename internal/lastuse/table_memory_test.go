package lastuse

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/token"
)

const availableBytes = 4 << 20

func limitMemory(t *testing.T) {
	budget.SetAvailableBytes(availableBytes)
	t.Cleanup(func() { budget.SetAvailableBytes(math.MaxInt64) })
}

// No quota bounds the number of long-lived tokens that are used once and then deleted. The fixture has no token records, so all
// of its IDs are those of absent tokens.
func TestUsesOfDeletedTokensFitTheMemoryLimit(t *testing.T) {
	limitMemory(t)
	f := newFixture(t)
	var encoded []byte
	for key := range uint64(2 * availableBytes / recordSize) {
		encoded = record{key, use{token.ExpiryAt(f.now.Add(90 * 24 * time.Hour)), uint32(f.now.Unix())}}.appendTo(encoded)
	}
	uses := f.services[1].getTable(0)
	uses.mutex.Lock()
	uses.addRecordsLocked(encoded)
	uses.mutex.Unlock()
	f.now = f.now.Add(24 * time.Hour)
	require.NoError(t, f.services[1].maintainTable(0, true))
	require.Less(t, len(uses.uses)*recordSize, availableBytes, "bytes of records in memory")
}

// openSmallTable returns a table that has a few hundred uses in memory.
func openSmallTable(t *testing.T, disk vfs.FS, now time.Time) *table {
	opened := openTable(disk, "uses", 2000, func() time.Time { return now })
	require.NoError(t, opened.maintain(0))
	return opened
}

// addRandomUses raises the elements of expected, whose indexes are the keys.
func addRandomUses(target *table, expected []uint32, reportCount int) {
	for range reportCount {
		var encoded []byte
		for range 50 {
			added := record{uint64(rand.IntN(len(expected))), use{token.NoExpiry, 1 + rand.Uint32N(1000)}}
			encoded, expected[added.key] = added.appendTo(encoded), max(expected[added.key], added.time)
		}
		target.addRecordsLocked(encoded)
	}
}

func readAllUses(source *table, keyCount int) []uint32 {
	var encoded []byte
	for key := range uint64(keyCount) {
		encoded = record{key: key}.appendTo(encoded)
	}
	return source.readUseTimesLocked(encoded)
}

func TestUsesBeyondTheMemoryLimitStayKnown(t *testing.T) {
	disk, startTime, expected := vfs.NewMem(), time.Unix(0, 1), make([]uint32, 5000)
	for restartCount := range 4 {
		opened := openSmallTable(t, disk, startTime.Add(time.Duration(restartCount)*time.Hour))
		addRandomUses(opened, expected, 53)
		require.Less(t, len(opened.uses), opened.getRecentLimit())
		require.LessOrEqual(t, len(opened.older.runs), 5)
		require.Equal(t, expected, readAllUses(opened, len(expected)))
		require.Equal(t, startTime.UnixNano(), opened.coverage.startTime)
		require.NoError(t, opened.close())
	}
}

func TestFileWithoutRunsOpensWithinTheMemoryLimit(t *testing.T) {
	disk, startTime, expected := vfs.NewMem(), time.Unix(0, 1), make([]uint32, 5000)
	large := openTable(disk, "uses", 1, func() time.Time { return startTime })
	require.NoError(t, large.maintain(0))
	addRandomUses(large, expected, 100)
	require.Empty(t, large.older.runs)
	require.NoError(t, large.close())

	opened := openTable(disk, "uses", 2000, time.Now)
	require.Less(t, len(opened.uses), opened.getRecentLimit())
	require.Equal(t, expected, readAllUses(opened, len(expected)))
	require.Equal(t, startTime.UnixNano(), opened.coverage.startTime)
}

func TestUseThatLeftTheMemoryAndWasLostIsUnknown(t *testing.T) {
	now := time.Unix(2000, 0)
	truncateRun := func(t *testing.T, opened *table) {
		file, err := opened.fileSystem.Create(opened.older.runs[0].path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(runMagic))
		require.NoError(t, err)
	}
	for name, loseUses := range map[string]func(t *testing.T, opened *table, expected []uint32) *table{
		"full disk": func(_ *testing.T, opened *table, expected []uint32) *table {
			opened.older.fileSystem = errorfs.Wrap(opened.fileSystem, errorfs.ErrInjected.If(errorfs.Writes))
			addRandomUses(opened, expected, 50)
			return opened
		},
		"damaged run at a look-up": func(t *testing.T, opened *table, _ []uint32) *table {
			truncateRun(t, opened)
			return opened
		},
		"damaged run at a merge": func(t *testing.T, opened *table, expected []uint32) *table {
			truncateRun(t, opened)
			addRandomUses(opened, expected, 100)
			require.NoError(t, opened.maintain(0))
			return opened
		},
		"damaged run at a start": func(t *testing.T, opened *table, _ []uint32) *table {
			require.NoError(t, opened.close())
			truncateRun(t, opened)
			return openSmallTable(t, opened.fileSystem, now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			opened, expected := openSmallTable(t, vfs.NewMem(), time.Unix(0, 1)), make([]uint32, 5000)
			opened.readTime = func() time.Time { return now }
			addRandomUses(opened, expected, 50)
			opened = loseUses(t, opened, expected)
			require.Less(t, len(opened.uses), opened.getRecentLimit())
			actual := readAllUses(opened, len(expected))
			require.NotEqual(t, expected, actual, "the scenario must lose a use")
			for key, useTime := range expected {
				if actual[key] != useTime {
					require.Greater(t, opened.coverage.startTime, time.Unix(int64(useTime), 0).UnixNano())
				}
			}
		})
	}
}
