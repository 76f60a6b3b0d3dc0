package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// leaseBound is the promised time within which a gateway without a quorum refuses checks with a send time.
	leaseBound = time.Second
	// clockSkewBound is the documented limit on the difference between two machines' clocks.
	clockSkewBound = 100 * time.Millisecond
)

// checkRevocation requires that no token is reported valid once a revocation of it was acknowledged, or was
// revealed by an answer. It makes no exception for restores, nor for a revocation that follows an operator's command.
func checkRevocation(x *index, result *Result) {
	for _, account := range x.partitions {
		checkRevokedReads(account.reads, findRevocations(account, acceptEvent), result)
		if whole := account.afterLoss; whole != nil {
			isQuarantined := func(read *history.Event) bool { return read.End <= account.quarantineEnd }
			laterReads := filterEvents(whole.reads, func(read *history.Event) bool { return read.End > account.lossTime })
			checkRevokedReads(filterEvents(laterReads, isQuarantined), findRevocations(whole, acceptEvent), result)
			x.checkSurvivingRevocations(whole, slices.DeleteFunc(laterReads, isQuarantined), result)
		}
	}
}

// checkSurvivingRevocations compares each read outside a quarantine with the revocations that hold at its start.
func (x *index) checkSurvivingRevocations(account *partition, reads []*history.Event, result *Result) {
	startTimes := []history.Time{0}
	for _, fault := range x.lossFaults {
		if mergeTime := x.findMergeTime(fault); mergeTime != endOfTime {
			startTimes = append(startTimes, mergeTime)
		}
	}
	for _, start := range slices.Backward(startTimes) {
		isLater := func(read *history.Event) bool { return read.Start >= start }
		checkRevokedReads(filterEvents(reads, isLater), findRevocations(account, func(revocation *history.Event) bool { return x.mustSurvive(revocation, start) }), result)
		reads = slices.DeleteFunc(reads, isLater)
	}
}

func acceptEvent(*history.Event) bool { return true }

func checkRevokedReads(reads []*history.Event, revocations map[string]*history.Event, result *Result) {
	for _, read := range reads {
		if revocation := revocations[read.Request.TokenID]; revocation != nil && revocation.End < read.Start {
			result.expect(!read.Result.State.IsLive(), "a token was reported valid after its revocation", revocation, read)
		}
	}
}

// findRevocations returns, by token ID, the response that first proved the token revoked, among those that isBinding accepts.
func findRevocations(account *partition, isBinding func(*history.Event) bool) map[string]*history.Event {
	revocations := map[string]*history.Event{}
	addRevocation := func(tokenID string, event *history.Event) {
		if known := revocations[tokenID]; isBinding(event) && (known == nil || event.End < known.End) {
			revocations[tokenID] = event
		}
	}
	issues := findIssues(account)
	for _, write := range account.writes {
		switch {
		case write.Outcome != history.OK:
		case write.Kind == history.RevokeToken || write.Kind == history.RotateToken:
			addRevocation(write.Request.TokenID, write)
		case write.Kind.IsRevocation():
			for tokenID, issue := range issues {
				if issue.End < write.Start {
					addRevocation(tokenID, write)
				}
			}
		}
	}
	for _, read := range account.reads {
		if read.Request.TokenID != "" && read.Result.State == history.StateRevoked {
			addRevocation(read.Request.TokenID, read)
		}
	}
	return revocations
}

// findIssues returns the acknowledged issues and rotations by the ID of the new token.
func findIssues(account *partition) map[string]*history.Event {
	issues := map[string]*history.Event{}
	for _, write := range account.writes {
		if write.Outcome == history.OK && write.Request.NewTokenID != "" {
			issues[write.Request.NewTokenID] = write
		}
	}
	return issues
}

// checkAdminRevocation requires that an admin token authenticates requests until its revocation is sent. Once that is
// acknowledged, it authenticates none, and none of its writes commits. A loss excuses only the writes that it may have included.
func checkAdminRevocation(x *index, result *Result) {
	for _, use := range filterEvents(x.byKind[history.UseAdminToken], isDecided) {
		switch revocation := x.findAdminRevocation(use); {
		case revocation == nil || use.End < revocation.Start:
			if !x.mayHaveLostGrant(use) {
				result.expect(use.Outcome == history.OK, "an admin token was refused before its revocation", use)
			}
		case revocation.Outcome == history.OK && revocation.End < use.Start && x.holdsDuring(revocation, use.Start, use):
			result.expect(use.Outcome != history.OK, "an admin token was accepted after its revocation", revocation, use)
		}
	}
	for _, last := range x.selectEvents(history.FindLastAdminWrite, history.OK) {
		if revocation := x.findAdminRevocation(last); revocation != nil && revocation.Outcome == history.OK && x.holdsDuring(revocation, revocation.End, last) {
			result.expect(last.Result.CommitTime <= revocation.End.Add(x.sumClockErrors(revocation)),
				"a write of an admin token committed after its revocation", revocation, last)
		}
	}
}

