package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/storepb"
)

func (n *testNode) pullEntries(firstSequence uint64) nodepb.FeedService_PullEntriesClient {
	stream, err := n.feed.PullEntries(newContext(n.cluster.t), &nodepb.PullEntriesRequest{FirstSequence: firstSequence})
	require.NoError(n.cluster.t, err)
	return stream
}

// receiveHistory verifies the hash chain from position through sequence, and returns the positions on it.
func receiveHistory(t *testing.T, stream nodepb.FeedService_PullEntriesClient, position *logentry.Position, sequence uint64) []*logentry.Position {
	positions := []*logentry.Position{position}
	for position.GetSequence() < sequence {
		batch, err := stream.Recv()
		require.NoError(t, err)
		for _, encoded := range batch.GetEntries() {
			entry, err := logentry.Decode(encoded)
			require.NoError(t, err)
			position, err = position.Advance(entry, encoded)
			require.NoError(t, err)
			positions = append(positions, position)
		}
	}
	return positions
}

func (n *testNode) acknowledgeArchive(copyName string, sequence uint64) {
	ctx := metadata.AppendToOutgoingContext(newContext(n.cluster.t), copyHeader, copyName)
	_, err := n.feed.AcknowledgeArchive(ctx, &nodepb.AcknowledgeArchiveRequest{Sequences: map[uint32]uint64{0: sequence}})
	require.NoError(n.cluster.t, err)
}

// The log holds proposals of several entries, a change of term and a skipped proposal.
func TestPullEntriesFromEverySequence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	follower := cluster.listOtherNodes(leader)[0]
	follower.read(buildGetAccount("account/0", leader.createAccounts("account", 2)))
	following := follower.pullEntries(1)
	var results []<-chan error
	for range 30 {
		results = append(results, leader.startWrite(buildIssueToken("account/0")))
	}
	for _, result := range results {
		require.NoError(t, <-result)
	}

	term := leader.getRaft().Status().Term
	_, err := leader.getRaft().Propose(term, encodeVersioned(nil, proposalFormatVersion, &storepb.Proposal{
		Term: term - 1, FirstSequence: 5, Entries: [][]byte{logentry.Encode(&logentry.Entry{Sequence: 5})},
	}))
	require.NoError(t, err)
	leader.write(buildIssueToken("account/0"))
	cluster.transferLeadership(leader, follower)
	waitUntil(t, "the follower leads", func() bool { return follower.getStatus().Leading })
	last := follower.write(buildIssueToken("account/0")).GetRevision()
	positions := receiveHistory(t, following, logentry.GenesisPosition(testClusterID, 0), last)

	leader.read(buildGetAccount("account/0", last))
	leader.stop()
	leader.start()
	leader.read(buildGetAccount("account/0", last))
	require.Len(t, leader.store.getReplica(0).committed.Load().GetSkippedIndexes(), 1)
	// Without its proposal index, a replica searches the log, as it does for what an earlier process applied.
	leader.store.getReplica(0).proposals.reset(leader.store.getReplica(0).committed.Load().GetIndex() + 1)
	for sequence := uint64(1); sequence <= last; sequence++ {
		receiveHistory(t, leader.pullEntries(sequence), positions[sequence-1], last)
		receiveHistory(t, follower.pullEntries(sequence), positions[sequence-1], last)
	}
	_, err = leader.pullEntries(0).Recv()
	requireCode(t, codes.InvalidArgument, err)
}

func TestProposalIndexAnswersOnlyForTheIndexesThatItCovers(t *testing.T) {
	var index proposalIndex
	index.reset(10)
	older, newer := proposalRange{11, 5, 8}, proposalRange{14, 8, 9}
	index.addRange(older)
	index.addRange(newer)
	requireRange := func(first, end uint64, expected proposalRange, isExpectedKnown bool) {
		t.Helper()
		found, isKnown := index.findFirstRange(first, end)
		require.Equal(t, expected, found)
		require.Equal(t, isExpectedKnown, isKnown)
	}
	requireRange(9, 20, proposalRange{}, false)
	requireRange(10, 20, older, true)
	requireRange(12, 15, newer, true)
	requireRange(12, 14, proposalRange{}, true)

	index.removeBefore(1)
	requireRange(9, 20, proposalRange{}, false)
	index.removeBefore(12)
	requireRange(11, 20, proposalRange{}, false)
	requireRange(12, 20, newer, true)
	index.reset(13)
	requireRange(13, 20, proposalRange{}, true)
}

