package checker

import (
	"runtime"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// searchTimeout limits the search in one partition. Reaching it is a failure, never a pass.
	searchTimeout = 2 * time.Minute
	// reductionTimeout limits each search while an excerpt is reduced.
	reductionTimeout = time.Second
	maxSearchCount   = 4
	// maxExcerptWrites bounds the writes in an excerpt. The latest ones are kept.
	maxExcerptWrites = 12
)

// checkLinearizability searches, for each account, for an order of its operations that the model allows and
// that respects real time and commit times. A restore is not atomic, so checkRestoreResult covers the accounts that had one.
func checkLinearizability(x *index, result *Result) {
	verdicts := make([]porcupine.CheckResult, len(x.partitions))
	var searches errgroup.Group
	searches.SetLimit(min(runtime.GOMAXPROCS(0), maxSearchCount))
	for position, account := range x.partitions {
		if len(account.restores) == 0 {
			result.ObservationCount += len(account.writes) + len(account.reads)
			searches.Go(func() error {
				verdicts[position] = searchOrder(account.writes, account.reads, searchTimeout)
				return nil
			})
		}
	}
	_ = searches.Wait() // No search returns an error.
	for position, account := range x.partitions {
		switch verdicts[position] {
		case porcupine.Illegal:
			var excerpt []*history.Event
			if len(result.Violations) < maxListedViolations {
				excerpt = reduceExcerpt(account)
			}
			result.addViolation(excerpt, "account=%s has no linearization", account.name)
		case porcupine.Unknown:
			result.addViolation(nil, "account=%s: found no linearization within timeout=%s", account.name, searchTimeout)
		default:
		}
	}
}

// reduceExcerpt returns the reads that the contradiction needs, and the latest writes before it.
// Removing a read never creates a contradiction; removing a write could, so the search keeps all of them.
func reduceExcerpt(account *partition) []*history.Event {
	reads := account.reads
	for length := len(reads); length > 0; length /= 2 {
		for end := len(reads); end >= length; {
			reduced := slices.Concat(reads[:end-length], reads[end:])
			if searchOrder(account.writes, reduced, reductionTimeout) == porcupine.Illegal {
				reads = reduced
			}
			end -= length
		}
	}
	// The contradiction is complete at the earliest time at which the history so far has no linearization.
	var writes []*history.Event
	for _, last := range sortByEnd(slices.Concat(account.writes, reads)) {
		writes = truncateEvents(account.writes, last.End)
		completeReads := filterEvents(reads, func(read *history.Event) bool { return read.End <= last.End })
		if searchOrder(writes, completeReads, reductionTimeout) == porcupine.Illegal {
			writes, reads = account.writes[:len(writes)], completeReads
			break
		}
	}
	return sortByStart(writes[max(0, len(writes)-maxExcerptWrites):], reads)
}

// truncateEvents returns writes as they were known at a time: those in flight have an unknown outcome.
func truncateEvents(writes []*history.Event, end history.Time) (truncated []*history.Event) {
	for _, write := range writes {
		if write.Start > end {
			break
		}
		if write.End > end {
			write = &history.Event{Kind: write.Kind, Start: write.Start, Request: write.Request, Outcome: history.Unknown}
		}
		truncated = append(truncated, write)
	}
	return truncated
}

func sortByEnd(events []*history.Event) []*history.Event {
	slices.SortFunc(events, func(a, b *history.Event) int { return int(a.End - b.End) })
	return events
}
