package restore

import (
	"context"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// endBlocks waits until no shard of the cluster has the job open, and then ends the blocks that its finished shards
// keep. It returns early only if ctx ends. Every node with the approval does this, so any one of them suffices.
func (m *Manager) endBlocks(ctx context.Context, approval *vaultv1.RestoreApproval) {
	if len(approval.GetSpecification().GetBlockedPrincipals()) == 0 {
		return
	}
	for !m.options.FindLeader.tryEndBlocks(ctx, approval) {
		if sleep(ctx, jobPollInterval) != nil {
			return
		}
	}
}

func (find FindLeaderFunc) tryEndBlocks(ctx context.Context, approval *vaultv1.RestoreApproval) (areEnded bool) {
	jobID, shardCount := approval.GetJobId(), uint32(len(approval.GetFenceSequences()))
	jobs, err := collectJobs(ctx, shardCount, func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		job, err := find.getJob(ctx, shard, jobID)
		if job.GetFenceSequence() != approval.GetFenceSequences()[shard] {
			// Another job has reused the ID.
			return nil, err
		}
		return job, err
	})
	if err != nil || slices.ContainsFunc(jobs, registry.IsRestoreJobOpen) {
		return false
	}
	_, err = collectJobs(ctx, shardCount, func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		if !jobs[shard].GetBlocking() {
			return jobs[shard], nil
		}
		return callLeader(ctx, find, nodepb.RestoreApplyServiceClient.CancelRestoreJob, &nodepb.CancelRestoreJobRequest{Shard: shard, JobId: jobID})
	})
	return err == nil
}
