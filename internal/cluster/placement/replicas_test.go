package placement

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

func TestGroupsAreReconfiguredConcurrently(t *testing.T) {
	const failedID = 301
	current, err := PlanCluster("test", buildUpgradedNodes(2, 2, 2), 512, 2)
	require.NoError(t, err)
	var led []multiraft.Status
	for group, placed := range ListGroups(current) {
		status := multiraft.Status{Group: uint32(group), Configuration: multiraft.Configuration{Voters: placed.StoreIds}}
		for _, storeID := range placed.StoreIds {
			status.Followers = append(status.Followers, multiraft.FollowerStatus{StoreID: storeID, Active: storeID != failedID})
		}
		led = append(led, status)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var startedCount atomic.Int64
	view, allStarted := buildSettledView(current, map[uint64]time.Duration{failedID: demotionTimeout}), make(chan struct{})
	require.NoError(t, applyReconfigurations(led, view, func(_ uint32, step *reconfiguration) error {
		if assert.Equal(t, []uint64{failedID}, step.learners); startedCount.Add(1) == int64(len(led)) {
			close(allStarted)
		}
		select {
		case <-allStarted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}))
	require.Len(t, led, int(startedCount.Load()))
}
