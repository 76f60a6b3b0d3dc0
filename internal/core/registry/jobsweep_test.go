package registry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestSweepRemovesOnlyJobsThatClosedLongAgo(t *testing.T) {
	const oldJobCount = registry.MaxSweepRecords + 10
	f := newFixture(t)
	f.advanceTime(time.Second)
	require.Nil(t, f.openJob(operator, "open", &tessalyv1.KeyRange{Prefix: "open/"}).GetError())
	for index := range oldJobCount {
		f.cancelJob(fmt.Sprint("old-", index))
	}
	f.advanceTime(registry.ClosedJobRetention - time.Minute)
	f.cancelJob("recent")
	f.sweep()
	require.Len(t, f.getJobs("old-0"), 1)

	f.advanceTime(2 * time.Hour)
	f.sweep()
	for index := range oldJobCount {
		require.Empty(t, f.getJobs(fmt.Sprint("old-", index)))
	}
	require.Len(t, f.getJobs("recent"), 1)
	require.Len(t, f.getJobs("open"), 1)
}
