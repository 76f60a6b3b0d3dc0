// Package checker compares a history with the promises in docs/guarantees.md. It has one checker per
// promise, and performs no I/O.
package checker

import (
	"fmt"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// maxListedViolations bounds the violations that one result describes. All are counted.
const maxListedViolations = 3

// The names of the checkers.
const (
	Durability        = "durability"
	Linearizability   = "linearizability"
	Revocation        = "revocation"
	AdminRevocation   = "admin_revocation"
	ParentRevocation  = "parent_revocation"
	FalseInvalid      = "false_invalid"
	Expiry            = "expiry"
	Idempotence       = "idempotence"
	AttemptExpiry     = "attempt_expiry"
	Staleness         = "staleness"
	MinorityRefusal   = "minority_refusal"
	VaultCompleteness = "vault_completeness"
	VaultImmutability = "vault_immutability"
	RestoreResult     = "restore_result"
	Availability      = "availability"
	Recovery          = "recovery"
	NodeHealth        = "node_health"
	Progress          = "progress"
)

// Violation is one contradiction of a promise.
type Violation struct {
	Message string `json:"message"`
	// Excerpt holds the events that contradict each other.
	Excerpt []string `json:"excerpt"`
}

// Result is the verdict of one checker.
type Result struct {
	Name string `json:"name"`
	// ObservationCount is the number of responses that could have violated the promise.
	// Zero means that the history does not exercise it.
	ObservationCount int         `json:"observation_count"`
	ViolationCount   int         `json:"violation_count"`
	Violations       []Violation `json:"violations"`
}

// expect counts one observation, which is a violation unless isKept.
func (r *Result) expect(isKept bool, message string, excerpt ...*history.Event) {
	if r.ObservationCount++; !isKept {
		r.addViolation(excerpt, "%s", message)
	}
}

// addViolation skips the nil events of excerpt.
func (r *Result) addViolation(excerpt []*history.Event, format string, args ...any) {
	if r.ViolationCount++; len(r.Violations) == maxListedViolations {
		return
	}
	violation := Violation{Message: fmt.Sprintf(format, args...), Excerpt: []string{}}
	for _, event := range excerpt {
		if event != nil {
			violation.Excerpt = append(violation.Excerpt, event.String())
		}
	}
	r.Violations = append(r.Violations, violation)
}

// CheckHistory runs every checker.
func CheckHistory(recorded *history.History) []Result {
	checkers := []struct {
		name  string
		check func(*index, *Result)
	}{
		{Durability, checkDurability},
		{Linearizability, checkLinearizability},
		{Revocation, checkRevocation},
		{AdminRevocation, checkAdminRevocation},
		{ParentRevocation, checkParentRevocation},
		{FalseInvalid, checkFalseInvalid},
		{Expiry, checkExpiry},
		{Idempotence, checkIdempotence},
		{AttemptExpiry, checkAttemptExpiry},
		{Staleness, checkStaleness},
		{MinorityRefusal, checkMinorityRefusal},
		{VaultCompleteness, checkVaultCompleteness},
		{VaultImmutability, checkVaultImmutability},
		{RestoreResult, checkRestoreResult},
		{Availability, checkAvailability},
		{Recovery, checkRecovery},
		{NodeHealth, checkNodeHealth},
		{Progress, checkProgress},
	}
	indexed := buildIndex(recorded)
	results := make([]Result, len(checkers))
	for position, entry := range checkers {
		results[position] = Result{Name: entry.name, Violations: []Violation{}}
		entry.check(indexed, &results[position])
	}
	return results
}
