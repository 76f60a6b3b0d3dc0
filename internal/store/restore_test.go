package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const testJobID = "job"

func (n *testNode) connectRestoreApplyService() nodepb.RestoreApplyServiceClient {
	return nodepb.NewRestoreApplyServiceClient(n.cluster.connect(nil, n))
}

func (n *testNode) openRestoreJob(shard uint32, targetTime *timestamppb.Timestamp) *logentry.RestoreJobRow {
	t := n.cluster.t
	response, err := nodepb.NewRestoreControlServiceClient(n.cluster.connect(nil, n)).OpenRestoreJob(newContext(t), &nodepb.OpenRestoreJobRequest{
		Shard: shard, Principal: operator, JobId: testJobID, Specification: &tessalyv1.RestoreSpecification{TargetTime: targetTime},
	})
	require.NoError(t, err)
	require.Nil(t, response.GetError())
	return response.GetJobs()[0]
}

func collectRows(chunks []*nodepb.SnapshotChunk) registrytest.Rows {
	rows := registrytest.Rows{}
	for _, chunk := range chunks {
		for _, row := range chunk.GetRows() {
			rows[string(row.GetKey())] = row.GetValue()
		}
	}
	return rows
}

// readRowsAt returns the rows of shard 0 once the node has applied sequence.
func (n *testNode) readRowsAt(sequence uint64) registrytest.Rows {
	t := n.cluster.t
	n.read(buildGetAccount("any", sequence))
	stream, err := n.feed.ReadImage(newContext(t), &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	return collectRows(receiveChunks(t, stream))
}

func TestRestoreResumesAtItsCursorAfterAPowerLoss(t *testing.T) {
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	documents := map[string][]byte{"a": buildDocument(1000), "b": buildDocument(1000), "c": buildDocument(1000)}
	var last *tessalyv1.WriteResult
	for name, document := range documents {
		last = leader.write(buildCreateAccount(name, document))
	}
	target := leader.readRowsAt(last.GetRevision())
	for name := range documents {
		leader.write(buildUpdateDocument(name, 0, []byte("damaged")))
	}
	job := leader.openRestoreJob(0, last.GetCommitTime())
	steps := registrytest.ComputeRestoreSteps(t, target, leader.readRowsAt(job.GetFenceSequence()), registry.NameRange{})
	documents["c"] = []byte("written after the fence")
	leader.write(buildUpdateDocument("c", 0, documents["c"]))
	response, err := leader.connectRestoreApplyService().ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: steps[:1]})
	require.NoError(t, err)
	require.Nil(t, response.GetError())

	cluster.cutPower()
	for _, node := range cluster.nodes {
		node.start()
	}
	leader = cluster.waitForLeader(0)
	vault := leader.connectRestoreApplyService()
	response, err = vault.GetRestoreJobs(newContext(t), &nodepb.GetRestoreJobsRequest{})
	require.NoError(t, err)
	require.Equal(t, "a", response.GetJobs()[0].GetCursorAccount())
	_, err = vault.ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: steps})
	require.NoError(t, err)
	response, err = vault.FinishRestoreJob(newContext(t), &nodepb.FinishRestoreJobRequest{JobId: testJobID})
	require.NoError(t, err)
	require.Equal(t, uint64(2), response.GetJobs()[0].GetReport().GetAccountsReverted())
	require.Equal(t, uint64(1), response.GetJobs()[0].GetReport().GetKeptWriteCount())

	sequence := leader.write(buildCreateAccount("later", nil)).GetRevision()
	for _, node := range cluster.nodes {
		require.Zero(t, node.readRowsAt(sequence).Count(logentry.KindFencedWrite))
		for name, expected := range documents {
			require.Equal(t, registry.CompressDocument(expected), node.read(buildGetAccount(name, sequence)).GetAccounts()[0].GetDocument(), name)
		}
	}
}

func TestRestoreStepsNeedTheLeaderAndAnOpenJob(t *testing.T) {
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	leader.openRestoreJob(0, leader.write(buildCreateAccount("a", nil)).GetCommitTime())
	removal := &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: []*nodepb.RestoreStep{
		{Account: "a", Action: &nodepb.RestoreStep_RestoreAccount{RestoreAccount: &nodepb.AccountRestoration{}}},
	}}
	_, err := cluster.listOtherNodes(leader)[0].connectRestoreApplyService().ApplyRestoreSteps(newContext(t), removal)
	requireCode(t, codes.Unavailable, err)

	vault := leader.connectRestoreApplyService()
	response, err := vault.ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: slices.Repeat(removal.GetSteps(), 2)})
	require.NoError(t, err)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, response.GetError().GetReason())

	_, err = vault.CancelRestoreJob(newContext(t), &nodepb.CancelRestoreJobRequest{JobId: testJobID})
	require.NoError(t, err)
	response, err = vault.ApplyRestoreSteps(newContext(t), removal)
	require.NoError(t, err)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, response.GetError().GetReason())
	leader.write(buildIssueToken("a"))
}

