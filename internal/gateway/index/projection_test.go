package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestProjectionIsTheRecordAfterTheChange(t *testing.T) {
	alteredCount := 0
	rapid.Check(t, func(t *rapid.T) {
		index := New(token.MaxShardCount)
		defer index.Free()
		rows := &model{map[string]*logentry.AccountRow{}, map[int]*logentry.TokenRow{}, map[int]bool{}, map[logentry.Kind]map[string]uint64{}}
		for step := range 60 {
			var records [modelTokenCount]Record
			for number := range records {
				records[number] = rows.lookUp(number)
			}
			change := rows.applyRandomChange(t, index, 1+uint64(step))
			for number, record := range records {
				if before := fmt.Sprint(record); change.Project(&record) {
					require.Equal(t, fmt.Sprint(rows.lookUp(number)), fmt.Sprint(record), "token=%d", number)
					if before != fmt.Sprint(record) {
						alteredCount++
					}
				}
			}
		}
	})
	require.Positive(t, alteredCount)
}
