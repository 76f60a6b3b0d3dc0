//go:build linux && !race && !simulation

package simulation_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
)

// unitMutants remove the voter rules that the simulation exposes rarely or never. Each names the test of multiraft that must fail.
var unitMutants = []struct{ name, test, file, original, replacement string }{
	{
		"a process resumes on one reply", "TestResumptionHearsFromEveryMajorityOfTheOtherVoters",
		"disk_quorum.go", "< (len(voters)-1)/2", "< 1",
	},
	{
		"a pending voter set is ignored", "TestVerificationNeedsAMajorityOfEachVoterSet",
		"disk_evidence.go", "sets = append(sets, pending.GetIncomingStoreIds())", "_ = sets",
	},
	{
		"an outgoing voter set is ignored", "TestVerificationNeedsAMajorityOfEachVoterSet",
		"disk_evidence.go", ", newest.GetOutgoingStoreIds()}", "}",
	},
	{
		"a verification has one round", "TestVerificationCoversAnEntryCommittedDuringItsFirstRound",
		"disk_evidence.go", "verificationRoundCount = 2", "verificationRoundCount = 1",
	},
	{
		"a majority verifies beside a silent voter", "TestRolledBackVotersWaitForALateVoter",
		"disk_evidence.go", " && q.protectsLostWrites()", "",
	},
	{
		"an uncompared voter vouches for a log", "TestVerificationProtectsLostWrites",
		"disk_coldstart.go", " || uncompared[storeID]\n", "\n",
	},
	{
		"an unverified voter vouches for a log", "TestVerificationProtectsLostWrites",
		"disk_coldstart.go", " || !replies.IsVerified(storeID)", "",
	},
	{
		"a voter is uncompared in one round", "TestUncomparedMajorityMustLastBothRounds",
		"disk_coldstart.go", " && (q.round == 0 || q.wasUncompared[storeID])", "",
	},
	{
		"only the applied voters protect a write", "TestDemotionThatOneVoterReportsProtectsLostWrites",
		"disk_coldstart.go", "slices.ContainsFunc(sets,", "slices.ContainsFunc(sets[:1],",
	},
	{
		"a superseded confirmation counts", "TestSupersededConfirmationConfirmsNothing",
		"disk_superseded.go", "if known.supersedes(storeID, incarnation) {", "if false && known.supersedes(storeID, incarnation) {",
	},
	{
		"a gateway store is part of a larger quorum", "TestGatewayStoreIsNoPartOfALargerQuorum",
		"confirmation.go", "; pending.HasQuorum(withGatewayStore) &&", ";",
	},
}

func TestUnitTestsDetectRemovedVoterRules(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles each mutant; `make test-long` runs it")
	}
	packageDirectory, err := filepath.Abs("../../raft/multiraft")
	require.NoError(t, err)
	for _, removed := range unitMutants {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			overlay, err := sandbox.WritePlainOverlay(t.TempDir(), packageDirectory, replace(removed.file, removed.original, removed.replacement))
			require.NoError(t, err)
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "^"+removed.test+"$", packageDirectory)
			output, _ := command.CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+removed.test)
		})
	}
}
