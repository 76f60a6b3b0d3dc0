package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// leaderCallTimeout bounds one call to a shard's leader, with its retries.
	leaderCallTimeout = 30 * time.Second
	// jobCallTimeout bounds an operator's call on all shards. It is longer than an election, and shorter than
	// the command's default timeout, so that the operator sees the cause.
	jobCallTimeout = 6 * time.Second
	minRetryDelay  = 10 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	// maxParallelJobCalls bounds the shards that an operator's call reaches at once.
	maxParallelJobCalls = 64
)

// Leader is the store that last reported to lead a shard.
type Leader struct {
	Client   nodepb.RestoreApplyServiceClient
	Recovery nodepb.RecoveryImportServiceClient
	// Epoch is the shard's latest recovery. It is zero if there is none, or the store has an earlier release.
	Epoch uint64
	// Applied is its position at the time of that report.
	Applied *logentry.Position
}

// FindLeaderFunc returns a shard's leader without blocking, or false if none is known.
type FindLeaderFunc func(shard uint32) (Leader, bool)

// jobMethod is a unary method of nodepb.RestoreApplyServiceClient.
type jobMethod[Request any] func(nodepb.RestoreApplyServiceClient, context.Context, Request, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error)

// retry repeats an idempotent call to the shard's leader, with exponential backoff and for at most timeout, while
// the leader is unreachable or pushes back.
func (find FindLeaderFunc) retry(ctx context.Context, shard uint32, timeout time.Duration, call func(context.Context, nodepb.RestoreApplyServiceClient) error) error {
	return find.retryOnLeader(ctx, shard, timeout, func(ctx context.Context, leader Leader) error { return call(ctx, leader.Client) })
}

// retryOnLeader is retry for a call that needs more of the leader than its Client.
func (find FindLeaderFunc) retryOnLeader(ctx context.Context, shard uint32, timeout time.Duration, call func(context.Context, Leader) error) error {
	defer watchdog.Suspend(ctx)()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		var err error
		if leader, found := find(shard); found {
			err = call(ctx, leader)
		} else {
			err = status.Errorf(codes.Unavailable, "the vault reaches no leader of shard=%d", shard)
		}
		if code := status.Code(err); code != codes.Unavailable && code != codes.ResourceExhausted || sleep(ctx, delay) != nil {
			return err
		}
	}
}

// callLeader returns the job after a call, which is nil if the shard does not know it. A shard that refuses the call as a
// failed precondition although the job is open will always do so, and the error then wraps errPermanent.
func callLeader[Request interface{ GetShard() uint32 }](ctx context.Context, find FindLeaderFunc, method jobMethod[Request], request Request) (*logentry.RestoreJobRow, error) {
	var response *nodepb.RestoreJobsResponse
	err := find.retry(ctx, request.GetShard(), leaderCallTimeout, func(ctx context.Context, client nodepb.RestoreApplyServiceClient) (err error) {
		response, err = method(client, ctx, request)
		return err
	})
	if err = cmp.Or(err, apierror.FromProto(response.GetError())); len(response.GetJobs()) == 0 {
		return nil, err
	}
	job := response.GetJobs()[0]
	if response.GetError().GetReason() == tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION && registry.IsRestoreJobOpen(job) {
		err = fmt.Errorf("%w: %w", errPermanent, err)
	}
	return job, err
}

// cancelJob closes a job on every shard that has not finished it, and returns the job rows by shard.
func (find FindLeaderFunc) cancelJob(ctx context.Context, shardCount uint32, jobID, reason string) ([]*logentry.RestoreJobRow, error) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), registry.MaxCancelReasonLength)], "")
	cancelOnShard := func(ctx context.Context, shard uint32) (*logentry.RestoreJobRow, error) {
		return callLeader(ctx, find, nodepb.RestoreApplyServiceClient.CancelRestoreJob, &nodepb.CancelRestoreJobRequest{Shard: shard, JobId: jobID, Reason: reason})
	}
	jobs, err := collectJobs(ctx, shardCount, cancelOnShard)
	if err != nil || !slices.ContainsFunc(jobs, (*logentry.RestoreJobRow).GetChangedAdminAccount) {
		return jobs, err
	}
	// Only the fences of a repeat follow the last step of every shard.
	return collectJobs(ctx, shardCount, cancelOnShard)
}

func (find FindLeaderFunc) getJob(ctx context.Context, shard uint32, jobID string) (*logentry.RestoreJobRow, error) {
	return callLeader(ctx, find, nodepb.RestoreApplyServiceClient.GetRestoreJobs, &nodepb.GetRestoreJobsRequest{Shard: shard, JobId: jobID})
}

// ReadPosition returns the current position of the shard's leader, by reading a range that holds no name.
func (find FindLeaderFunc) ReadPosition(ctx context.Context, shard uint32) (position *logentry.Position, err error) {
	err = find.retry(ctx, shard, archiveTimeout, func(ctx context.Context, client nodepb.RestoreApplyServiceClient) error {
		stream, err := client.ReadLiveRows(ctx, &nodepb.ReadLiveRowsRequest{Shard: shard, Kind: uint32(logentry.KindAccount), End: []byte{1}})
		if err != nil {
			return err
		}
		chunk, err := stream.Recv()
		position = chunk.GetPosition()
		return err
	})
	return position, err
}

// collectJobs makes a call on every shard of the cluster, and returns the job rows by shard.
func collectJobs(ctx context.Context, shardCount uint32, call func(context.Context, uint32) (*logentry.RestoreJobRow, error)) ([]*logentry.RestoreJobRow, error) {
	ctx, cancel := context.WithTimeout(ctx, jobCallTimeout)
	defer cancel()
	jobs := make([]*logentry.RestoreJobRow, shardCount)
	// One shard's failure does not stop the others, so a cancellation reaches as many as it can.
	var group errgroup.Group
	group.SetLimit(maxParallelJobCalls)
	for shard := range shardCount {
		group.Go(func() (err error) {
			if jobs[shard], err = call(ctx, shard); err != nil {
				return fmt.Errorf("shard=%d: %w", shard, err)
			}
			return nil
		})
	}
	return jobs, group.Wait()
}

// sleep returns the error of ctx if that ends within duration.
func sleep(ctx context.Context, duration time.Duration) error {
	wakeup.Sleep(ctx, duration)
	return ctx.Err()
}
