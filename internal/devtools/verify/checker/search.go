package checker

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/model"
)

// searchOperation is one operation, or without an event the end of the history.
type searchOperation struct {
	event      *history.Event
	start, end history.Time
	// earlierCount is the number of writes with an earlier commit time. They must be ordered before this one.
	earlierCount int
}

// searchState is the model's state, with what prunes the search. A fault leaves dozens of operations concurrent,
// and Porcupine alone would try every subset of them. Two rules discard orders that have an equivalent:
//
//   - An operation that is allowed now and changes nothing is ordered now.
//   - A write with an unknown outcome that would change nothing is left to the end.
//
// Every field but State follows from the set of ordered operations, which Porcupine compares itself.
type searchState struct {
	model.State
	// commitCount counts the ordered writes that have a commit time.
	commitCount int
	// candidates are the operations that real time allows next. later holds the rest, by start.
	candidates, later []*searchOperation
	// forced, unless nil, is the candidate that the first rule selects.
	forced *searchOperation
	// isComplete is set once only writes with an unknown outcome remain.
	isComplete bool
}

// searchOrder reports whether the operations of one account have a linearization.
func searchOrder(writes, reads []*history.Event, timeout time.Duration) porcupine.CheckResult {
	var commitTimes []history.Time
	for _, write := range filterEvents(writes, hasCommitTime) {
		commitTimes = append(commitTimes, write.Result.CommitTime)
	}
	slices.Sort(commitTimes)
	var initial searchState
	for _, event := range sortByStart(postponeUnknownIssues(writes, reads), reads) {
		operation := &searchOperation{event: event, start: event.Start, end: getLatestEffect(event)}
		if hasCommitTime(event) {
			operation.earlierCount, _ = slices.BinarySearch(commitTimes, event.Result.CommitTime)
		}
		initial.later = append(initial.later, operation)
	}
	initial.later = append(initial.later, &searchOperation{start: endOfTime - 1, end: endOfTime})
	var operations []porcupine.Operation
	for _, operation := range initial.later {
		operations = append(operations, porcupine.Operation{Input: operation, Call: int64(operation.start), Return: int64(operation.end)})
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init:  func() any { return initial.advance(nil) },
		Step:  func(state, input, _ any) (bool, any) { return state.(searchState).step(input.(*searchOperation)) },
		Equal: func(a, b any) bool { return a.(searchState).Equal(b.(searchState).State) },
		Hash:  func(state any) uint64 { return state.(searchState).Hash() },
	}, operations, timeout)
}

// postponeUnknownIssues lets an unanswered issue or rotation start with the last read that finds its token absent before any deletion
// of it. Every linearization has it after that read, and the search would otherwise try it at each earlier position.
func postponeUnknownIssues(writes, reads []*history.Event) []*history.Event {
	postponed := slices.Clone(writes)
	for position, write := range writes {
		if write.Outcome != history.Unknown || write.Kind != history.IssueToken && write.Kind != history.RotateToken {
			continue
		}
		tokenID, deletionTime, issue := write.Request.NewTokenID, endOfTime, *write
		for _, deletion := range writes {
			if deletion.Kind == history.DeleteToken && deletion.Request.TokenID == tokenID && deletion.Outcome != history.Rejected {
				deletionTime = min(deletionTime, deletion.Start)
			}
		}
		for _, read := range reads {
			isAbsent := (read.Kind == history.Check || read.Kind == history.GetToken) && read.Result.State == history.StateAbsent
			if isAbsent && read.Request.TokenID == tokenID && read.End < deletionTime {
				issue.Start = max(issue.Start, read.Start)
			}
		}
		postponed[position] = &issue
	}
	return postponed
}

// hasCommitTime excludes a prefix revocation, whose commit time is not that of one shard, a tombstone, which is not in
// the account's shard, an OAuth revocation, and an import that only a later attempt acknowledged.
func hasCommitTime(event *history.Event) bool {
	if event.Request.IsTombstone || event.Protocol == history.OAuthRevocation || event.Kind == history.IssueToken && event.Result.CommitTime == 0 {
		return false
	}
	return event.Outcome == history.OK && event.Kind.IsWrite() && event.Kind != history.RevokePrefix
}

func (s searchState) step(operation *searchOperation) (bool, searchState) {
	if operation.event == nil || s.isComplete {
		return true, searchState{isComplete: true}
	}
	if s.forced != nil && s.forced != operation || s.commitCount < operation.earlierCount {
		return false, s
	}
	next, isAllowed := s.Step(operation.event)
	if !isAllowed || operation.event.Outcome == history.Unknown && next.Equal(s.State) {
		return false, s
	}
	if s.State = next; hasCommitTime(operation.event) {
		s.commitCount++
	}
	return true, s.advance(operation)
}

// advance removes an ordered operation from the candidates, and recomputes them and the forced one.
func (s searchState) advance(ordered *searchOperation) searchState {
	s.candidates = slices.DeleteFunc(slices.Clone(s.candidates), func(candidate *searchOperation) bool { return candidate == ordered })
	earliestEnd := endOfTime
	for _, candidate := range s.candidates {
		earliestEnd = min(earliestEnd, candidate.end)
	}
	for ; len(s.later) > 0 && s.later[0].start <= earliestEnd; s.later = s.later[1:] {
		s.candidates, earliestEnd = append(s.candidates, s.later[0]), min(earliestEnd, s.later[0].end)
	}
	s.forced = nil
	for _, candidate := range s.candidates {
		if event := candidate.event; event != nil && (event.Kind.IsRead() || event.Outcome == history.Rejected) {
			if next, isAllowed := s.Step(event); isAllowed && next.Equal(s.State) {
				s.forced = candidate
				break
			}
		}
	}
	return s
}
