package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// epochPollInterval is the time between two looks at the epoch that a shard's leader has reported.
	epochPollInterval = 250 * time.Millisecond
	// mergeRetryDelay follows a failed merge.
	mergeRetryDelay = time.Second
	// refillMergeInterval separates the merges of one epoch while earlier ones are refilled. Each reads every archived
	// revocation, which would slow the refill, and the copy that has those epochs sends their revocations itself.
	refillMergeInterval = time.Minute
	// refillStallTimeout ends that interval once the refill has added nothing for this long, since its source may have failed.
	refillStallTimeout = 5 * time.Second
)

// followRecoveries calls completeRecovery for every epoch of every shard, until ctx ends. It needs no operator and no
// continuous history, so a copy that missed a recovery, or reports a fork, does its part as soon as it reaches a leader.
func (m *Manager) followRecoveries(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for isStarted := map[*history.Shard]bool{}; sleep(ctx, epochPollInterval) == nil; {
		for _, shard := range m.options.Archive.ListShards() {
			if leader, _ := m.options.FindLeader(shard.GetNumber()); leader.Epoch != 0 && !isStarted[shard] {
				isStarted[shard] = true
				tasks.Go(func() { m.followShardRecoveries(ctx, shard) })
			}
		}
	}
}

func (m *Manager) followShardRecoveries(ctx context.Context, shard *history.Shard) {
	var completedEpoch, comparedMissingCount, previousMissingCount uint64
	var refillMergeTime, refillStallTime time.Duration
	for loggedError, delay := "", time.Duration(0); sleep(ctx, delay) == nil; {
		delay = epochPollInterval
		leader, _ := m.options.FindLeader(shard.GetNumber())
		// A backfill can bring the lost entries of a copy that reaches no store.
		missingCount, now := countMissingEntries(shard), m.options.Clock.Monotonic()
		if missingCount != previousMissingCount {
			previousMissingCount, refillStallTime = missingCount, now+refillStallTimeout
		}
		isDeferred := shard.GetState().GetSkippedEpochsEnd() != 0 && now < min(refillMergeTime, refillStallTime)
		if leader.Epoch == 0 || leader.Epoch == completedEpoch && (missingCount == comparedMissingCount || isDeferred) {
			continue
		}
		if err := m.completeRecovery(ctx, shard, leader.Epoch); err == nil {
			completedEpoch, comparedMissingCount, loggedError = leader.Epoch, missingCount, ""
			refillMergeTime = m.options.Clock.Monotonic() + refillMergeInterval
		} else if delay = mergeRetryDelay; err.Error() != loggedError && ctx.Err() == nil {
			loggedError = err.Error()
			m.options.Logger.Warn("a recovered shard may lack this copy's revocations; retrying", "shard", shard.GetNumber(), "epoch", leader.Epoch, "error", err)
		}
	}
}

func countMissingEntries(shard *history.Shard) (count uint64) {
	for _, gap := range shard.ListGaps() {
		count += gap.Last.GetSequence() - gap.After.GetSequence()
	}
	return count
}

// completeRecovery sends the revocations that the shard lacks in epoch, and cancels the jobs of earlier epochs.
func (m *Manager) completeRecovery(ctx context.Context, shard *history.Shard, epoch uint64) error {
	find, number := m.options.FindLeader, shard.GetNumber()
	request := &nodepb.MergeRevocationsRequest{Shard: number, Epoch: epoch}
	for _, extent := range shard.GetState().GetExtents() {
		request.CommittedEnds = append(request.CommittedEnds, extent.GetLast())
	}
	recovery, err := find.mergeRevocations(ctx, request)
	if err != nil {
		return err
	}
	switch err = m.mergeShard(ctx, shard, recovery); {
	case err == nil:
		shard.SetMergeResult(history.MergeResult{Recovery: recovery})
		m.options.Logger.Info("the recovered shard has this copy's revocations", "shard", number, "epoch", epoch)
	case status.Code(err) == codes.FailedPrecondition && !m.mayMerge(recovery):
		shard.SetMergeResult(history.MergeResult{Recovery: recovery, IsRefused: true})
	}
	return errors.Join(err, m.cancelEarlierJobs(ctx, shard, recovery))
}

func (m *Manager) mayMerge(recovery *logentry.RecoveryRow) bool {
	return registry.MayCopyMerge(recovery, m.options.CopyNames[m.options.CopyIndex])
}

// mergeShard compares the revocations even if the shard has heard this copy, whose report may have come from an older disk.
func (m *Manager) mergeShard(ctx context.Context, shard *history.Shard, recovery *logentry.RecoveryRow) error {
	if err := m.mergeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.mergeSlots.Release(1)
	find, number, epoch := m.options.FindLeader, shard.GetNumber(), recovery.GetEpoch()
	watermark, err := find.readLiveWatermark(ctx, number)
	if err != nil {
		return err
	}
	comparer := &revocationComparer{shard: shard, find: find, endSequence: math.MaxUint64, expiredThrough: watermark}
	err = comparer.sendBatches(ctx, registry.LostRowKinds, func(rows []*logentry.Row, extentEnds []*logentry.Position) error {
		request := &nodepb.MergeRevocationsRequest{Shard: number, Epoch: epoch, Revocations: rows}
		for _, end := range extentEnds {
			request.LatestCommitTimes = append(request.LatestCommitTimes, end.GetCommitTime())
		}
		_, err := find.mergeRevocations(ctx, request)
		return err
	})
	if err != nil || !m.mayMerge(recovery) {
		return err
	}
	err = registry.SendRevokedIssuances(newAbandonedHistory(ctx, shard, recovery), recovery, func(rows []*logentry.Row) error {
		_, err := find.mergeRevocations(ctx, &nodepb.MergeRevocationsRequest{Shard: number, Epoch: epoch, Revocations: rows})
		return err
	})
	if err == nil {
		_, err = find.mergeRevocations(ctx, &nodepb.MergeRevocationsRequest{
			Shard: number, Epoch: epoch, Complete: true, VaultCopies: m.options.CopyNames, HasReplacedStorage: isNewerThanALoss(shard, recovery),
		})
	}
	return err
}

