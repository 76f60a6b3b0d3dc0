package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// replaceUnarchivedLog makes a follower install a snapshot while it alone has the entries through lastSequence.
func replaceUnarchivedLog(t *testing.T, budgetBytes *int64) (cluster *testCluster, follower *testNode, lastSequence uint64) {
	cluster = startCluster(t, func(options *Options) {
		truncateEagerly(options)
		options.ArchiveCopyCount, options.BacklogBudgetBytes = 2, *budgetBytes
	})
	leader := cluster.waitForLeader(0)
	follower = cluster.listOtherNodes(leader)[0]
	lastSequence = leader.createAccounts("unarchived", 100)
	follower.read(buildGetAccount("unarchived/0", lastSequence))
	follower.setIsolated(true)
	sequence := leader.createAccounts("after", 10)
	for _, node := range cluster.listOtherNodes(follower) {
		node.acknowledgeArchive("a", sequence)
		node.acknowledgeArchive("b", sequence)
		cluster.writeUntilTruncated(node, sequence)
	}
	follower.setIsolated(false)
	waitUntil(t, "the snapshot is installed", func() bool { return follower.getStatus().InstalledSnapshotCount > 0 })
	return cluster, follower, lastSequence
}

func TestSnapshotKeepsTheUnarchivedLogThroughAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster, follower, last := replaceUnarchivedLog(t, new(int64))
	cluster.cutPower()
	for _, node := range cluster.nodes {
		node.start()
	}
	head := cluster.waitForLeader(0).createAccounts("latest", 1)
	follower.read(buildGetAccount("latest/0", head))

	require.EqualValues(t, 1, follower.describeFeed().GetFirstSequence())
	positions := receiveHistory(t, follower.pullEntries(1), logentry.GenesisPosition(testClusterID, 0), last)
	receiveHistory(t, follower.pullEntries(last/2+1), positions[last/2], last)
	saved := follower.store.savedLog.getLastSequence(0)
	_, err := follower.pullEntries(saved + 1).Recv()
	requireCode(t, codes.OutOfRange, err)
	require.EqualValues(t, 1, follower.findRunStart(last))
	require.Greater(t, follower.findRunStart(head), saved+1)
	for first, expected := range map[uint64]uint64{last / 2: last / 2, saved + 1: follower.findRunStart(head)} {
		require.Equal(t, expected, follower.findStreamStart(&nodepb.PullEntriesRequest{FirstSequence: first, SkipsMissingEntries: true}))
	}

	follower.acknowledgeArchive("a", head)
	follower.acknowledgeArchive("b", head)
	waitUntil(t, "the saved entries are removed", func() bool { return follower.store.savedLog.countBytes() == 0 })
}

// findRunStart returns the first sequence of a stream that must include requiredSequence.
func (n *testNode) findRunStart(requiredSequence uint64) uint64 {
	return n.findStreamStart(&nodepb.PullEntriesRequest{FirstSequence: 1, RequiredSequence: requiredSequence})
}

func (n *testNode) findStreamStart(request *nodepb.PullEntriesRequest) uint64 {
	t := n.cluster.t
	stream, err := n.feed.PullEntries(newContext(t), request)
	require.NoError(t, err)
	batch, err := stream.Recv()
	if batch.GetNextBatchSize() > 0 {
		batch, err = stream.Recv()
	}
	require.NoError(t, err)
	entry, err := logentry.Decode(batch.GetEntries()[0])
	require.NoError(t, err)
	return entry.GetSequence()
}

func TestSavedEntriesKeepToTheBacklogBudget(t *testing.T) {
	t.Parallel()
	var budgetBytes int64
	_, follower, _ := replaceUnarchivedLog(t, &budgetBytes)
	require.Greater(t, follower.store.savedLog.countBytes(), int64(3<<20))
	follower.stop()
	budgetBytes = 2 << 20
	follower.start()
	waitUntil(t, "the saved entries fit the budget", func() bool { return follower.store.savedLog.countBytes() <= budgetBytes })
	require.EqualValues(t, 1, follower.store.savedLog.listFiles(0)[0].firstSequence, "the entries that continue the vault's history stay")
	require.True(t, follower.store.HasUnarchivedLog(0))
}

func TestSavedLogDropsDamagedAndIncompleteFiles(t *testing.T) {
	fileSystem := vfs.NewMem()
	saved, err := openSavedLog(fileSystem, "/data")
	require.NoError(t, err)
	for first, maxBytes := range []int64{1: 100, 3: 100, 5: 1} {
		if maxBytes > 0 {
			isSaved, err := saved.add(7, uint64(first), [][]byte{[]byte("first"), []byte("second")}, maxBytes)
			require.NoError(t, err)
			require.Equal(t, maxBytes > 1, isSaved)
		}
	}
	damaged := fileSystem.PathJoin(saved.directory, saved.listFiles(7)[0].formatName())
	require.NoError(t, writeFileDurably(fileSystem, damaged, []byte("\x01damaged")))
	require.NoError(t, writeFileDurably(fileSystem, damaged+".incomplete", nil))

	saved, err = openSavedLog(fileSystem, "/data")
	require.NoError(t, err)
	_, err = saved.readEntries(7, 2)
	require.ErrorIs(t, err, errDamagedFile)
	for sequence, expected := range map[uint64][][]byte{2: nil, 4: {[]byte("second")}, 5: nil} {
		entries, err := saved.readEntries(7, sequence)
		require.NoError(t, err)
		require.Equal(t, expected, entries, "sequence=%d", sequence)
	}
	names, err := fileSystem.List(saved.directory)
	require.NoError(t, err)
	require.Len(t, names, 1)
}
