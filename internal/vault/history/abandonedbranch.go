package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// An abandoned branch is a run of archived entries that rolled-back stores committed without earlier entries of the history that
// a recovery has continued. Its states lack acknowledged writes, so its times count as part of the epoch boundary after it.
// It is derived from the recovery row and the commit times, and is not stored.

// branchQuery names an interval, and the first restorable sequence after the next epoch boundary.
type branchQuery struct {
	interval         Interval
	recoverySequence uint64
}

// ListAbandonedBranches returns, in ascending order, the parts of the restorable intervals whose times ResolveTime refuses.
// Their positions have no hashes. With an error, it returns those of the intervals that it could read.
func (r *Reader) ListAbandonedBranches(ctx context.Context) (branches []Gap, err error) {
	for _, interval := range r.ListIntervals() {
		branch, findErr := r.findAbandonedBranch(ctx, interval)
		if err = errors.Join(err, findErr); branch != nil {
			branches = append(branches, *branch)
		}
	}
	return branches, err
}

// checkBranch returns ErrNotCovered if instant, a time in interval, is on an abandoned branch.
func (r *Reader) checkBranch(ctx context.Context, interval Interval, instant int64) error {
	branch, err := r.findAbandonedBranch(ctx, interval)
	if branch == nil || instant <= branch.After.GetCommitTime() {
		return err
	}
	return fmt.Errorf("%w: shard=%d: the history from %s to %s is that of rolled-back stores, and a recovery has continued another one",
		ErrNotCovered, r.number, formatTime(branch.After.GetCommitTime()), formatTime(branch.Last.GetCommitTime()))
}

// findAbandonedBranch returns nil if no part of interval is abandoned. It reads nothing unless an epoch boundary follows interval.
func (r *Reader) findAbandonedBranch(ctx context.Context, interval Interval) (*Gap, error) {
	state := r.GetState()
	gaps, intervals := listGaps(state), listIntervals(state)
	gapIndex := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.EpochBoundary && gap.After.GetSequence() >= interval.LastSequence })
	if gapIndex < 0 {
		return nil, nil
	}
	laterIndex := slices.IndexFunc(intervals, func(later Interval) bool { return later.FirstSequence >= gaps[gapIndex].Last.GetSequence() })
	if laterIndex < 0 {
		return nil, nil
	}
	query := branchQuery{interval, intervals[laterIndex].FirstSequence}
	cached, _ := r.abandonedBranches.Load(query)
	if branch, isCached := cached.(*Gap); isCached {
		return branch, nil
	}
	branch, err := r.readAbandonedBranch(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("compare the history with a recovery's source: shard=%d last_sequence=%d: %w", r.number, interval.LastSequence, err)
	}
	r.abandonedBranches.Store(query, branch)
	return branch, nil
}

func (r *Reader) readAbandonedBranch(ctx context.Context, query branchQuery) (*Gap, error) {
	interval := query.interval
	latest, err := r.ReadRecovery(ctx, query.recoverySequence)
	if err != nil {
		return nil, err
	}
	for _, recovery := range registry.ListRecoveries(latest) {
		end := recovery.GetSourceEnd()
		if recovery.GetStartSequence() <= interval.LastSequence || end.GetCommittedSequence() == 0 || end.GetCommittedTime() >= interval.LastTime {
			continue
		}
		if own, err := r.ReadRecovery(ctx, interval.LastSequence); err != nil {
			return nil, err
		} else if own.GetEpoch() != end.GetEpoch() {
			continue
		}
		// The source's uncommitted entries may differ from the archived ones without a rollback.
		shared, err := r.findDivergence(ctx, interval, &logentry.Position{Sequence: end.GetCommittedSequence(), CommitTime: end.GetCommittedTime()})
		if shared == nil {
			return nil, err
		}
		return &Gap{After: shared, Last: &logentry.Position{Sequence: interval.LastSequence, CommitTime: interval.LastTime}, Permanent: true, EpochBoundary: true}, nil
	}
	return nil, nil
}

// findDivergence returns the position after which interval's states lack source, or nil if they may include it. source is a
// committed position of the same epoch, with a commit time before interval.LastTime.
func (r *Reader) findDivergence(ctx context.Context, interval Interval, source *logentry.Position) (*logentry.Position, error) {
	if interval.FirstTime > source.GetCommitTime() {
		discontinuities, err := r.ReadDiscontinuities(ctx, interval.FirstSequence)
		if err != nil || interval.FirstSequence > source.GetSequence() && !discontinuities.Excludes(source) {
			return nil, err
		}
		return &logentry.Position{Sequence: interval.FirstSequence - 1, CommitTime: interval.FirstTime - 1}, nil
	}
	sequence, err := r.searchTime(ctx, interval.FirstSequence, interval.LastSequence, source.GetCommitTime())
	if err != nil || sequence >= source.GetSequence() {
		return nil, err
	}
	commitTime, err := r.GetCommitTime(sequence)
	if err != nil {
		return nil, err
	}
	return &logentry.Position{Sequence: sequence, CommitTime: commitTime}, nil
}

// ReadDiscontinuities returns the discontinuities row at a restorable sequence. It is empty if the state has none.
func (r *Reader) ReadDiscontinuities(ctx context.Context, sequence uint64) (*logentry.DiscontinuitiesRow, error) {
	row := new(logentry.DiscontinuitiesRow)
	version, isFound, err := r.GetVersion(ctx, logentry.SingletonKey(logentry.KindDiscontinuities), sequence)
	if isFound {
		err = row.UnmarshalVT(version.Value)
	}
	return row, err
}
