package checker

import (
	"slices"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// An operator's command that overrides a lost quorum may lose the writes of one interval, Fault.Loss. An account without a
// write in that interval keeps every promise. For any other account, the history is checked in full up to the end of the
// interval, and from then on only its revocations are: all of them for a quarantined token, and otherwise those outside such intervals
// and those that a vault copy had archived, or that a returned store has.

// mayBeLost reports whether loss may include the effect of a write or a restore, or what a read has revealed.
func mayBeLost(event *history.Event, loss *history.Interval) bool {
	return event.Start <= loss.End && max(getLatestEffect(event), event.Result.CommitTime) > loss.Start
}

// mayBeLostBy reports whether the command of a fault may have lost event. A response after the interval is durable, whenever its request began.
func mayBeLostBy(event, fault *history.Event) bool {
	return event.End <= fault.Fault.Loss.End && mayBeLost(event, fault.Fault.Loss)
}

// mayBeMerged reports whether a fault's recovery may apply a write late. An abandoned replica
// may have logged the write, and nothing tells whether it committed.
func mayBeMerged(write, fault *history.Event) bool {
	return write.Outcome == history.Unknown && fault.Start <= write.End && write.Start <= fault.End
}

// addMergedRevocations follows each write that mayBeMerged with revocations of single tokens, whose outcome is unknown too.
func (x *index) addMergedRevocations(account *partition) (extended []*history.Event) {
	for _, write := range account.writes {
		extended = append(extended, write)
		if x.mayBeDivided(write) {
			extended = append(extended, buildMergedRevocation(account, write, write.Request.TokenID))
		}
		faultIndex := slices.IndexFunc(x.lossFaults, func(fault *history.Event) bool { return mayBeMerged(write, fault) })
		if faultIndex < 0 {
			continue
		}
		for _, tokenID := range listMergedTokens(account, write, x.lossFaults[faultIndex]) {
			extended = append(extended, buildMergedRevocation(account, write, tokenID))
		}
	}
	return extended
}

// listMergedTokens returns the tokens that a merged write may have revoked. The revocation of a name spares the tokens that
// were issued between the recovery and its merge, which no single point in an order explains. So it stands for each token from before the
// fault's end that a read after the command is the first to show as revoked.
func listMergedTokens(account *partition, write, fault *history.Event) (tokenIDs []string) {
	if !write.Kind.IsRevocation() || write.Request.TokenID != "" {
		return nil
	}
	issues := findIssues(account)
	for tokenID, evidence := range findRevocations(account, acceptEvent) {
		if issue := issues[tokenID]; !evidence.Kind.IsWrite() && evidence.End > fault.Fault.Loss.End && (issue == nil || issue.Start <= fault.End) {
			tokenIDs = append(tokenIDs, tokenID)
		}
	}
	return slices.Sorted(slices.Values(tokenIDs))
}

// mayBeDivided reports whether a recovery may have merged the revocation of a rotation's attempt, without its replacement.
func (x *index) mayBeDivided(write *history.Event) bool {
	if write.Kind != history.RotateToken || write.Outcome == history.Rejected {
		return false
	}
	return slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool {
		return fault.Start <= getLatestEffect(write) && write.Start <= fault.End &&
			slices.ContainsFunc(x.byKind[history.RotateToken], func(attempt *history.Event) bool {
				return attempt.Request.ID == write.Request.ID && attempt.Start <= getLatestEffect(write) && mayBeMerged(attempt, fault)
			})
	})
}

// buildMergedRevocation returns the revocation of one token by a merged write. That of a rotation names the replacement.
func buildMergedRevocation(account *partition, write *history.Event, tokenID string) *history.Event {
	revocation := *write
	revocation.Kind, revocation.Outcome, revocation.Result = history.RevokeToken, history.Unknown, history.Result{}
	revocation.Request = history.Request{
		ID: write.Request.ID + "-merged-" + tokenID, Account: account.name, TokenID: tokenID, NewTokenID: write.Request.NewTokenID,
	}
	return &revocation
}

// isRecovering reports whether an event overlaps the time from a command that may lose writes to the end of its fault.
func (x *index) isRecovering(event *history.Event) bool {
	return slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool { return fault.Fault.Loss.End <= event.End && event.Start <= fault.End })
}

// applyLosses ends an account's history at the first loss that may affect it, and keeps the whole in afterLoss.
func (x *index) applyLosses(account *partition) {
	account.writes = x.addMergedRevocations(account)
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

// mustSurvive reports whether a revocation holds at now outside a quarantine: for each command that may have lost it, a copy had
// archived it, or the absent stores have returned.
func (x *index) mustSurvive(revocation *history.Event, now history.Time) bool {
	return !slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool {
		return mayBeLostBy(revocation, fault) && x.findMergeTime(fault) > now && !x.isArchived(revocation, fault)
	})
}

// isArchived reports whether a copy reported, before the command of a fault, that it had an acknowledged write, and was not erased since.
func (x *index) isArchived(write, fault *history.Event) bool {
	first, last := min(write.Start, write.Result.CommitTime), max(write.End, write.Result.CommitTime)
	return write.Kind.IsWrite() && hasCommitTime(write) && slices.ContainsFunc(x.byKind[history.GetVaultStatus], func(status *history.Event) bool {
		return status.Outcome == history.OK && status.End <= fault.Fault.Loss.End && status.Vault.ArchivedThrough >= last &&
			!slices.ContainsFunc(status.Vault.Gaps, func(gap history.VaultGap) bool { return gap.Start < last && (gap.End == 0 || gap.End >= first) }) &&
			!slices.ContainsFunc(x.byKind[history.InjectFault], func(erasure *history.Event) bool {
				return erasure.Fault.ErasedCopy == status.Node && erasure.End >= status.Start && erasure.Start <= fault.End
			})
	})
}

// findMergeTime returns the time from which the revocations that fault may have lost hold again, or endOfTime.
func (x *index) findMergeTime(fault *history.Event) history.Time {
	for _, later := range x.byKind[history.InjectFault] {
		if later.Start > fault.Start && later.Fault.IsMerge {
			return later.End
		} else if later.Start > fault.Start && later.Fault.Loss != nil {
			break
		}
	}
	return endOfTime
}

// isLostBetween reports whether a command may have lost the result of an attempt before its repeat was answered.
func (x *index) isLostBetween(attempt, repeat *history.Event) bool {
	return slices.ContainsFunc(x.lossFaults, func(fault *history.Event) bool {
		return mayBeLostBy(attempt, fault) && repeat.End > fault.Fault.Loss.End
	})
}

// hasLostWrites reports whether the accounts that event names may have lost writes before it ended.
func (x *index) hasLostWrites(event *history.Event) bool {
	return len(x.lossFaults) > 0 && slices.ContainsFunc(x.selectPartitions(event.Request), func(account *partition) bool {
		return account.afterLoss != nil && account.lossTime < event.End
	})
}
