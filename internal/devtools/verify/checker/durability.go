package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// staleReadBound is the documented age of a read with allow_stale.
	staleReadBound = 2 * time.Second
	// attemptAgeBound is the documented age of an attempt time beyond which a gateway refuses the attempt.
	attemptAgeBound = time.Minute
	// restartBound is the time in which a node with a wrong clock is restarted with the right one after its fault's event.
	restartBound = 20 * time.Second
)

// checkDurability requires that no record read returns a version that an acknowledged write had replaced.
// The workload ends with a read of every record, so a lost write is found.
func checkDurability(x *index, result *Result) {
	for _, account := range x.partitions {
		for _, read := range account.reads {
			checkRecordRead(account, read, read.Start, result)
		}
	}
}

// checkStaleness is checkDurability for reads with allow_stale. The bound assumes synchronized clocks.
func checkStaleness(x *index, result *Result) {
	for _, account := range x.partitions {
		for _, read := range account.staleReads {
			checkRecordRead(account, read, read.Start.Add(-staleReadBound-x.sumClockErrors(read)), result)
		}
	}
}

// sumClockSteps returns how far injected steps may have moved a clock during an event. A step counts until
// commit times, which never go back, have passed it.
func (x *index) sumClockSteps(event *history.Event) (sum time.Duration) {
	for _, fault := range x.byKind[history.InjectFault] {
		if step := fault.Fault.ClockOffset.Abs(); fault.Start <= event.End && event.Start <= fault.End.Add(step+staleReadBound) {
			sum += step
		}
	}
	return sum
}

// sumClockErrors is sumClockSteps plus the errors of the clocks with which nodes started.
func (x *index) sumClockErrors(event *history.Event) time.Duration {
	sum := x.sumClockSteps(event)
	for _, fault := range x.byKind[history.InjectFault] {
		if fault.Start <= event.End && event.Start <= fault.End.Add(restartBound) {
			sum += fault.Fault.StartClockOffset.Abs()
		}
	}
	return sum
}

// checkRecordRead requires that read returns a version that could be current at some time after notBefore.
func checkRecordRead(account *partition, read *history.Event, notBefore history.Time, result *Result) {
	if read.Kind != history.GetAccount && read.Kind != history.GetToken ||
		len(account.restores) > 0 && account.restores[0].Start <= read.End {
		return
	}
	versions := filterEvents(account.writes, func(write *history.Event) bool {
		return write.Outcome != history.Rejected && write.Start <= read.End && isVersionOf(write, read)
	})
	var newest *history.Event // The acknowledged version that started last.
	for _, version := range versions {
		if version.Outcome == history.OK && version.End < notBefore {
			newest = version
		}
	}
	isAbsent := read.Result.State == history.StateAbsent
	isCurrent := newest == nil && isAbsent || slices.ContainsFunc(versions, func(version *history.Event) bool {
		isDeletion := version.Kind == history.DeleteAccount || version.Kind == history.DeleteToken
		// A rotation copies a document that its request does not contain.
		isMatch := isDeletion == isAbsent && (version.Request.Document == read.Result.Document || version.Kind == history.RotateToken)
		return isMatch && (newest == nil || getLatestEffect(version) >= newest.Start)
	})
	result.expect(isCurrent, "a read returned neither the acknowledged version of a record nor a later one", newest, read)
}

// isVersionOf reports whether write sets the existence or the document of the record that read returns.
func isVersionOf(write, read *history.Event) bool {
	switch write.Kind {
	case history.CreateAccount, history.DeleteAccount:
		return read.Kind == history.GetAccount
	case history.UpdateAccount:
		return read.Kind == history.GetAccount && write.Request.Document != ""
	case history.IssueToken, history.RotateToken:
		return read.Kind == history.GetToken && write.Request.NewTokenID == read.Request.TokenID
	case history.UpdateToken, history.DeleteToken:
		return read.Kind == history.GetToken && write.Request.TokenID == read.Request.TokenID
	default:
		return false
	}
}

// checkIdempotence requires that every decided attempt of a write has the result of the first.
func checkIdempotence(x *index, result *Result) {
	for _, attempts := range x.attempts {
		decided := filterEvents(attempts, isDecided)
		slices.SortStableFunc(decided, func(left, right *history.Event) int { return cmp.Compare(left.End, right.End) })
		for position := 1; position < len(decided); position++ {
			repeat := decided[position]
			// The earliest result that no command may have lost binds the repeat.
			if firstIndex := slices.IndexFunc(decided[:position], func(attempt *history.Event) bool { return !x.isLostBetween(attempt, repeat) }); firstIndex >= 0 {
				first := decided[firstIndex]
				result.expect(first.Outcome == repeat.Outcome && first.Result == repeat.Result, "a repeated request ID returned a different result", first, repeat)
			}
		}
	}
}

// checkAttemptExpiry requires that no attempt is evaluated whose attempt time was too old when it was sent.
// checkLinearizability requires that the refused attempt has no effect.
func checkAttemptExpiry(x *index, result *Result) {
	for _, attempt := range x.Events {
		attemptTime := attempt.Request.AttemptTime
		if attemptTime != 0 && attempt.Outcome != history.Unknown &&
			attemptTime.Add(attemptAgeBound+clockSkewBound+x.sumClockErrors(attempt)) < attempt.Start {
			result.expect(!isDecided(attempt), "an attempt was evaluated after its attempt time had expired", attempt)
		}
	}
}