func TestProposalThatBreaksTheChainIsRejectedWhole(t *testing.T) {
	genesis := logentry.GenesisPosition(testClusterID, 0)
	first := logentry.Encode(&logentry.Entry{Sequence: 1, CommitTime: 1, PreviousHash: genesis.GetHash()})
	unrelated := logentry.Encode(&logentry.Entry{Sequence: 2, CommitTime: 2, PreviousHash: genesis.GetHash()})
	encode := func(version byte, entries ...[]byte) []byte {
		return encodeVersioned(nil, version, &storepb.Proposal{Term: 3, FirstSequence: 1, Entries: entries})
	}
	_, position, err := followProposal(genesis, 3, encode(proposalFormatVersion, first))
	require.NoError(t, err)
	require.EqualValues(t, 1, position.GetSequence())

	_, _, err = followProposal(genesis, 3, encode(proposalFormatVersion, first, unrelated))
	require.ErrorIs(t, err, logentry.ErrChainMismatch)
	_, _, err = followProposal(genesis, 4, encode(proposalFormatVersion, first))
	require.ErrorIs(t, err, errTermMismatch)
	_, _, err = followProposal(genesis, 3, encode(2, first))
	require.ErrorContains(t, err, "format_version=[2], expected [1]")
}

func TestLogIsKeptUntilTwoCopiesAcknowledge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(options *Options) {
		truncateEagerly(options)
		options.ArchiveCopyCount = 2
	})
	leader := cluster.waitForLeader(0)
	archived := leader.createAccounts("archived", 20)
	last := leader.createAccounts("backlog", 40)
	positions := receiveHistory(t, leader.pullEntries(1), logentry.GenesisPosition(testClusterID, 0), last)
	leader.acknowledgeArchive("a", last)
	require.Zero(t, leader.getStatus().ArchivedSequence)
	leader.acknowledgeArchive("b", archived)
	leader.acknowledgeArchive("c", 1)

	cluster.writeUntilTruncated(leader, archived)
	require.Equal(t, archived+1, leader.describeFeed().GetFirstSequence())
	require.True(t, leader.store.HasUnarchivedLog(0))
	require.Greater(t, leader.getStatus().BacklogBytes, int64(0))
	receiveHistory(t, leader.pullEntries(archived+1), positions[archived], last)
	_, err := leader.pullEntries(archived).Recv()
	requireCode(t, codes.OutOfRange, err)
	require.EqualValues(t, 1, cluster.listOtherNodes(leader)[0].describeFeed().GetFirstSequence())
}

func TestLogIsTruncatedBeyondBacklogBudget(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(options *Options) {
		truncateEagerly(options)
		options.ArchiveCopyCount, options.BacklogBudgetBytes = 2, 1<<20
	})
	leader := cluster.waitForLeader(0)
	last := leader.createAccounts("account", 80)
	waitUntil(t, "the log is truncated", func() bool {
		leader.write(buildUpdateDocument("account/0", 0, buildDocument(8<<10)))
		first, err := leader.store.getReplica(0).findFirstSequence()
		return err == nil && first > last
	})
	require.Greater(t, leader.getRaft().LogBytes()+leader.store.savedLog.countBytes(), int64(512<<10))
	require.LessOrEqual(t, leader.store.savedLog.countBytes(), int64(1<<20))
}

func TestSnapshotsAndDescription(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	sequence := leader.createAccounts("account", 80)
	leader.read(buildGetAccount("account/0", sequence))
	countRows := func(chunks []*nodepb.SnapshotChunk) map[logentry.Kind]int {
		counts := map[logentry.Kind]int{}
		var keys [][]byte
		for index, chunk := range chunks {
			require.Equal(t, index == 0, chunk.GetPosition().GetSequence() >= sequence)
			for _, row := range chunk.GetRows() {
				counts[logentry.KindOf(row.GetKey())]++
				keys = append(keys, row.GetKey())
			}
		}
		require.True(t, slices.IsSortedFunc(keys, bytes.Compare))
		return counts
	}

	validity, err := leader.shards.ReadValiditySnapshot(newContext(t), &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	unpacked := new(nodepb.SnapshotChunk)
	for _, chunk := range receiveChunks(t, validity) {
		require.Empty(t, chunk.GetRows())
		unpacked.Position = chunk.GetPosition()
		require.NoError(t, logentry.UnpackRows(chunk.GetPackedRows(), func(key, value []byte) error {
			unpacked.Rows = append(unpacked.Rows, &logentry.Row{Key: bytes.Clone(key), Value: value})
			return nil
		}))
	}
	counts := countRows([]*nodepb.SnapshotChunk{unpacked})
	require.Equal(t, 80, counts[logentry.KindAccount])
	require.Zero(t, counts[logentry.KindAccountDocument])

	image, err := leader.feed.ReadImage(newContext(t), &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	chunks := receiveChunks(t, image)
	require.Len(t, chunks, 3)
	require.Equal(t, 80, countRows(chunks)[logentry.KindAccountDocument])

	description, err := leader.feed.DescribeFeed(newContext(t), &nodepb.DescribeFeedRequest{})
	require.NoError(t, err)
	require.Equal(t, testClusterID, description.GetClusterId())
	require.Len(t, description.GetStores(), 1)
	require.True(t, description.GetReplicas()[0].GetLeading())
}
