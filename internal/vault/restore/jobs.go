package restore

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

func (m *Manager) getShardCount() (uint32, error) {
	_, shardCount := m.options.Archive.GetIdentity()
	if shardCount == 0 {
		return 0, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the vault node has no shard yet")
	}
	return shardCount, nil
}

// readJobs returns a job's row on every shard of the cluster, or NOT_FOUND if none has it.
func (m *Manager) readJobs(ctx context.Context, jobID string) ([]*logentry.RestoreJobRow, error) {
	if err := registry.ValidateJobID(jobID); err != nil {
		return nil, err
	}
	shardCount, err := m.getShardCount()
	if err != nil {
		return nil, err
	}
	jobs, err := collectJobs(ctx, shardCount, func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		return m.options.FindLeader.getJob(ctx, shard, jobID)
	})
	if err == nil && !slices.ContainsFunc(jobs, func(job *logentry.RestoreJobRow) bool { return job != nil }) {
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, "restore job=%s does not exist", jobID)
	}
	return jobs, err
}

// readFencedJobs is readJobs for a job that every shard has opened with exactly this specification, and none has cancelled.
func (m *Manager) readFencedJobs(ctx context.Context, jobID string, specification *tessalyv1.RestoreSpecification) ([]*logentry.RestoreJobRow, error) {
	jobs, err := m.readJobs(ctx, jobID)
	if err != nil {
		return nil, err
	}
	for shard, job := range jobs {
		switch {
		case job == nil:
			return nil, newPreconditionError("restore job=%s is not open on shard=%d; open it again or cancel it", jobID, shard)
		case job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_CANCELLED:
			return nil, newPreconditionError("restore job=%s was cancelled: %s", jobID, job.GetCancelReason())
		case !proto.Equal(job.GetSpecification(), specification):
			return nil, newPreconditionError("restore job=%s has specification {%v} on shard=%d, expected {%v}", jobID, job.GetSpecification(), shard, specification)
		}
	}
	return jobs, nil
}

// GetRestore returns a job's status on the live cluster.
func (m *Manager) GetRestore(ctx context.Context, jobID string) (*tessalyv1.RestoreStatus, error) {
	jobs, err := m.readJobs(ctx, jobID)
	if err != nil {
		return nil, err
	}
	return registry.SummarizeRestoreJobs(jobs), nil
}

// CancelRestore closes a job on every shard of the cluster that has not finished it, which stops every copy.
func (m *Manager) CancelRestore(ctx context.Context, jobID, operator string) (*tessalyv1.RestoreStatus, error) {
	// A shard would record an unknown job as cancelled, so a mistyped ID is refused first.
	jobs, err := m.readJobs(ctx, jobID)
	if err != nil {
		return nil, err
	}
	m.options.Logger.Info("cancelling restore", "job_id", jobID, "operator", operator)
	jobs, err = m.options.FindLeader.cancelJob(ctx, uint32(len(jobs)), jobID, "cancelled by vault operator "+operator)
	if err != nil {
		return nil, err
	}
	return registry.SummarizeRestoreJobs(jobs), nil
}

// ApproveRestore checks that every shard of the cluster has the job with exactly the request's specification,
// and that this node's history can serve it. It then records the approval durably, and Run applies the job. The
// error wraps history.ErrNotCovered if the history of a shard does not cover the target time.
func (m *Manager) ApproveRestore(ctx context.Context, request *vaultv1.ApproveRestoreRequest, operator string) error {
	defer m.retainTargetTime(request)()
	jobs, err := m.readFencedJobs(ctx, request.GetJobId(), request.GetSpecification())
	if err != nil {
		return err
	}
	approval := &vaultv1.RestoreApproval{
		FormatVersion: approvalFormatVersion, JobId: request.GetJobId(), Specification: request.GetSpecification(),
		ApprovedBy: operator, ApproveTime: timestamppb.New(m.options.Clock.Now()), PlannedChanges: request.GetPlannedChanges(),
		RequiresCheckedImages: !request.GetAllowUncheckedImage(),
	}
	for _, job := range jobs {
		approval.FenceSequences = append(approval.FenceSequences, job.GetFenceSequence())
	}
	if err := m.prepareShards(ctx, jobs, request); err != nil {
		return err
	}
	if err := m.checkAcceptance(ctx, jobs, request); err != nil || request.GetValidateOnly() {
		return err
	}
	if request.GetAcceptReinstatedWrites() {
		m.options.Logger.Info("the approver accepts undone writes of blocked principals", "job_id", request.GetJobId(), "operator", operator)
	}
	return m.recordApproval(approval)
}

// prepareShards refuses a job that some of this node's shards could not apply, and sends their lost revocations if
// the request asks for that. jobs has the job's row on every shard.
func (m *Manager) prepareShards(ctx context.Context, jobs []*logentry.RestoreJobRow, request *vaultv1.ApproveRestoreRequest) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range m.options.Archive.ListShards() {
		group.Go(func() error {
			job := jobs[shard.GetNumber()]
			c, err := newComparison(ctx, shard, job.GetSpecification(), request.GetAllowUncheckedImage())
			if err != nil {
				return err
			}
			err = c.selectState(ctx, m.options.FindLeader, getFencePosition(job))
			if err == nil && registry.IsRestoreJobOpen(job) && !request.GetAllowMissingCopies() {
				err = c.waitForEveryCopy(ctx, m.options.FindLeader)
			}
			if err != nil || !request.GetReapplyRevocations() || !registry.IsRestoreJobOpen(job) {
				return err
			}
			return (&transfer{comparison: c, find: m.options.FindLeader, jobID: job.GetJobId()}).sendLostRevocations(ctx)
		})
	}
	return group.Wait()
}

func (m *Manager) recordApproval(approval *vaultv1.RestoreApproval) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if job, found := m.jobs[approval.GetJobId()]; found {
		if !proto.Equal(job.approval.GetSpecification(), approval.GetSpecification()) || !slices.Equal(job.approval.GetFenceSequences(), approval.GetFenceSequences()) {
			return newPreconditionError("job_id=%s was approved for another restore; cancel this job and open it with a new ID", approval.GetJobId())
		}
		return nil
	}
	if err := saveApproval(m.options.Directory, approval); err != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "record approval: %w", err)
	}
	m.options.Logger.Info("restore approved", "job_id", approval.GetJobId(), "operator", approval.GetApprovedBy(), "specification", approval.GetSpecification().String())
	m.addJob(approval)
	return nil
}
