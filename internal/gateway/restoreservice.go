package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// restoreService opens, reports and cancels restore jobs. It keeps no state: each shard holds its own
// row of a job, so any gateway can continue what another began.
type restoreService struct {
	tessalyv1.UnimplementedRestoreServiceServer
	gateway *Gateway
}

// restoreCall is one call to the leader of a shard. It must be safe to repeat.
type restoreCall func(ctx context.Context, client nodepb.RestoreControlServiceClient, shard uint32) (*nodepb.RestoreJobsResponse, error)

// shardResponses holds the responses of every shard, by shard number. A failed call has none.
type shardResponses []*nodepb.RestoreJobsResponse

// findJob returns each shard's row of a job, or nil for a shard that returned none.
func (r shardResponses) findJob(jobID string) []*logentry.RestoreJobRow {
	jobs := make([]*logentry.RestoreJobRow, len(r))
	for shard, response := range r {
		for _, job := range response.GetJobs() {
			if job.GetJobId() == jobID {
				jobs[shard] = job
			}
		}
	}
	return jobs
}

// findRejection returns the first rejection among the responses, or nil.
func (r shardResponses) findRejection() error {
	for _, response := range r {
		if response.GetError() != nil {
			return apierror.FromProto(response.GetError())
		}
	}
	return nil
}

// authorize returns the calling operator.
func (s restoreService) authorize(ctx context.Context) (*nodepb.Principal, error) {
	principal, err := s.gateway.Authenticate(ctx)
	if err != nil {
		return nil, err
	}
	access := registry.NewAccess(principal)
	if err := access.RequireOperator("manage restores"); err != nil {
		return nil, s.gateway.metrics.denials.recordError(principal.GetName(), err)
	}
	if s.gateway.options.Credentials.Identity().Role == pki.RoleGateway {
		return nil, apierror.ErrRestrictedGateway
	} else if len(s.gateway.getShards()) == 0 {
		return nil, errNotFresh
	}
	return principal, nil
}

// authorizeChange is authorize that also refuses a delayed attempt.
func (s restoreService) authorizeChange(ctx context.Context) (*nodepb.Principal, error) {
	principal, err := s.authorize(ctx)
	if err != nil {
		return nil, err
	}
	return principal, s.gateway.CheckCallDelay(ctx)
}

// callShards runs call on the shards in parallel. The error is that of the first shard that did not
// answer; the responses of the others are returned with it.
func (s restoreService) callShards(ctx context.Context, shards []*shard, call restoreCall) (shardResponses, error) {
	responses, failures := make(shardResponses, len(shards)), make([]error, len(shards))
	parallel.ForEach(shards, func(target *shard) {
		failures[target.number] = s.gateway.leaders.CallLeaderConnection(ctx, target.number, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
			responses[target.number], err = call(ctx, nodepb.NewRestoreControlServiceClient(connection), target.number)
			return err
		})
	})
	return responses, cmp.Or(failures...)
}

func (s restoreService) OpenRestore(ctx context.Context, request *tessalyv1.OpenRestoreRequest) (*tessalyv1.RestoreStatus, error) {
	principal, err := s.authorizeChange(ctx)
	if err != nil {
		return nil, err
	}
	jobID, specification := cmp.Or(request.GetJobId(), generateJobID()), request.GetSpecification()
	if _, err := registry.ValidateRestoreSpecification(specification); err != nil {
		return nil, err
	}
	if err := cmp.Or(registry.ValidateRestoreBounds(request), registry.ValidateJobID(jobID)); err != nil {
		return nil, err
	}
	// The target time may be a commit time from another gateway, slightly ahead of a leader's clock.
	observedCommitTime := max(s.gateway.writer.GetObservedCommitTime(), specification.GetTargetTime().AsTime().UnixNano())
	open := func(ctx context.Context, client nodepb.RestoreControlServiceClient, shard uint32) (*nodepb.RestoreJobsResponse, error) {
		return client.OpenRestoreJob(ctx, &nodepb.OpenRestoreJobRequest{
			Shard: shard, Principal: principal, JobId: jobID, Specification: specification, ObservedCommitTime: observedCommitTime,
		})
	}
	// The first shard decides between concurrent jobs with overlapping ranges, so that they cannot each
	// fence half of the shards.
	shards := s.gateway.getShards()
	responses, err := s.callShards(ctx, shards[:1], open)
	if rejection := responses.findRejection(); rejection != nil {
		return nil, rejection
	}
	if err == nil {
		responses, err = s.callShards(ctx, shards, open)
	}
	if rejection := responses.findRejection(); rejection != nil {
		// An overlapping job has finished on the first shard, but not on all.
		if _, err = s.cancelJob(ctx, nil, jobID, "a shard refused to open it"); err == nil {
			return nil, rejection
		}
	}
	if err != nil {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"restore job=%s may be open on some shards; open it again with this job_id, or cancel it: %w", jobID, err)
	}
	s.gateway.options.Logger.Info("restore opened", "job_id", jobID, "principal", principal.GetName())
	return registry.SummarizeRestoreJobs(responses.findJob(jobID)), nil
}

