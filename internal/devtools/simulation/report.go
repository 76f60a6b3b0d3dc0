package simulation

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/checker"
	"github.com/tessaly/registry/internal/devtools/verify/history"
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
	for _, result := range checker.CheckHistory(recorded) {
		// A run is too short for the counts of checker.Progress. Its liveness phases require progress instead.
		if result.ViolationCount > 0 && result.Name != checker.Progress {
			report.Failures = append(report.Failures, result)
		}
	}
	return report
}
