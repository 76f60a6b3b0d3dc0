package verify

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/checker"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// Report is the verdict on a history.
type Report struct {
	Passed          bool    `json:"passed"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	// OperationCount counts the attempts of writes and reads, and AnsweredCount those with a decision or an answer.
	OperationCount int `json:"operation_count"`
	AnsweredCount  int `json:"answered_count"`
	// Outcomes counts the events by kind and outcome.
	Outcomes    map[history.Kind]map[history.Outcome]int `json:"outcomes"`
	FaultCounts map[string]int                           `json:"fault_counts"`
	// FailoverChecks counts the checks through the agent and through the Go client that has every gateway, by outcome.
	FailoverChecks map[string]map[history.Outcome]int `json:"failover_checks"`
	// LongestRecoverySeconds is the longest wait for recovery between two faults.
	LongestRecoverySeconds float64          `json:"longest_recovery_seconds"`
	Checkers               []checker.Result `json:"checkers"`
}

// BuildReport runs every checker on a history.
func BuildReport(recorded *history.History) *Report {
	report := &Report{
		Seed: recorded.Seed, DurationSeconds: recorded.Duration.Seconds(), Checkers: checker.CheckHistory(recorded),
		Outcomes: map[history.Kind]map[history.Outcome]int{}, FaultCounts: map[string]int{},
		FailoverChecks: map[string]map[history.Outcome]int{history.FailoverClient: {}, history.Agent: {}},
	}
	report.Passed = len(report.ListFailedCheckers()) == 0
	var longestRecovery time.Duration
	for _, event := range recorded.Events {
		switch {
		case event.Kind == history.InjectFault:
			report.FaultCounts[event.Fault.Name]++
			report.LongestRecoverySeconds = longestRecovery.Seconds()
			continue
		case event.Kind == history.AwaitRecovery:
			longestRecovery = max(longestRecovery, time.Duration(event.End-event.Start))
		case event.Kind.IsWrite() || event.Kind.IsRead():
			if report.OperationCount++; slices.Contains([]history.Outcome{history.OK, history.Rejected}, event.Outcome) {
				report.AnsweredCount++
			}
		}
		if event.IsFailoverCheck() {
			report.FailoverChecks[event.Node][event.Outcome]++
		}
		if report.Outcomes[event.Kind] == nil {
			report.Outcomes[event.Kind] = map[history.Outcome]int{}
		}
		report.Outcomes[event.Kind][event.Outcome]++
	}
	return report
}

// ListFailedCheckers returns the names of the checkers that found a violation.
func (r *Report) ListFailedCheckers() (names []string) {
	for _, result := range r.Checkers {
		if result.ViolationCount > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}
