package grantmetric

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeriesAreBoundedAndExpire(t *testing.T) {
	var now time.Duration
	counter := NewCounter(func() time.Duration { return now })
	for index := range maxSeries + 7 {
		counter.RecordGrants("client:job", []string{fmt.Sprint("scope", index)})
	}
	counts := counter.takeCounts()
	require.Len(t, counts, maxSeries+1)
	require.EqualValues(t, 7, counts[seriesKey{principal: "other"}])

	now += 2 * seriesRetention
	counter.RecordGrants("client:job", []string{"scope0"})
	counter.takeCounts()
	require.Len(t, counter.takeCounts(), 1)
}
