package registry

import (
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

// SummarizeRestoreJobs returns the status of a job from its row on each shard. jobs[shard] is nil if that
// shard does not know the job.
func SummarizeRestoreJobs(jobs []*logentry.RestoreJobRow) *tessalyv1.RestoreStatus {
	status := &tessalyv1.RestoreStatus{ShardCount: uint32(len(jobs)), Report: new(tessalyv1.RestoreReport)}
	counts := make(map[tessalyv1.RestoreState]int)
	var openTime, closeTime int64
	for _, job := range jobs {
		counts[job.GetState()]++
		status.JobId, status.OpenedBy = cmp.Or(status.GetJobId(), job.GetJobId()), cmp.Or(status.GetOpenedBy(), job.GetOpenedBy())
		status.Specification = cmp.Or(status.GetSpecification(), job.GetSpecification())
		status.CancelReason = cmp.Or(status.GetCancelReason(), job.GetCancelReason())
		if fenceTime := job.GetFenceTime(); fenceTime != 0 && (openTime == 0 || fenceTime < openTime) {
			openTime = fenceTime
		}
		closeTime = max(closeTime, job.GetCloseTime())
		AddRestoreReport(status.GetReport(), job.GetReport())
	}
	slices.Sort(status.GetReport().GetConflicts())
	for _, writes := range [][]*tessalyv1.KeptWrite{status.GetReport().GetKeptWrites(), status.GetReport().GetOverriddenWrites()} {
		slices.SortStableFunc(writes, func(a, b *tessalyv1.KeptWrite) int { return cmp.Compare(a.GetAccount(), b.GetAccount()) })
	}

	finishedCount, cancelledCount := counts[tessalyv1.RestoreState_RESTORE_STATE_FINISHED], counts[tessalyv1.RestoreState_RESTORE_STATE_CANCELLED]
	status.FinishedShardCount = uint32(finishedCount)
	isBlocking := slices.ContainsFunc(jobs, (*logentry.RestoreJobRow).GetBlocking)
	switch {
	case cancelledCount > 0:
		status.State = tessalyv1.RestoreState_RESTORE_STATE_CANCELLED
	case counts[tessalyv1.RestoreState_RESTORE_STATE_UNSPECIFIED] > 0:
		status.State = tessalyv1.RestoreState_RESTORE_STATE_OPENING
	case finishedCount == len(jobs) && !isBlocking:
		status.State = tessalyv1.RestoreState_RESTORE_STATE_FINISHED
	case counts[tessalyv1.RestoreState_RESTORE_STATE_OPEN] == len(jobs):
		status.State = tessalyv1.RestoreState_RESTORE_STATE_OPEN
	default:
		status.State = tessalyv1.RestoreState_RESTORE_STATE_APPLYING
	}
	if openTime != 0 {
		status.OpenTime = convertTime(openTime)
	}
	if finishedCount+cancelledCount == len(jobs) && !isBlocking {
		status.CloseTime = convertTime(closeTime)
	}
	return status
}

// AddRestoreReport adds the report of some shards to total.
func AddRestoreReport(total, part *tessalyv1.RestoreReport) {
	total.AccountsRecreated += part.GetAccountsRecreated()
	total.AccountsReverted += part.GetAccountsReverted()
	total.AccountsRemoved += part.GetAccountsRemoved()
	total.TokensRecreated += part.GetTokensRecreated()
	total.TokensReverted += part.GetTokensReverted()
	total.TokensRemoved += part.GetTokensRemoved()
	total.TokensSkipped += part.GetTokensSkipped()
	total.RestoredBytes += part.GetRestoredBytes()
	total.ConflictCount += part.GetConflictCount()
	total.KeptWriteCount += part.GetKeptWriteCount()
	total.OverriddenWriteCount += part.GetOverriddenWriteCount()
	total.RevocationsReapplied += part.GetRevocationsReapplied()
	total.OverriddenWrites = appendEntries(total.GetOverriddenWrites(), part.GetOverriddenWrites()...)
	total.Conflicts = appendEntries(total.GetConflicts(), part.GetConflicts()...)
	total.KeptWrites = appendEntries(total.GetKeptWrites(), part.GetKeptWrites()...)
}

// appendEntries appends to a list of a report until it has MaxReportEntries.
func appendEntries[Entry any](list []Entry, entries ...Entry) []Entry {
	return append(list, entries[:min(len(entries), MaxReportEntries-len(list))]...)
}
