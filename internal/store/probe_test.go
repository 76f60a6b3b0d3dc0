package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// isAnsweringProbe reports whether the store answers a probe of shard 0 from a gateway whose index is at base.
func (n *testNode) isAnsweringProbe(base *logentry.Position) bool {
	log, logTail := n.store.readLog(0)
	probe := freshness.Probe{Base: freshness.Position{Sequence: base.GetSequence(), Hash: logentry.ShortenHash(base.GetHash())}}
	return logTail != nil && logTail.AnswerProbe(probe, log, new(nodepb.ProbeReply))
}

// writeAndProbe creates an account, and returns its position once the store answers a probe with that base.
func (n *testNode) writeAndProbe(name string) *logentry.Position {
	n.write(buildCreateAccount(name, nil))
	base := n.store.getReplica(0).getNewestState().GetPosition()
	waitUntil(n.cluster.t, "the store answers a probe", func() bool { return n.isAnsweringProbe(base) })
	return base
}

// startRounds probes shard 0 at base. Its result sends a round, and returns the reply that then holds.
func (n *testNode) startRounds(base *logentry.Position) func() *nodepb.ProbeReply {
	n.store.options.MajorityTime.SetOrigin(clock.NewPoint(n.clock.ReadOrigin()))
	answer, probes := n.store.NewProbeResponder(), []*nodepb.LogProbe{{BaseSequence: base.GetSequence()}}
	var last *nodepb.ProbeReply
	return func() *nodepb.ProbeReply {
		if replies := answer(&nodepb.LogProbeRequest{Round: 1, Probes: probes}).GetReplies(); len(replies) > 0 {
			last = replies[0]
		}
		probes = nil
		return last
	}
}

func TestNextRoundReportsAnAcknowledgedWriteAndItsRelease(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	sendRound := leader.startRounds(leader.writeAndProbe("first"))
	for index := range 20 {
		previous := sendRound()
		leader.write(buildCreateAccount(fmt.Sprintf("account%d", index), nil))
		reply := sendRound()
		require.Greater(t, reply.GetLastSequence(), previous.GetLastSequence())
		if floor := reply.GetReleasedFloor(); floor != 0 {
			require.Greater(t, floor, previous.GetReleasedFloor())
		}
	}
}

func TestProbeIsRefusedInAnEndedEpoch(t *testing.T) {
	t.Parallel()
	const epoch = 1 << 40
	leader := startCluster(t, nil).waitForLeader(0)
	base := leader.writeAndProbe("account")
	sendRound := leader.startRounds(base)
	require.NotEmpty(t, sendRound().GetVoters())
	require.NoError(t, leader.store.options.Topology.Update(&nodepb.Topology{
		Version: epoch, ClusterId: testClusterID, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
	}))
	require.Empty(t, sendRound().GetVoters())
	require.False(t, leader.isAnsweringProbe(base))
}

func TestProbeIsRefusedForABaseBeforeAChangeOfTheConfiguration(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	base := leader.writeAndProbe("first")
	leader.writeAndProbe("second")
	require.True(t, leader.isAnsweringProbe(base))
	require.NoError(t, leader.getRaft().ChangeConfiguration(t.Context(), leader.getRaft().Status().Configuration.Voters, []uint64{99}))
	leader.writeAndProbe("third")
	require.False(t, leader.isAnsweringProbe(base))
}
