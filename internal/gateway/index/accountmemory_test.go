package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
)

func TestDeletedAccountsFreeTheirMemory(t *testing.T) {
	const accountCount, keptInterval = 50_000, 5000
	x := New(totalPartitionCount)
	defer x.Free()
	buildName := func(number int) string { return fmt.Sprintf("job/%d", number) }
	for range 2 {
		for number := range accountCount {
			applyEstimatedPut(t, x, logentry.NameKey(logentry.KindAccount, buildName(number)), &logentry.AccountRow{Uid: 1, CreatedSequence: 1})
		}
		fullBytes := x.GetChargedBytes()
		for number := range accountCount {
			if number%keptInterval != 0 {
				x.applyAccount(&Change{key: logentry.Key{Name: []byte(buildName(number))}, isDelete: true})
			}
		}
		require.Less(t, x.GetChargedBytes(), fullBytes/20)
		require.Less(t, x.ComputeStatistics().Bytes, fullBytes/20)
		for number := range accountCount {
			isFound := false
			for _, entry := range x.accounts.iterateName([]byte(buildName(number))) {
				isFound = entry.exists
			}
			require.Equal(t, number%keptInterval == 0, isFound, "number=%d", number)
		}
	}
}
