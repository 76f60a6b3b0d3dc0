package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

func buildHeadReport(head *logentry.Position) *nodepb.AcknowledgeArchiveRequest {
	return &nodepb.AcknowledgeArchiveRequest{Sequences: map[uint32]uint64{0: head.GetSequence()}, Heads: map[uint32]*logentry.Position{0: head}}
}

func TestRestorePausesForTheSlowestCopyWhileWritesContinue(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, func(options *Options) { options.ArchiveCopyCount = 2 }).waitForLeader(0)
	job := leader.openRestoreJob(0, leader.write(buildCreateAccount("restored", nil)).GetCommitTime())
	steps := registrytest.ComputeRestoreSteps(t, registrytest.Rows{}, leader.readRowsAt(job.GetFenceSequence()), registry.NameRange{})
	vault := leader.connectRestoreApplyService()
	// applySteps reports one copy as current, and the other as having at most slowSequence.
	applySteps := func(slowSequence uint64) codes.Code {
		committed := leader.store.getReplica(0).committed.Load().GetPosition()
		slowHead := &logentry.Position{Sequence: min(slowSequence, committed.GetSequence()), CommitTime: committed.GetCommitTime()}
		for copyName, head := range map[string]*logentry.Position{"fast": committed, "slow": slowHead} {
			_, err := leader.feed.AcknowledgeArchive(metadata.AppendToOutgoingContext(newContext(t), copyHeader, copyName), buildHeadReport(head))
			require.NoError(t, err)
		}
		_, err := vault.ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: steps})
		return status.Code(err)
	}

	var callCount uint64
	waitUntil(t, "the restore is paused", func() bool {
		callCount++ // The head must keep changing.
		return applySteps(1+callCount%2) == codes.ResourceExhausted
	})
	leader.write(buildCreateAccount("live", nil))
	waitUntil(t, "the restore continues", func() bool { return applySteps(1<<32) == codes.OK })
}

func TestStoppedOrRefillingCopyPacesNothing(t *testing.T) {
	var table vaultNodeTable
	committed := &logentry.Position{Sequence: 100, CommitTime: int64(2 * maxFollowingLag)}
	stopped := buildHeadReport(&logentry.Position{Sequence: 80, CommitTime: committed.GetCommitTime()})
	table.recordReport(0, pki.Identity{Copy: "stopped"}, stopped)
	require.EqualValues(t, 80, table.findSlowestSequence(0, 0, committed))

	table.recordReport(headStallTimeout, pki.Identity{Copy: "stopped"}, stopped)
	table.recordReport(headStallTimeout, pki.Identity{Copy: "refilling"}, buildHeadReport(&logentry.Position{Sequence: 10, CommitTime: 1}))
	table.recordReport(headStallTimeout, pki.Identity{Copy: "current"}, buildHeadReport(committed))
	require.EqualValues(t, 100, table.findSlowestSequence(headStallTimeout, 0, committed))
}

func TestSmallImportPassesAPause(t *testing.T) {
	store := &Store{pacing: newBackgroundPacing(&Options{Clock: new(clock.Clock), MinRestoreRate: defaultMinRestoreRate})}
	store.isBulkWorkPaused.Store(true)
	part := Task{Pacer: store.pacing.imports, PacedBytes: pausedImportRate * 3 / 4}
	require.Error(t, store.checkBulkLag([]Task{part, part}))
	require.NoError(t, store.checkBulkLag([]Task{part}))
}
