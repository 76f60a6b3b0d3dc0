package checker

import (
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// A run needs minimumCount successes of each class, and minimumRate of them per second of load.
	minimumCount = 5
	minimumRate  = 0.5
)

// checkAvailability requires that the rest of the cluster served during each fault of one zone or of the vault,
// and that a rolling upgrade without other faults failed no check of a caller that can fail over.
func checkAvailability(x *index, result *Result) {
	faults := x.byKind[history.InjectFault]
	if len(faults) > 0 && !slices.ContainsFunc(faults, func(fault *history.Event) bool { return fault.Fault.Name != history.UpgradeFault }) {
		for _, check := range filterEvents(x.byKind[history.Check], (*history.Event).IsFailoverCheck) {
			result.expect(check.Outcome == history.OK, "a check failed during a rolling upgrade", append(x.selectFaults(check), check)...)
		}
	}
	for _, wait := range x.byKind[history.AwaitAvailability] {
		result.expect(wait.Outcome == history.OK, "the cluster did not serve during a fault that it must survive", append(x.selectFaults(wait), wait)...)
	}
}

// checkRecovery requires that service returned after the faults, and that every restore finished.
func checkRecovery(x *index, result *Result) {
	for _, wait := range x.byKind[history.AwaitRecovery] {
		result.expect(wait.Outcome == history.OK, "the cluster did not recover", append(x.selectFaults(wait), wait)...)
	}
	for _, step := range sortByStart(x.byKind[history.OpenRestore], x.byKind[history.ApplyRestore]) {
		result.expect(step.Outcome == history.OK, "a restore did not finish", step)
	}
}

// selectFaults returns the last faults that started before event.
func (x *index) selectFaults(event *history.Event) []*history.Event {
	const faultCount = 3
	faults := filterEvents(x.byKind[history.InjectFault], func(fault *history.Event) bool { return fault.Start <= event.Start })
	return faults[max(0, len(faults)-faultCount):]
}

// checkNodeHealth requires that no node crashed, reported a data race or logged a token.
func checkNodeHealth(x *index, result *Result) {
	for _, inspection := range x.byKind[history.InspectNode] {
		result.expect(inspection.Outcome == history.OK, "a node failed its inspection", inspection)
	}
}

// checkProgress fails a history that has too few successes for the other checkers to mean anything.
func checkProgress(x *index, result *Result) {
	counts := map[string]int{}
	for _, event := range x.Events {
		switch {
		case event.Outcome != history.OK:
		case event.Kind.IsRevocation():
			counts["revocations"]++
		case event.Kind.IsWrite():
			counts["writes"]++
		case event.Kind == history.Check && event.Result.State == history.StateActive:
			counts["valid answers of gateway "+event.Node]++
		case event.Kind == history.Check:
			counts["invalid answers of gateway "+event.Node]++
		default:
			counts[string(event.Kind)]++
			counts[string(event.Kind)+" of copy "+event.Node]++
		}
	}
	requireCount := func(class string, expected int) {
		result.expect(counts[class] >= expected, fmt.Sprintf("%s: %d succeeded, expected at least %d", class, counts[class], expected))
	}
	expected := max(minimumCount, int(x.Duration.Seconds()*minimumRate))
	requireCount("writes", expected)
	requireCount("revocations", expected)
	requireCount(string(history.AwaitRecovery), 1)
	for _, gateway := range x.Gateways {
		requireCount("valid answers of gateway "+gateway, expected)
		requireCount("invalid answers of gateway "+gateway, expected)
	}
	for _, copyName := range x.VaultCopies {
		requireCount(string(history.GetVaultStatus)+" of copy "+copyName, 1)
		requireCount(string(history.PlanRestore)+" of copy "+copyName, 1)
	}
	if len(x.VaultCopies) > 0 {
		requireCount(string(history.ApplyRestore), 1)
	}
}
