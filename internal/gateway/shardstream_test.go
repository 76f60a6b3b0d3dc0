package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

// baseRecordingQuery records the position of the index from which it was answered.
type baseRecordingQuery struct {
	target        *shard
	answeredBases []uint64
}

func (*baseRecordingQuery) Read() (dependencies freshness.Dependencies) { return dependencies }

func (*baseRecordingQuery) IsAffectedBy(*index.Change) bool { return true }

func (*baseRecordingQuery) Refuse() {}

func (q *baseRecordingQuery) Answer(uint64) {
	q.answeredBases = append(q.answeredBases, q.target.holder.Base().Sequence)
}

// A subscription names no term, so a store that was elected again answers that of term 1 with a grant of term 3.
func TestGrantOfALaterTermDoesNotCountForTheLogOfAnEarlierOne(t *testing.T) {
	const holderID, lastSequence = 7, 2
	g := buildGateway()
	target, leader, laggingVoter := g.getShards()[0], newSession(g, 1, "a"), g.prober.links.Open(2)
	require.NoError(t, target.install(index.New(1), holderID, freshness.Position{}, 0))
	t.Cleanup(target.stop)
	announceTerm := func(term uint64) []*nodepb.Leadership { return []*nodepb.Leadership{{Term: term, Leading: true}} }
	subscribeAndBuildGrant := func(sendTime time.Duration) []*nodepb.Grant {
		message := new(nodepb.FollowRequest)
		target.appendMessages(message, leader, freshness.Instant{Monotonic: sendTime}, true, false)
		require.Len(t, message.GetGrantRequests(), 1)
		return []*nodepb.Grant{{HolderId: holderID, RequestNumber: message.GetGrantRequests()[0].GetRequestNumber(), Sequence: lastSequence}}
	}

	require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{Leaderships: announceTerm(1)}))
	waiting := &baseRecordingQuery{target: target}
	target.submit("", freshness.Instant{Monotonic: time.Millisecond}, 0, waiting)
	grants := subscribeAndBuildGrant(2 * time.Millisecond)
	// These entries of term 1 never commit. Term 2 has replaced them, and released its own.
	target.receiveProbeReply(laggingVoter, &nodepb.ProbeReply{
		HolderId: holderID, Number: target.createProbe(new([]uint64)).GetNumber(), Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: lastSequence,
	})
	require.EqualValues(t, lastSequence, target.holder.GetKnownSequence())
	require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{Leaderships: announceTerm(3), Grants: grants}))
	require.Empty(t, waiting.answeredBases)

	require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{
		Grants: subscribeAndBuildGrant(3 * time.Millisecond), Updates: []*nodepb.ShardUpdate{{ThroughSequence: lastSequence, ReleasedSequence: lastSequence}},
	}))
	require.Equal(t, []uint64{lastSequence}, waiting.answeredBases)
}

func TestSkipChangesRemovesOnlyTheKnownEntries(t *testing.T) {
	encode := func(sequences ...uint64) []byte {
		var changes nodepb.ValidityChanges
		for _, sequence := range sequences {
			changes.Changes = append(changes.Changes, &nodepb.ValidityChange{Sequence: sequence, Mutations: []*logentry.Mutation{{Key: []byte("key")}}})
		}
		encoded, err := changes.MarshalVT()
		require.NoError(t, err)
		return encoded
	}
	encoded := encode(5, 300, 301)
	require.Equal(t, encoded, skipChanges(encoded, 4))
	require.Equal(t, encode(300, 301), skipChanges(encoded, 299))
	require.Equal(t, encode(301), skipChanges(encoded, 300))
	require.Empty(t, skipChanges(encoded, 301))
	_, err := decodeChanges(encoded[:len(encoded)-1], 301)
	require.Error(t, err, "a truncated entry is not skipped")
}

func TestReleaseInAProbeReplyCountsAsObservedHistory(t *testing.T) {
	const holderID = 7
	g := buildGateway()
	target, leader := g.getShards()[0], newSession(g, 1, "a")
	require.NoError(t, target.install(index.New(1), holderID, freshness.Position{}, 0))
	t.Cleanup(target.stop)
	require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{Leaderships: []*nodepb.Leadership{{Term: 1, Leading: true}}}))
	target.appendMessages(new(nodepb.FollowRequest), leader, freshness.Instant{}, true, false)
	target.receiveProbeReply(g.prober.links.Open(1), &nodepb.ProbeReply{
		HolderId: holderID, Number: target.createProbe(new([]uint64)).GetNumber(), Voters: []uint64{1, 2, 3}, LastTerm: 1, LastSequence: 2,
		ReleasedSequence: 2, ReleasedHash: 9, ReleasedCommitTime: 5,
	})
	position := g.ListReceivedPositions()[0]
	require.Equal(t, []uint64{2, 9}, []uint64{position.GetSequence(), logentry.ShortenHash(position.GetHash())})
	observed, _ := target.getObservedHistory()
	require.EqualValues(t, 5, observed.latestCommitTime)
}

func TestOnlyAGatewayWithLeasesAcknowledgesUpdatesAndNeedsThemAtOnce(t *testing.T) {
	for _, hasLeases := range []bool{false, true} {
		g := buildGateway()
		g.options.DisableLeases = !hasLeases
		target, leader, message := g.getShards()[0], newSession(g, 1, "a"), new(nodepb.FollowRequest)
		require.NoError(t, target.install(index.New(1), 7, freshness.Position{}, 0))
		t.Cleanup(target.stop)
		require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{Leaderships: []*nodepb.Leadership{{Term: 1, Leading: true}}}))
		target.appendMessages(message, leader, freshness.Instant{}, true, hasLeases)
		require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{Updates: []*nodepb.ShardUpdate{{ThroughSequence: 1}}}))
		target.appendMessages(message, leader, freshness.Instant{}, true, hasLeases)
		require.Equal(t, hasLeases, len(message.GetAcknowledgements()) == 1)

		leader.probes.roundCount.Store(minDeferringRoundCount)
		for _, expected := range []bool{!hasLeases, false} {
			require.NoError(t, leader.handleMessage(&nodepb.FollowResponse{PingNumber: 1}))
			require.Equal(t, expected, leader.takeScheduled(map[*shard]struct{}{}).GetDefersUpdates(), "has_leases=%t", hasLeases)
		}
	}
}
