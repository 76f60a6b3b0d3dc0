package store

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// A restore's plan compares with the position that ReadLiveRows returns without a minimum sequence.
func TestLiveRowsIncludeWritesThatTheLeaderHasNotSynced(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	vault := leader.connectRestoreApplyService()
	readSequence := func(ctx context.Context) (uint64, error) {
		stream, err := vault.ReadLiveRows(ctx, &nodepb.ReadLiveRowsRequest{Kind: uint32(logentry.KindAccount)})
		if err != nil {
			return 0, err
		}
		chunk, err := stream.Recv()
		return chunk.GetPosition().GetSequence(), err
	}
	resumeSyncs := leader.blockLogSyncs()
	acknowledged := leader.createAccounts("account", 1)

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	sequence, err := readSequence(ctx)
	require.Error(t, err, "sequence=%d, expected at least %d", sequence, acknowledged)
	// The code depends on whether the caller or the store notices the deadline first.
	require.Contains(t, []codes.Code{codes.DeadlineExceeded, codes.Unavailable}, status.Code(err))

	resumeSyncs()
	sequence, err = readSequence(newContext(t))
	require.NoError(t, err)
	require.GreaterOrEqual(t, sequence, acknowledged)
}

// The leader returns without the writes that it acknowledged, and only one of the two followers that have them is up.
func TestWritesSurviveTheLeadersLossOfItsUnsyncedLog(t *testing.T) {
	t.Parallel()
	const accountCount = 3
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	resumeSyncs := leader.blockLogSyncs()
	sequence := leader.createAccounts("account", accountCount)
	leader.setIsolated(true)
	disk := leader.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	// With its high-water mark, the leader needs no reply from the stopped follower.
	_, err := vfs.Clone(leader.fs, disk, "/run", "/run")
	require.NoError(t, err)
	cluster.listOtherNodes(leader)[0].stop()
	resumeSyncs()
	leader.stop()

	leader.fs = disk
	leader.start()
	require.Less(t, leader.getRaft().Status().LastIndex, cluster.listOtherNodes(leader)[1].getRaft().Status().LastIndex)
	leader.setIsolated(false)
	require.Greater(t, cluster.waitForLeader(0).write(buildIssueToken("account/0")).GetRevision(), sequence)
	require.Len(t, leader.readDocuments(sequence), accountCount)
}
