//go:build linux && !race && !simulation

package simulation_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/simulation/sandbox"
	"github.com/tessaly/registry/internal/verify/checker"
)

// maxMutantSeedCount bounds the search. Any change of the code changes what a seed does, so a mutant has no fixed seed.
const maxMutantSeedCount = 300

// mutant removes one rule by replacing pieces of the production code.
type mutant struct {
	name string
	// faults are those that expose the mutant soonest, separated by commas.
	faults string
	// checker is the name of the checker that must report a violation.
	checker string
	// patches have paths relative to internal/.
	patches []sandbox.Patch
}

func replace(file, original, replacement string) []sandbox.Patch {
	return []sandbox.Patch{{File: file, Original: original, Replacement: replacement}}
}

var mutants = []mutant{
	{
		"caller's send time ignored", "freeze", checker.Revocation,
		replace("freshness/grant.go", " && sendTime < h.grants.lease.end.Wall", ""),
	},
	{
		"rule 12, a proposal is streamed as released", "failovers,store-partition", checker.Linearizability,
		replace("store/follow/subscription.go", "min(publisher.released, s.sent)", "s.sent"),
	},
	{
		"rule 13, a voter omits its uncommitted entries", "failovers,store-partition,stall,one-way", checker.Revocation,
		replace("store/follow/logtail.go", "entry.changes.appendChanges(reply.Changes, start, maxReplyBytes)", "reply.Changes"),
	},
	{
		"rule 13, a voter omits its committed entries", "failovers,stall,one-way,partial-partition", checker.Revocation,
		replace("store/follow/logtail.go", "t.committed.appendChanges(nil, start, maxReplyBytes)", "nil"),
	},
	{
		"rule 13, one reply suffices", "partition,failovers", checker.Revocation,
		replace("freshness/probe.go", "count > len(voters)/2", "count > 0"),
	},
}

// TestSimulationDetectsRemovedRules compiles the simulation with each mutant in a build overlay, and requires some seed
// to fail. The shipped code needs no switch for this.
func TestSimulationDetectsRemovedRules(t *testing.T) {
	for _, removed := range mutants {
		t.Run(removed.name, func(t *testing.T) {
			var detections []uint64
			seedCount := 0
			buildSimulator(t, removed.patches...).runSeeds(t.Context(), 0, maxMutantSeedCount, removed.faults, func(result outcome) bool {
				if seedCount++; strings.Contains(result.output, "violation of "+removed.checker+":") {
					detections = append(detections, result.seed)
				}
				return len(detections) == 0
			})
			require.NotEmpty(t, detections, "the simulation passed without the rule")
			t.Logf("detected by seeds %v of %d", detections, seedCount)
		})
	}
}
