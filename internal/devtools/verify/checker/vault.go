package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// archiveDeadline is the promised time from a write's acknowledgement to its archival or a reported gap.
const archiveDeadline = 30 * time.Second

// checkVaultCompleteness tests what each copy reports, the order of commit times, and what each copy holds.
func checkVaultCompleteness(x *index, result *Result) {
	if len(x.VaultCopies) == 0 {
		return
	}
	var writes []*history.Event
	for _, account := range x.partitions {
		committed := filterEvents(account.writes, hasCommitTime)
		checkCommitOrder(committed, result)
		writes = append(writes, committed...)
	}
	sortByEnd(writes)
	var due *history.Event // The last write whose deadline has passed.
	for _, status := range x.selectEvents(history.GetVaultStatus, history.OK) {
		for len(writes) > 0 && writes[0].End.Add(archiveDeadline) < status.Start {
			due, writes = writes[0], writes[1:]
		}
		result.ObservationCount++
		if problem := findStatusProblem(status.Vault, due); problem != "" {
			result.addViolation([]*history.Event{due, status}, "copy=%s: %s", status.Node, problem)
		}
	}
	for _, plan := range x.selectEvents(history.PlanRestore, history.OK) {
		checkPlan(x, plan, result)
	}
}

// checkCommitOrder requires that the commit times of one account, by which the vault orders its history,
// follow real time.
func checkCommitOrder(writes []*history.Event, result *Result) {
	completed := sortByEnd(slices.Clone(writes))
	var latest *history.Event
	for _, write := range writes {
		for ; completed[0].End < write.Start; completed = completed[1:] {
			if latest == nil || completed[0].Result.CommitTime > latest.Result.CommitTime {
				latest = completed[0]
			}
		}
		if latest != nil {
			result.expect(latest.Result.CommitTime <= write.Result.CommitTime, "a later write has an earlier commit time", latest, write)
		}
	}
}

// findStatusProblem requires that each shard has archived up to due or reports a gap, and that gaps are exact.
// Idle shards commit too, so the rule holds for all shards, whichever one has the write.
func findStatusProblem(status *history.VaultStatus, due *history.Event) string {
	for _, shard := range status.Shards {
		hasOpenGap := false
		for _, gap := range status.Gaps {
			if gap.Shard == shard.Shard {
				hasOpenGap = hasOpenGap || gap.LastSequence == 0
				if !isGapExact(gap, shard) {
					return fmt.Sprintf("gap=%+v contradicts shard=%+v", gap, shard)
				}
			}
		}
		if shard.ArchivedThrough < status.ArchivedThrough {
			return fmt.Sprintf("archived_through=%s is ahead of shard=%+v", status.ArchivedThrough, shard)
		}
		// A commit time can be ahead of other shards after a clock step; the acknowledgement cannot.
		if due != nil && !hasOpenGap && shard.ArchivedThrough < min(due.Result.CommitTime, due.End) {
			return fmt.Sprintf("shard=%+v is over %s behind and reports no gap", shard, archiveDeadline)
		}
	}
	if due != nil && len(status.Shards) < status.ShardCount && len(status.Gaps) == 0 {
		return fmt.Sprintf("%d of %d shards are listed, and no gap", len(status.Shards), status.ShardCount)
	}
	return ""
}

func isGapExact(gap history.VaultGap, shard history.VaultShard) bool {
	if gap.Reason == "feed_behind" && (gap.FirstSequence != shard.Sequence+1 || gap.Start != shard.ArchivedThrough) {
		return false
	}
	end := cmp.Or(gap.End, endOfTime)
	return gap.Reason == "node_unreachable" || !slices.ContainsFunc(shard.Restorable, func(interval history.Interval) bool {
		return interval.Start < end && interval.End > gap.Start
	})
}

// checkPlan compares a copy's history with the acknowledged creations in a range that has no other write.
// A restore would remove exactly the accounts whose commit time is after the target time.
func checkPlan(x *index, plan *history.Event, result *Result) {
	if x.hasLostWrites(plan) {
		return
	}
	var expected uint64
	for _, account := range x.selectPartitions(plan.Request) {
		if account.name < plan.Request.RangeEnd && len(account.writes) > 0 && account.writes[0].Result.CommitTime > plan.Request.TargetTime {
			expected++
		}
	}
	if result.ObservationCount++; plan.Result.Count != expected {
		result.addViolation([]*history.Event{plan}, "copy=%s has %d creations after the target time, expected %d", plan.Node, plan.Result.Count, expected)
	}
}

// checkVaultImmutability requires that the vault refuses what it must, and that no history changes once seen.
func checkVaultImmutability(x *index, result *Result) {
	for _, probe := range x.byKind[history.ProbeVault] {
		if probe.Outcome != history.Unknown {
			result.expect(probe.Outcome != history.OK, "the vault served a call that it must refuse", probe)
		}
	}
	for _, verification := range x.selectEvents(history.VerifyVault, history.OK) {
		result.expect(verification.Result.Count == 0, "the vault found damaged objects", verification)
	}
	type position struct {
		shard, epoch uint32
		sequence     uint64
	}
	heads, previous := map[position]history.VaultShard{}, map[string]*history.Event{}
	for _, status := range x.selectEvents(history.GetVaultStatus, history.OK) {
		hasFork := slices.ContainsFunc(status.Vault.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "fork") })
		result.expect(!hasFork || x.isRecovering(status), "copy="+status.Node+" has alarms: "+strings.Join(status.Vault.Alarms, "; "), status)
		for _, shard := range status.Vault.Shards {
			key := position{shard.Shard, shard.Epoch, shard.Sequence}
			if seen, isSeen := heads[key]; !isSeen {
				heads[key] = shard
			} else if seen.Hash != shard.Hash || seen.ArchivedThrough != shard.ArchivedThrough {
				result.addViolation([]*history.Event{status}, "copy=%s reports %+v, but the entry was seen as %+v", status.Node, shard, seen)
			}
		}
		if earlier := previous[status.Node]; earlier == nil || earlier.End < status.Start {
			if earlier != nil && !x.wasErased(earlier, status) {
				checkHistoryGrows(x, earlier, status, result)
			}
			if len(status.Vault.Shards) > 0 {
				previous[status.Node] = status
			}
		}
	}
}

// wasErased reports whether a fault erased the copy's disk between two of its statuses.
func (x *index) wasErased(earlier, later *history.Event) bool {
	return slices.ContainsFunc(x.byKind[history.InjectFault], func(fault *history.Event) bool {
		return fault.Fault.ErasedCopy == later.Node && fault.Start <= later.End && earlier.Start <= fault.End
	})
}

// checkHistoryGrows compares two statuses of one copy. Times before the recording may expire.
func checkHistoryGrows(x *index, earlier, later *history.Event, result *Result) {
	for _, before := range earlier.Vault.Shards {
		position := slices.IndexFunc(later.Vault.Shards, func(shard history.VaultShard) bool { return shard.Shard == before.Shard })
		if position < 0 {
			continue
		}
		after := later.Vault.Shards[position]
		isKept := after.Sequence >= before.Sequence && after.ArchivedThrough >= before.ArchivedThrough && after.Retention >= before.Retention
		for _, interval := range before.Restorable {
			start := max(interval.Start, x.Events[0].Start)
			isKept = isKept && (interval.End < start || slices.ContainsFunc(after.Restorable, func(candidate history.Interval) bool {
				return candidate.Start <= start && interval.End <= candidate.End
			}))
		}
		if !isKept {
			result.addViolation([]*history.Event{earlier, later}, "copy=%s went from %+v to %+v", later.Node, before, after)
		}
	}
}