// holdsDuring reports whether a revocation must be in effect from start to the end of event.
func (x *index) holdsDuring(revocation *history.Event, start history.Time, event *history.Event) bool {
	isQuarantined := func(account *partition) bool { return event.End <= account.quarantineEnd }
	return !x.hasLostWrites(event) || slices.ContainsFunc(x.selectPartitions(event.Request), isQuarantined) || x.mustSurvive(revocation, start)
}

// mayHaveLostGrant reports whether a command may have lost a write that the event's admin token needs.
func (x *index) mayHaveLostGrant(use *history.Event) bool {
	return slices.ContainsFunc(x.listAdminWrites(use), func(write *history.Event) bool {
		return !write.Kind.IsRevocation() && x.isLostBetween(write, use)
	})
}

// findAdminRevocation returns nil if no revocation of the event's admin token was sent.
func (x *index) findAdminRevocation(event *history.Event) *history.Event {
	writes := x.listAdminWrites(event)
	if position := slices.IndexFunc(writes, func(write *history.Event) bool { return write.Kind.IsRevocation() }); position >= 0 {
		return writes[position]
	}
	return nil
}

// listAdminWrites returns the writes to the account of the event's admin token, also those that follow a loss.
func (x *index) listAdminWrites(event *history.Event) (writes []*history.Event) {
	for _, account := range x.selectPartitions(event.Request) {
		writes = append(writes, cmp.Or(account.afterLoss, account).writes...)
	}
	return writes
}

// checkFalseInvalid requires that an issued token is valid until a request that could invalidate it is sent.
func checkFalseInvalid(x *index, result *Result) {
	for _, account := range x.partitions {
		issues, changes := findIssues(account), slices.Concat(account.writes, account.restores)
		for _, read := range account.reads {
			issue := issues[read.Request.TokenID]
			// A protocol that omits the reason does not tell an unmet requirement from an invalid token.
			isAmbiguous := read.Result.State == history.StateInvalid && read.Request.Scope+read.Request.Audience != ""
			if read.Kind != history.Check || issue == nil || issue.End >= read.Start || isAmbiguous {
				continue
			}
			if !slices.ContainsFunc(changes, func(change *history.Event) bool { return change.Start <= read.End && canInvalidate(change, issue) }) {
				result.expect(read.Result.State.IsLive(), "a token was reported invalid although nothing invalidated it", issue, read)
			}
		}
	}
}

func canInvalidate(change, issue *history.Event) bool {
	if change.Outcome == history.Rejected || getLatestEffect(change) < issue.Start {
		return false
	}
	switch change.Kind {
	case history.CreateAccount, history.IssueToken, history.UpdateToken:
		return false
	case history.UpdateAccount:
		return change.Request.Disable
	case history.RevokeToken, history.RotateToken, history.DeleteToken:
		return change.Request.TokenID == issue.Request.NewTokenID
	default:
		return true
	}
}

// checkExpiry requires that a token is valid before its expiry and expired after it, within the clocks' error.
func checkExpiry(x *index, result *Result) {
	for _, check := range x.selectEvents(history.CheckExpiry, history.OK) {
		switch tolerance := clockSkewBound + x.computeMajorityClockError(check); {
		case check.End.Add(tolerance) < check.Request.ExpireTime && !x.hasLostWrites(check):
			result.expect(check.Result.State == history.StateActive, "a token was reported invalid before its expiry", check)
		case check.Start.Add(-tolerance) > check.Request.ExpireTime:
			result.expect(check.Result.State == history.StateExpired, "a token was not reported expired after its expiry", check)
		}
	}
}

// computeMajorityClockError returns how far injected faults may have moved the time of most zones during an event.
func (x *index) computeMajorityClockError(event *history.Event) time.Duration {
	faults := filterEvents(x.byKind[history.InjectFault], func(fault *history.Event) bool {
		isClockFault := fault.Fault.ClockOffset != 0 || fault.Fault.StartClockOffset != 0
		return isClockFault && fault.Start <= event.End && event.Start <= fault.End.Add(staleReadBound)
	})
	if len(faults) <= 1 && !slices.ContainsFunc(x.byKind[history.InjectFault], func(fault *history.Event) bool { return fault.Fault.ClockOffset != 0 && !fault.Fault.IsOneZone }) {
		return 0
	}
	return x.sumClockSteps(event)
}

// checkMinorityRefusal requires that a gateway without a quorum decides no write and answers no check or
// default read. If leases are enabled, a check with a send time may be answered until the gateway's lease has ended.
func checkMinorityRefusal(x *index, result *Result) {
	for _, fault := range x.byKind[history.InjectFault] {
		first, _ := slices.BinarySearchFunc(x.Events, fault.Start, func(event *history.Event, start history.Time) int {
			return int(event.Start - start)
		})
		for _, event := range x.Events[first:] {
			if event.Start > fault.End {
				break
			}
			needsQuorum := event.Kind.IsWrite() || event.Kind.IsRead() && !event.Request.AllowStale
			canUseLease := fault.Fault.HasLeases && event.Request.HasSendTime && event.Start <= fault.Start.Add(leaseBound)
			if needsQuorum && !canUseLease && event.End < fault.End && slices.Contains(fault.Fault.Minority, event.Node) {
				result.expect(!isDecided(event), "a gateway without a quorum answered", fault, event)
			}
		}
	}
}