func generateJobID() string {
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return hex.EncodeToString(random[:])
}

func (s restoreService) GetRestore(ctx context.Context, request *tessalyv1.GetRestoreRequest) (*tessalyv1.RestoreStatus, error) {
	if _, err := s.authorize(ctx); err != nil {
		return nil, err
	}
	if err := registry.ValidateJobID(request.GetJobId()); err != nil {
		return nil, err
	}
	return s.getStatus(ctx, request.GetJobId())
}

// getJobs asks every shard for one job or, if jobID is empty, for its open jobs.
func (s restoreService) getJobs(ctx context.Context, jobID string) (shardResponses, error) {
	return s.callShards(ctx, s.gateway.getShards(), func(ctx context.Context, client nodepb.RestoreControlServiceClient, shard uint32) (*nodepb.RestoreJobsResponse, error) {
		return client.GetRestoreJobs(ctx, &nodepb.GetRestoreJobsRequest{Shard: shard, JobId: jobID})
	})
}

func (s restoreService) getStatus(ctx context.Context, jobID string) (*tessalyv1.RestoreStatus, error) {
	responses, err := s.getJobs(ctx, jobID)
	if err != nil {
		return nil, err
	}
	status := registry.SummarizeRestoreJobs(responses.findJob(jobID))
	if status.GetJobId() == "" {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, "restore job=%s does not exist", jobID)
	}
	return status, nil
}

func (s restoreService) ListRestores(ctx context.Context, _ *tessalyv1.ListRestoresRequest) (*tessalyv1.ListRestoresResponse, error) {
	if _, err := s.authorize(ctx); err != nil {
		return nil, err
	}
	responses, err := s.getJobs(ctx, "")
	if err != nil {
		return nil, err
	}
	jobIDs := make(map[string]bool)
	for _, response := range responses {
		for _, job := range response.GetJobs() {
			jobIDs[job.GetJobId()] = true
		}
	}
	list := new(tessalyv1.ListRestoresResponse)
	for _, jobID := range slices.Sorted(maps.Keys(jobIDs)) {
		// The first responses omit the shards that have closed the job.
		status, err := s.getStatus(ctx, jobID)
		if err != nil {
			return nil, err
		}
		list.Restores = append(list.Restores, status)
	}
	return list, nil
}

func (s restoreService) CancelRestore(ctx context.Context, request *tessalyv1.CancelRestoreRequest) (*tessalyv1.RestoreStatus, error) {
	principal, err := s.authorizeChange(ctx)
	if err != nil {
		return nil, err
	}
	jobID := request.GetJobId()
	if err := registry.ValidateJobID(jobID); err != nil {
		return nil, err
	}
	// A mistyped ID must not look like a cancelled job. If a shard is unavailable, the others still stop.
	if _, err := s.getStatus(ctx, jobID); apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND {
		return nil, err
	}
	return s.cancelJob(ctx, principal, jobID, fmt.Sprintf("requested by %s", principal.GetName()))
}

// cancelJob takes a nil principal for the gateway's own cancellation.
func (s restoreService) cancelJob(ctx context.Context, principal *nodepb.Principal, jobID, reason string) (*tessalyv1.RestoreStatus, error) {
	cancelOnShard := func(ctx context.Context, client nodepb.RestoreControlServiceClient, shard uint32) (*nodepb.RestoreJobsResponse, error) {
		return client.CancelRestoreJob(ctx, &nodepb.CancelRestoreJobRequest{Shard: shard, JobId: jobID, Reason: reason, Principal: principal})
	}
	responses, err := s.callShards(ctx, s.gateway.getShards(), cancelOnShard)
	if err == nil && slices.ContainsFunc(responses.findJob(jobID), (*logentry.RestoreJobRow).GetChangedAdminAccount) {
		// Only the fences of a repeat follow the last step of every shard.
		responses, err = s.callShards(ctx, s.gateway.getShards(), cancelOnShard)
	}
	if err := cmp.Or(err, responses.findRejection()); err != nil {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "restore job=%s may still be open on some shards; cancel it again: %w", jobID, err)
	}
	s.gateway.options.Logger.Info("restore cancelled", "job_id", jobID, "reason", reason)
	return registry.SummarizeRestoreJobs(responses.findJob(jobID)), nil
}
