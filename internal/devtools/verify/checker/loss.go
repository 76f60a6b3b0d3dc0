package checker

import (
	"cmp"
	"slices"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// An operator's command that overrides a lost quorum may lose the writes of one interval, Fault.Loss. An account without a
// write in that interval keeps every promise. For any other account, the history is checked in full up to the end of the
// interval, and from then on only its revocations are: all of them for a quarantined token, and otherwise those outside such intervals.

// mayBeLost reports whether loss may include the effect of a write or a restore, or what a read has revealed.
func mayBeLost(event *history.Event, loss *history.Interval) bool {
	return event.Start <= loss.End && max(getLatestEffect(event), event.Result.CommitTime) > loss.Start
}

// isDurable reports whether no command may have lost event. A response after the interval counts, whenever its request began.
func (x *index) isDurable(event *history.Event) bool {
	return !slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool {
		return event.End <= fault.Fault.Loss.End && mayBeLost(event, fault.Fault.Loss)
	})
}

// isRecovering reports whether an event overlaps the time from a command that may lose writes to the end of its fault.
func (x *index) isRecovering(event *history.Event) bool {
	return slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool { return fault.Fault.Loss.End <= event.End && event.Start <= fault.End })
}

// applyLosses ends an account's history at the first loss that may affect it, and keeps the whole in afterLoss.
func (x *index) applyLosses(account *partition) {
	// A token cannot be rotated during a quarantine.
	account.writes = filterEvents(account.writes, func(write *history.Event) bool {
		return write.Kind != history.RotateToken || write.Outcome != history.Rejected || !x.isRecovering(write)
	})
	for _, fault := range x.lossFaults {
		loss := fault.Fault.Loss
		if !slices.ContainsFunc(slices.Concat(account.writes, account.restores), func(change *history.Event) bool { return mayBeLost(change, loss) }) {
			continue
		}
		isEarlier := func(event *history.Event) bool { return event.End <= loss.End }
		account.afterLoss = &partition{name: account.name, writes: account.writes, reads: account.reads}
		account.quarantineEnd = fault.Fault.QuarantineEnd
		account.lossTime, account.writes = loss.End, truncateEvents(account.writes, loss.End)
		account.reads, account.staleReads = filterEvents(account.reads, isEarlier), filterEvents(account.staleReads, isEarlier)
		return
	}
}

// findTokensIssuedAfter returns the IDs of the tokens whose issue may have committed after lossTime. No quarantine covers them, so
// a lost revocation of such an ID, which preceded a repeated attempt to issue it, does not hold.
func findTokensIssuedAfter(account *partition, lossTime history.Time) map[string]bool {
	tokenIDs := map[string]bool{}
	for _, write := range account.writes {
		commitTime := cmp.Or(write.Result.CommitTime, getLatestEffect(write))
		if write.Request.NewTokenID != "" && write.Outcome != history.Rejected && min(commitTime, getLatestEffect(write)) > lossTime {
			tokenIDs[write.Request.NewTokenID] = true
		}
	}
	return tokenIDs
}

// hasLostWrites reports whether the accounts that event names may have lost writes before it ended.
func (x *index) hasLostWrites(event *history.Event) bool {
	return len(x.lossFaults) > 0 && slices.ContainsFunc(x.selectPartitions(event.Request), func(account *partition) bool {
		return account.afterLoss != nil && account.lossTime < event.End
	})
}
