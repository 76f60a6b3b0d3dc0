package restore

import (
	"cmp"
	"context"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// ListRestores returns the jobs that are open on any shard of the cluster, ordered by ID.
func (m *Manager) ListRestores(ctx context.Context) (restores []*tessalyv1.RestoreStatus, err error) {
	shardCount, err := m.getShardCount()
	if err != nil {
		return nil, err
	}
	jobIDsByShard := make([][]string, shardCount)
	_, err = collectJobs(ctx, shardCount, func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		return nil, m.options.FindLeader.retry(ctx, shard, leaderCallTimeout, func(ctx context.Context, client nodepb.RestoreApplyServiceClient) error {
			response, err := client.GetRestoreJobs(ctx, &nodepb.GetRestoreJobsRequest{Shard: shard})
			for _, job := range response.GetJobs() {
				jobIDsByShard[shard] = append(jobIDsByShard[shard], job.GetJobId())
			}
			return cmp.Or(err, apierror.FromProto(response.GetError()))
		})
	})
	if err != nil {
		return nil, err
	}
	for _, jobID := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(jobIDsByShard...)))) {
		// The first responses omit the shards that have closed the job.
		status, err := m.GetRestore(ctx, jobID)
		if err != nil {
			return nil, err
		}
		restores = append(restores, status)
	}
	return restores, nil
}
