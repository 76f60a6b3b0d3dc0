package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/statedb"
)

// truncateEagerly makes the log as short as the store allows.
func truncateEagerly(options *Options) {
	options.FlushInterval = 20 * time.Millisecond
	options.Raft.RetainedLogBytes, options.Raft.SegmentSize = 1, 64<<10
}

// createAccounts creates accounts with documents of 32 KiB, and returns the last one's sequence.
func (n *testNode) createAccounts(prefix string, count int) (sequence uint64) {
	for index := range count {
		sequence = n.write(buildCreateAccount(fmt.Sprintf("%s/%d", prefix, index), buildDocument(32<<10))).GetRevision()
	}
	return sequence
}

func (n *testNode) describeFeed() *nodepb.FeedReplica {
	response, err := n.feed.DescribeFeed(newContext(n.cluster.t), &nodepb.DescribeFeedRequest{})
	require.NoError(n.cluster.t, err)
	require.Len(n.cluster.t, response.GetReplicas(), 1)
	return response.GetReplicas()[0]
}

// writeUntilTruncated adds log until the node no longer has the entry sequence.
func (c *testCluster) writeUntilTruncated(node *testNode, sequence uint64) {
	leader := c.waitForLeader(0)
	require.NoError(c.t, <-leader.startWrite(buildCreateAccount("filler", nil)))
	waitUntil(c.t, "the log is truncated", func() bool {
		leader.write(buildUpdateDocument("filler", 0, buildDocument(8<<10)))
		return node.describeFeed().GetFirstSequence() > sequence
	})
}

// readDocuments returns the account documents of an image at or after sequence.
func (n *testNode) readDocuments(sequence uint64) map[string]string {
	t := n.cluster.t
	n.read(buildGetAccount("any", sequence))
	stream, err := n.feed.ReadImage(newContext(t), &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	documents := map[string]string{}
	for _, chunk := range receiveChunks(t, stream) {
		for _, row := range chunk.GetRows() {
			if logentry.KindOf(row.GetKey()) == logentry.KindAccountDocument {
				documents[string(row.GetKey())] = string(row.GetValue())
			}
		}
	}
	return documents
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*Options){"long log": nil, "truncated log": truncateEagerly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, configure)
			for round := range 3 {
				leader := cluster.waitForLeader(0)
				leader.createAccounts(fmt.Sprint("applied", round), 40)
				leader.store.SetApplyDelay(time.Hour)
				sequence := leader.createAccounts(fmt.Sprint("unapplied", round), 10)
				cluster.cutPower()
				for _, node := range cluster.nodes {
					previousID := node.id
					node.start()
					require.Equal(t, previousID, node.id)
				}
				for _, node := range cluster.nodes {
					require.Len(t, node.readDocuments(sequence), 50*(round+1))
				}
			}
		})
	}
}

func TestUnverifiedReplicaServesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	node := cluster.waitForLeader(0)
	sequence := node.createAccounts("account", 1)
	node.read(buildGetAccount("account/0", sequence))
	require.NoError(t, node.store.db.Flush())
	cluster.cutPower()
	node.start()
	require.GreaterOrEqual(t, node.getStatus().AppliedSequence, sequence)

	_, err := node.shards.Read(newContext(t), buildGetAccount("account/0", 0))
	requireCode(t, codes.Unavailable, err)
	snapshot, err := node.shards.ReadValiditySnapshot(newContext(t), &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = snapshot.Recv()
	requireCode(t, codes.Unavailable, err)
	_, err = node.pullEntries(1).Recv()
	requireCode(t, codes.Unavailable, err)
	description, err := node.feed.DescribeFeed(newContext(t), &nodepb.DescribeFeedRequest{})
	require.NoError(t, err)
	require.Empty(t, description.GetReplicas())
	require.Equal(t, []uint32{0}, description.GetUnverifiedShards())
}

func TestLaggingFollowerInstallsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, truncateEagerly)
	leader := cluster.waitForLeader(0)
	follower := cluster.listOtherNodes(leader)[0]
	follower.read(buildGetAccount("before/0", leader.createAccounts("before", 5)))
	follower.setIsolated(true)
	sequence := leader.createAccounts("after", 100)
	cluster.writeUntilTruncated(leader, sequence)
	// The snapshot must wait for the entries that the leader has committed but not applied.
	leader.store.SetApplyDelay(300 * time.Millisecond)
	sequence = leader.createAccounts("unapplied", 5)
	follower.setIsolated(false)

	expected := leader.readDocuments(sequence)
	require.Len(t, expected, 111)
	require.Equal(t, expected, follower.readDocuments(sequence))
	require.NotZero(t, follower.getStatus().InstalledSnapshotCount)

	cluster.cutPower()
	for _, node := range cluster.nodes {
		node.start()
	}
	require.Equal(t, expected, follower.readDocuments(cluster.waitForLeader(0).write(buildIssueToken("after/0")).GetRevision()))
}

func TestRemovedReplicaIsDeletedAndCanReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	others := cluster.listOtherNodes(leader)
	removed, voters := others[0], []uint64{leader.id, others[1].id}
	removed.read(buildGetAccount("account/0", leader.createAccounts("account", 3)))

	waitUntil(t, "the member is removed", func() bool { return leader.getRaft().ChangeConfiguration(newContext(t), voters, nil) == nil })
	require.NoError(t, removed.store.Host().RemoveReplica(GetGroup(0)))
	require.Empty(t, removed.store.Status().Shards)
	_, err := removed.store.db.ReadAppliedState(0)
	require.ErrorIs(t, err, statedb.ErrShardNotFound)

	waitUntil(t, "the learner is added", func() bool {
		return leader.getRaft().ChangeConfiguration(newContext(t), voters, []uint64{removed.id}) == nil
	})
	require.Len(t, removed.readDocuments(leader.createAccounts("later", 2)), 5)
}

func TestOpenRefusesDamagedStoreID(t *testing.T) {
	t.Parallel()
	node := startCluster(t, nil).nodes[0]
	node.stop()
	options := node.buildOptions()
	options.Metrics = nil
	path := node.fs.PathJoin(options.DataDirectory, storeIDFileName)

	require.NoError(t, writeFileDurably(node.fs, path, []byte("v1 12\n")))
	_, err := Open(options)
	require.ErrorIs(t, err, multiraft.ErrCorrupt)
	require.NoError(t, node.fs.Remove(path))
	_, err = Open(options)
	require.ErrorIs(t, err, multiraft.ErrCorrupt)
}

// nearlyFullDisk reports 1,000 GiB of which 9 GiB are free.
type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1000 << 30, AvailBytes: 9 << 30}, nil
}
