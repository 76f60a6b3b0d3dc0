package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestRecentChangesAreBoundedAndOlderAttemptsRefused(t *testing.T) {
	current, now := buildTopology(t, 1, 2, 2, 2), time.Now().UnixNano()
	cancelDrain := func(key string, arrivalTime int64) error {
		next, err := evaluateChange(buildSettledView(current, nil), &nodepb.TopologyChange{
			Change:  &nodepb.TopologyChange_DrainNode{DrainNode: &tessalyv1.DrainNodeRequest{Name: "a1", Cancel: true}},
			Request: &nodepb.ChangeRequest{Key: []byte(key), ArrivalTime: arrivalTime},
		}, now)
		if next != nil {
			current = next
		}
		return err
	}
	for index := range maxRecentChanges + 1 {
		require.NoError(t, cancelDrain(fmt.Sprint(index), now))
	}
	require.Len(t, current.GetRecentChanges(), maxRecentChanges)

	firstTime := now
	now += int64(registry.RequestRetention + time.Second)
	require.NoError(t, cancelDrain("later", now))
	require.Len(t, current.GetRecentChanges(), 1)
	require.Equal(t, reasonUnavailable, apierror.ReasonOf(cancelDrain("1", firstTime)))
}
