package freshness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromiseRaisesTheFloorWithoutReleasing(t *testing.T) {
	leader := NewLeader(LeaderConfig{}, 0, 0, 3, Roster{})
	require.True(t, leader.Promise(5))
	require.EqualValues(t, 5, leader.Grant(0, 0, GrantRequest{}).Sequence)
	released, _ := leader.Release(0)
	require.EqualValues(t, 3, released)
}

func TestNothingIsPromisedWhileAGatewayMayHoldALease(t *testing.T) {
	leader := NewLeader(LeaderConfig{}, 0, 0, 3, Roster{Holders: make([]HolderID, 1)})
	require.False(t, leader.Promise(5))
	require.EqualValues(t, 3, leader.GetReleasedFloor())
}
