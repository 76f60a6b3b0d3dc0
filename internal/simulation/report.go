package simulation

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/simulation/sandbox"
	"github.com/tessaly/registry/internal/verify/checker"
	"github.com/tessaly/registry/internal/verify/history"
)

// Report is the outcome of a run.
type Report struct {
	History *history.History
	// Failures holds the results of the checkers that have found a violation.
	Failures []checker.Result
	// Duration is the virtual time of the run.
	Duration time.Duration
}

// String returns the violations, and a last line that is the same in every exact replay.
func (r *Report) String() string {
	var text strings.Builder
	for _, failure := range r.Failures {
		for _, violation := range failure.Violations {
			fmt.Fprintf(&text, "violation of %s: %s\n", failure.Name, strings.Join(append([]string{violation.Message}, violation.Excerpt...), "\n    "))
		}
	}
	digest := sha256.New()
	_ = r.History.Encode(digest) // A hash accepts every write.
	fmt.Fprintf(&text, "duration=%s event_count=%d history_sha256=%x", r.Duration, len(r.History.Events), digest.Sum(nil))
	return text.String()
}

func (r *run) checkHistory() *Report {
	recorded := r.recorder.BuildHistory(history.Header{Gateways: listNames(filter(r.servers, (*server).isGateway))})
	recorded.Events = append(recorded.Events, r.exits...)
	report := &Report{History: recorded, Duration: sandbox.GetElapsedTime()}
	// A run is too short for the counts of checker.Progress. Its liveness phases require progress instead.
	check := func(events []*history.Event, isApplicable func(name string) bool) {
		for _, result := range checker.CheckHistory(&history.History{Header: recorded.Header, Events: events}) {
			if result.ViolationCount > 0 && result.Name != checker.Progress && isApplicable(result.Name) {
				report.Failures = append(report.Failures, result)
			}
		}
	}
	if r.dataLoss.Start == 0 {
		check(recorded.Events, func(string) bool { return true })
		return report
	}
	before, oldAccounts, newAccounts := splitHistory(recorded.Events, r.dataLoss)
	check(before, func(string) bool { return true })
	check(oldAccounts, func(name string) bool { return name == checker.Revocation })
	check(newAccounts, func(string) bool { return true })
	return report
}

// splitHistory separates the events before a loss of data from the later ones, and those by whether their account was
// named before the loss. Such an account may have lost any write, but a later revocation holds for it too.
func splitHistory(events []*history.Event, loss history.Interval) (before, oldAccounts, newAccounts []*history.Event) {
	var oldNames []string
	for _, event := range events {
		request := event.Request
		isOld := slices.ContainsFunc(oldNames, func(name string) bool {
			return name == request.Account || request.Prefix != "" && strings.HasPrefix(name, request.Prefix)
		})
		if event.Start <= loss.End && request.Account != "" && !isOld {
			oldNames, isOld = append(oldNames, request.Account), true
		}
		switch {
		case event.End < loss.Start:
			before = append(before, event)
		case event.Start < loss.Start && event.Kind.IsWrite():
			undecided := *event
			undecided.Outcome, undecided.Result = history.Unknown, history.Result{}
			before = append(before, &undecided)
		case !isOld:
			newAccounts = append(newAccounts, event)
		case event.Start > loss.End:
			oldAccounts = append(oldAccounts, event)
		}
	}
	return before, oldAccounts, newAccounts
}