func TestReadLiveRowsSendsTheRangesDigests(t *testing.T) {
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	expected := registrytest.Rows{}
	var sequence uint64
	for _, name := range []string{"a", "b", "b/1", "b/2", "c"} {
		document := buildDocument(600 << 10)
		result := leader.write(buildCreateAccount(name, document))
		if sequence = result.GetRevision(); name[0] == 'b' {
			digest := logentry.ComputeDigest(registry.CompressDocument(document))
			expected[string(logentry.OwnerKey(logentry.KindAccountDocument, name, result.GetAccountUid()))] = digest[:]
		}
	}
	follower := cluster.listOtherNodes(leader)[0]
	follower.read(buildGetAccount("a", sequence))
	vault := follower.connectRestoreApplyService()
	stream, err := vault.ReadLiveRows(newContext(t), &nodepb.ReadLiveRowsRequest{
		Kind: uint32(logentry.KindAccountDocument), Start: []byte("b"), End: []byte("c"), MinimumSequence: sequence,
	})
	require.NoError(t, err)
	chunks := receiveChunks(t, stream)
	require.Len(t, chunks, 2)
	require.Equal(t, expected, collectRows(chunks))

	for code, request := range map[codes.Code]*nodepb.ReadLiveRowsRequest{
		codes.InvalidArgument: {Kind: uint32(logentry.KindRequest)},
		codes.Unavailable:     {Kind: uint32(logentry.KindAccount), MinimumSequence: sequence + 1e6},
	} {
		stream, err := vault.ReadLiveRows(newContext(t), request)
		require.NoError(t, err)
		_, err = stream.Recv()
		requireCode(t, code, err)
	}
}

// BenchmarkRestore recreates b.N batches of accounts with incompressible 12 KB documents on three stores
// on disk, one batch at a time on each shard. Use a fixed count: -benchtime=2000x restores 2 GB.
func BenchmarkRestore(b *testing.B) {
	const stepsPerBatch, documentSize = 85, 12_000
	directory := b.TempDir()
	cluster := startShardedCluster(b, benchmarkShardCount, func(options *Options) {
		options.FS, options.CacheBytes, options.MemTableBytes, options.Raft.SegmentSize = vfs.Default, 0, 0, 0
		options.DataDirectory = filepath.Join(directory, options.DataDirectory)
		options.Raft.RuntimeDirectory = filepath.Join(directory, options.Raft.RuntimeDirectory)
		options.Topology = topology.NewCache()
		require.NoError(b, options.Topology.Update(&nodepb.Topology{Version: 1, ClusterId: testClusterID, ShardCount: benchmarkShardCount}))
	})
	vaults := make([]nodepb.RestoreApplyServiceClient, benchmarkShardCount)
	for shard := range uint32(benchmarkShardCount) {
		leader := cluster.waitForLeader(shard)
		vaults[shard] = leader.connectRestoreApplyService()
		leader.openRestoreJob(shard, timestamppb.Now())
	}
	b.SetBytes(stepsPerBatch * documentSize)
	b.ResetTimer()
	var senders errgroup.Group
	for shard := range uint32(benchmarkShardCount) {
		senders.Go(func() error {
			for batch, number := int(shard), 0; batch < b.N; batch += benchmarkShardCount {
				request := &nodepb.ApplyRestoreStepsRequest{Shard: shard, JobId: testJobID}
				for ; len(request.GetSteps()) < stepsPerBatch; number++ {
					if name := fmt.Sprintf("service-%09d", number); token.SlotOf(name).Shard(benchmarkShardCount) == shard {
						row := &logentry.AccountRow{Uid: token.BuildUID(token.SlotOf(name), 1)}
						action := &nodepb.AccountRestoration{Row: row, Document: append([]byte{0}, buildDocument(documentSize)...)}
						request.Steps = append(request.Steps, &nodepb.RestoreStep{Account: name, TargetUid: row.GetUid(), Action: &nodepb.RestoreStep_RestoreAccount{RestoreAccount: action}})
					}
				}
				if response, err := vaults[shard].ApplyRestoreSteps(b.Context(), request); err != nil || response.GetError() != nil {
					return fmt.Errorf("apply batch=%d: rejection=%v: %w", batch, response.GetError(), err)
				}
			}
			return nil
		})
	}
	require.NoError(b, senders.Wait())
	b.StopTimer()
}
