package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// endOfTime is later than every event.
const endOfTime = history.Time(math.MaxInt64)

// partition holds the operations on one account name, each list ordered by Start.
type partition struct {
	name string
	// writes has one element per request ID; see combineAttempts.
	writes []*history.Event
	// reads holds the checks and default reads that were answered, and staleReads the other answered reads.
	reads, staleReads []*history.Event
	// restores holds the OpenRestore and ApplyRestore events whose range includes the name.
	restores []*history.Event
	// afterLoss is set if a command at lossTime may have lost some of the writes. It has all writes and reads, and the
	// other fields end at that time; see applyLosses.
	afterLoss *partition
	lossTime  history.Time
	// quarantineEnd is the time until which even a lost revocation holds.
	quarantineEnd history.Time
}

// index is a history, grouped for the checkers.
type index struct {
	*history.History
	byKind map[history.Kind][]*history.Event
	// attempts holds the attempts of each write.
	attempts [][]*history.Event
	// partitions is ordered by name.
	partitions []*partition
	// lossFaults are the faults that may have lost writes, oldest first.
	lossFaults []*history.Event
}

func buildIndex(recorded *history.History) *index {
	indexed := &index{History: recorded, byKind: map[history.Kind][]*history.Event{}}
	partitions, positions := map[string]*partition{}, map[string]int{}
	for _, event := range recorded.Events {
		indexed.byKind[event.Kind] = append(indexed.byKind[event.Kind], event)
		name := event.Request.Account
		if name != "" && partitions[name] == nil {
			partitions[name] = &partition{name: name}
		}
		switch {
		case event.Kind.IsWrite():
			if _, isKnown := positions[event.Request.ID]; !isKnown {
				positions[event.Request.ID], indexed.attempts = len(indexed.attempts), append(indexed.attempts, nil)
			}
			position := positions[event.Request.ID]
			indexed.attempts[position] = append(indexed.attempts[position], event)
		case !event.Kind.IsRead() || event.Outcome != history.OK || name == "":
		case event.Request.AllowStale:
			partitions[name].staleReads = append(partitions[name].staleReads, event)
		default:
			partitions[name].reads = append(partitions[name].reads, event)
		}
	}
	indexed.partitions = slices.SortedFunc(maps.Values(partitions), func(a, b *partition) int { return cmp.Compare(a.name, b.name) })
	for _, attempts := range indexed.attempts {
		if write := combineAttempts(attempts); write != nil {
			for _, affected := range indexed.selectPartitions(write.Request) {
				affected.writes = append(affected.writes, slices.Repeat([]*history.Event{write}, countApplications(write, attempts))...)
			}
		}
	}
	for _, event := range sortByStart(indexed.byKind[history.OpenRestore], indexed.byKind[history.ApplyRestore]) {
		for _, affected := range indexed.selectPartitions(event.Request) {
			affected.restores = append(affected.restores, event)
		}
	}
	indexed.lossFaults = filterEvents(indexed.byKind[history.InjectFault], func(fault *history.Event) bool { return fault.Fault.Loss != nil })
	for _, account := range indexed.partitions {
		indexed.applyLosses(account)
	}
	return indexed
}

// combineAttempts returns a write as one operation, from its first attempt to its first decision.
// It returns nil if every attempt was refused.
func combineAttempts(attempts []*history.Event) *history.Event {
	position := slices.IndexFunc(attempts, isDecided)
	if position < 0 {
		position = slices.IndexFunc(attempts, func(attempt *history.Event) bool { return attempt.Outcome == history.Unknown })
	}
	if position < 0 {
		return nil
	}
	write := *attempts[position]
	write.Start = attempts[0].Start
	return &write
}

// maxPrefixApplications bounds the search. The specification has no such limit, so it can hide no violation.
const maxPrefixApplications = 3

// countApplications returns how often the result of combineAttempts may take effect within its interval. Only a prefix revocation
// may do so again, once for each call that begins before its first decision. Consecutive applications are equivalent to one.
func countApplications(write *history.Event, attempts []*history.Event) int {
	if write.Kind != history.RevokePrefix {
		return 1
	}
	callCount := len(filterEvents(attempts, func(attempt *history.Event) bool { return attempt.Start <= getLatestEffect(write) }))
	if write.Protocol == history.ClientProtocol {
		callCount = maxPrefixApplications
	}
	return min(callCount, maxPrefixApplications)
}

func isDecided(event *history.Event) bool {
	return event.Outcome == history.OK || event.Outcome == history.Rejected
}

// getLatestEffect returns the time by which an operation has taken effect, if it ever does.
func getLatestEffect(event *history.Event) history.Time {
	if event.Outcome == history.Unknown {
		return endOfTime
	}
	return event.End
}

// selectPartitions returns the partitions of a request's account or prefix.
func (x *index) selectPartitions(request history.Request) []*partition {
	first, isFound := slices.BinarySearchFunc(x.partitions, cmp.Or(request.Account, request.Prefix),
		func(candidate *partition, name string) int { return cmp.Compare(candidate.name, name) })
	if request.Account != "" && isFound {
		return x.partitions[first : first+1]
	}
	end := first
	for end < len(x.partitions) && strings.HasPrefix(x.partitions[end].name, request.Prefix) {
		end++
	}
	return x.partitions[first:end]
}

// selectEvents returns the events of a kind that have the outcome.
func (x *index) selectEvents(kind history.Kind, outcome history.Outcome) []*history.Event {
	return filterEvents(x.byKind[kind], func(event *history.Event) bool { return event.Outcome == outcome })
}

func filterEvents(events []*history.Event, isKept func(*history.Event) bool) (kept []*history.Event) {
	for _, event := range events {
		if isKept(event) {
			kept = append(kept, event)
		}
	}
	return kept
}

func sortByStart(lists ...[]*history.Event) []*history.Event {
	events := slices.Concat(lists...)
	slices.SortStableFunc(events, func(a, b *history.Event) int { return cmp.Compare(a.Start, b.Start) })
	return events
}