// readLiveWatermark returns the shard's expiry watermark, which a recovery may have taken back below the archived one.
func (find FindLeaderFunc) readLiveWatermark(ctx context.Context, shard uint32) (token.Expiry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := openLiveStream(ctx, find, &nodepb.ReadLiveRowsRequest{Shard: shard, Kind: uint32(logentry.KindWatermark)})
	if err != nil {
		return 0, fmt.Errorf("read watermark: shard=%d: %w", shard, err)
	}
	var row logentry.WatermarkRow
	err = row.UnmarshalVT(stream.row.GetValue())
	return token.Expiry(row.GetExpiry()), err
}

// isNewerThanALoss reports whether this storage began to archive the shard after writes that a recovery may have lost.
// Its empty first image has that time.
func isNewerThanALoss(shard *history.Shard, recovery *logentry.RecoveryRow) bool {
	images := shard.GetState().GetImages()
	return len(images) > 0 && images[0].GetPosition().GetSequence() == 0 &&
		slices.ContainsFunc(registry.ListRecoveries(recovery), func(row *logentry.RecoveryRow) bool { return row.GetMissingSince() < images[0].GetCreateTime() })
}

// mergeRevocations returns the recovery row after the request, which must be that of the request's epoch.
func (find FindLeaderFunc) mergeRevocations(ctx context.Context, request *nodepb.MergeRevocationsRequest) (row *logentry.RecoveryRow, err error) {
	err = find.retryOnLeader(ctx, request.GetShard(), leaderCallTimeout, func(ctx context.Context, leader Leader) (err error) {
		row, err = leader.Recovery.MergeRevocations(ctx, request)
		return err
	})
	if err == nil && row.GetEpoch() != request.GetEpoch() {
		err = fmt.Errorf("shard=%d has epoch=%d, expected %d", request.GetShard(), row.GetEpoch(), request.GetEpoch())
	}
	return row, err
}

// cancelEarlierJobs cancels, on every shard, each job that was open on this one when it was recovered. If the recovery
// has lost the end of a job, no runner is left to do that.
func (m *Manager) cancelEarlierJobs(ctx context.Context, shard *history.Shard, recovery *logentry.RecoveryRow) error {
	var response *nodepb.RestoreJobsResponse
	err := m.options.FindLeader.retry(ctx, shard.GetNumber(), jobCallTimeout, func(ctx context.Context, client nodepb.RestoreApplyServiceClient) (err error) {
		response, err = client.GetRestoreJobs(ctx, &nodepb.GetRestoreJobsRequest{Shard: shard.GetNumber()})
		return err
	})
	for _, job := range response.GetJobs() {
		if err == nil && job.GetFenceSequence() < recovery.GetStartSequence() {
			reason := fmt.Sprintf("shard=%d was recovered after restore job=%s was opened; run the restore again", shard.GetNumber(), job.GetJobId())
			err = m.cancelOnEveryShard(ctx, shard.GetState().GetShardCount(), job.GetJobId(), reason)
		}
	}
	return err
}

// cancelOnEveryShard cancels nothing until every shard answers, because the job's row is the caller's reason to try again.
func (m *Manager) cancelOnEveryShard(ctx context.Context, shardCount uint32, jobID, reason string) error {
	if _, err := m.readJobs(ctx, jobID); err != nil {
		return err
	}
	_, err := m.options.FindLeader.cancelJob(ctx, shardCount, jobID, reason)
	return err
}

// waitForEveryCopy refuses a restore to a time before a recovery until the shard has the revocations of every copy. It
// could otherwise recreate a token that an absent copy knows to be revoked.
func (c *comparison) waitForEveryCopy(ctx context.Context, find FindLeaderFunc) error {
	for start, number := time.Now(), c.shard.GetNumber(); ; {
		recovery, err := c.readRecovery(ctx, find)
		if err != nil || recovery.GetStartSequence() <= c.targetSequence || registry.HasEveryCopyMerged(recovery) {
			return err
		}
		if time.Since(start) > archiveTimeout || sleep(ctx, epochPollInterval) != nil {
			return newPreconditionError("a recovery of shard=%d may have lost revocations, and only vault copies %v have sent theirs; "+
				"repeat the approval when every store and every copy runs this release, or set allow_missing_copies to let those tokens become valid", number, recovery.GetMergedCopies())
		}
	}
}

// readRecovery returns the leader's recovery row or, if that reports no epoch, the archived one.
func (c *comparison) readRecovery(ctx context.Context, find FindLeaderFunc) (*logentry.RecoveryRow, error) {
	request := &nodepb.MergeRevocationsRequest{Shard: c.shard.GetNumber()}
	if err := find.retryOnLeader(ctx, request.GetShard(), jobCallTimeout, func(_ context.Context, leader Leader) error {
		request.Epoch = leader.Epoch
		return nil
	}); err != nil {
		return nil, err
	}
	if request.GetEpoch() == 0 {
		return c.shard.ReadRecovery(ctx, c.getLastSequence())
	}
	return find.mergeRevocations(ctx, request)
}
