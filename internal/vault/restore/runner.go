package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// takeoverTimeout is how long a shard's cursor may stand still before the next copy starts sending.
	takeoverTimeout = 4 * time.Second
	// jobPollInterval is the time between a waiting copy's reads of the cursor, and between two attempts.
	jobPollInterval = 500 * time.Millisecond
)

// errNotApproved ends a runner whose shard does not have the job that was approved.
var errNotApproved = errors.New("the shard's job is not the one that was approved; cancel it and open another")

// runner brings one shard of an approved job to its end.
//
// The copies take turns without talking to each other. Each shard has a different first copy, which starts at
// once. The copy of rank r starts when the cursor has stood still for r takeover timeouts, and a copy that finds
// another ahead of it goes back to waiting.
type runner struct {
	manager  *Manager
	approval *vaultv1.RestoreApproval
	shard    *history.Shard
	logger   *slog.Logger

	// stallTimeout is how long the cursor must stand still before this copy sends.
	stallTimeout time.Duration
	// lastJob is the job as last read, and progressTime is when its cursor was seen to move.
	lastJob      *logentry.RestoreJobRow
	progressTime time.Time
}

// run returns when the job is closed on the shard, or ctx ends. It passes each attempt's error to report.
func (r *runner) run(ctx context.Context, report func(error)) {
	options := &r.manager.options
	rank := (options.CopyIndex + int(r.shard.GetNumber())) % options.CopyCount
	r.stallTimeout, r.progressTime = time.Duration(rank)*takeoverTimeout, time.Now()
	for {
		isClosed, err := r.attempt(ctx)
		if errors.Is(err, errOvertaken) {
			r.stallTimeout, r.progressTime, err = time.Duration(rank+1)*takeoverTimeout, time.Now(), nil
		}
		if errors.Is(err, errPermanent) {
			err = r.failJob(ctx, err)
		}
		if ctx.Err() != nil {
			return
		}
		if report(err); isClosed || sleep(ctx, jobPollInterval) != nil {
			return
		}
	}
}

// failJob cancels the job on every shard with cause as the reason, which ends its fences. It returns cause.
func (r *runner) failJob(ctx context.Context, cause error) error {
	reason := fmt.Sprintf("shard=%d %v", r.shard.GetNumber(), cause)
	_, err := r.manager.options.FindLeader.cancelJob(ctx, uint32(len(r.approval.GetFenceSequences())), r.approval.GetJobId(), reason)
	return errors.Join(cause, err)
}

// attempt reads the job and, if it is this copy's turn, applies the rest of it.
func (r *runner) attempt(ctx context.Context) (isClosed bool, err error) {
	find, number := r.manager.options.FindLeader, r.shard.GetNumber()
	job, err := find.getJob(ctx, number, r.approval.GetJobId())
	switch {
	case err != nil:
		return false, err
	case job == nil:
		return false, fmt.Errorf("%w: the shard has lost the job, as it does in a recovery; run the restore again", errPermanent)
	case !proto.Equal(job.GetSpecification(), r.approval.GetSpecification()) || job.GetFenceSequence() != r.approval.GetFenceSequences()[number]:
		return true, errNotApproved
	case !registry.IsRestoreJobOpen(job):
		return true, nil
	}
	if job.GetCursorAccount() != r.lastJob.GetCursorAccount() || !bytes.Equal(job.GetCursorStep(), r.lastJob.GetCursorStep()) {
		r.lastJob, r.progressTime = job, time.Now()
	}
	if time.Since(r.progressTime) < r.stallTimeout {
		return false, nil
	}
	// Until it is overtaken, this copy resumes at once after a failure.
	r.stallTimeout = 0
	if err := r.applyJob(ctx, job); err != nil {
		return false, err
	}
	if err := r.waitForAuthorizedWrites(ctx); err != nil {
		return false, err
	}
	_, err = callLeader(ctx, find, nodepb.RestoreApplyServiceClient.FinishRestoreJob, &nodepb.FinishRestoreJobRequest{Shard: number, JobId: job.GetJobId(), KeepBlock: true})
	return err == nil, err
}

// waitForAuthorizedWrites follows the last step. It returns once no shard can evaluate a write of an admin token from which
// a step, of any copy, has taken access.
func (r *runner) waitForAuthorizedWrites(ctx context.Context) error {
	find, jobID := r.manager.options.FindLeader, r.approval.GetJobId()
	job, err := find.getJob(ctx, r.shard.GetNumber(), jobID)
	if err != nil || !job.GetChangedAdminAccount() {
		return err
	}
	if err := sleep(ctx, registry.AuthorizationLifetime+clock.MaxSkew); err != nil {
		return err
	}
	// Clocks that disagree prolong the authorization deadlines.
	_, err = collectJobs(ctx, uint32(len(r.approval.GetFenceSequences())), func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		return callLeader(ctx, find, nodepb.RestoreApplyServiceClient.FenceAdminTokens, &nodepb.GetRestoreJobsRequest{Shard: shard, JobId: jobID})
	})
	return err
}

func (r *runner) applyJob(ctx context.Context, job *logentry.RestoreJobRow) error {
	mayUseReserve, err := r.mayUseReserve(ctx, job)
	if err != nil {
		return err
	}
	if err := r.manager.transferSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.manager.transferSlots.Release(1)
	find := r.manager.options.FindLeader
	c, err := newComparison(ctx, r.shard, r.approval.GetSpecification(), !r.approval.GetRequiresCheckedImages())
	if err == nil {
		err = c.selectState(ctx, find, getFencePosition(job))
	}
	if errors.Is(err, history.ErrNotCovered) || apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION {
		return fmt.Errorf("%w: %w", errUnservable, err)
	} else if err != nil {
		return err
	}
	c.selection = r.manager.newLineage(r.approval.GetSpecification(), c.principals)
	r.logger.Info("applying restore", "target_sequence", c.targetSequence, "fence_sequence", job.GetFenceSequence(),
		"cursor_account", job.GetCursorAccount(), "uses_live_rows", c.usesLiveRows)
	return (&transfer{comparison: c, find: find, jobID: job.GetJobId(), stopsAtReserve: !mayUseReserve}).runWithinSpace(ctx, job)
}
