package store

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each mutant replaces one condition with a constant. One executable has them all, and the environment selects one.
func TestHistoryTestsDetectRemovedRules(t *testing.T) {
	t.Parallel()
	const source, divergence = "recovery_coldstart.go", "recovery_divergence.go"
	mutants := []struct {
		// test is the start of the name of the test that must fail, without "Test".
		test, name, file, condition string
		constant                    bool
	}{
		{"ColdStartRuleForTheVault", "grant or lease", "follow/subscription.go", "isComparison || p.hub.options.IsInColdStartWait(p.term.Shard)", false},
		{"ColdStartRuleForTheVault", "probe", "store.go", "found.isInColdStartWait()", false},
		{"ColdStartRuleForTheVault", "read or write", source, "s.isInColdStartWait(shard) {\n\t\treturn status", false},
		{"ColdStartRuleForTheVault", "write on waiting voters", source, "r.hasServingQuorum() {\n\t\tr.termProof", true},
		{"ColdStartRuleForTheVault", "local store", source, "s.isInColdStartWait(shard) {\n\t\treturn 0", false},
		{"ColdStartRuleForTheVault", "confirmation", "../raft/multiraft/confirmation.go", "h.options.IsInColdStartWait(group)", false},
		{"ColdStartRuleForTheVault", "head that the leader has passed", source, "bytes.Equal(next.GetPreviousHash(), position.GetHash())", true},
		{"ColdStartRuleForTheVault", "head beyond the log", source, "bytes.Equal(committed.GetHash(), position.GetHash())", true},
		{"ColdStartRuleForTheVault", "minority of the copies", source, "len(heads) <= copyCount/2", false},
		{"ColdStartRuleForTheVault", "copy that reports later", source, "r.store.getRunningTime() < copyContactTimeout", false},
		{"ColdStartRuleForOtherVoters", "verified voter in its wait", "recovery_coldstartstatus.go", "!r.isInColdStartWait()", true},
		{"ColdStartRuleForOtherVoters", "voter's earlier incarnation", source, "compared.GetIncarnation() >= r.store.GetIncarnation(storeID)", true},
		{"ColdStartRuleForOtherVoters", "earlier probe", source, "probeTime > wait.startTime", true},
		{"ColdStartRuleForOtherVoters", "probe from before the verification", source, "wait.awaitsVerification && !r.raft.IsCompared()", false},
		{"ColdStartRuleForOtherVoters", "one lagging voter", source, "wait.intersectsEveryQuorum(state.Configuration.Voters)", true},
		{"ColdStartRuleForOtherVoters", "outdated configuration", source, "state.AppliedIndex >= wait.requiredIndex", true},
		{"ColdStartRuleForOtherVoters", "change during the wait", source, "current.HasQuorum(r.hasEndedWait)", true},
		{"ColdStartRuleForOtherVoters", "new voters in their wait", source, "multiraft.Configuration{Voters: voters}.HasQuorum(r.hasEndedWait)", true},
		{"ColdStartRuleForOtherVoters", "voter's position", source, "r.includesPositions(slices.Collect(maps.Values(wait.voterPositions)))", true},
		{"ColdStartRuleForOtherVoters", "voter that has restarted since its report", source, "!hasEnded", false},
		{"ColdStartRuleForAWithdrawal", "withdrawal", source, "wait == nil || wait.cause != causeWithdrawal", false},
		{"ColdStartRuleForAWithdrawal", "withdrawal in a serving shard", source, "r.hasServingQuorum() {\n\t\treturn", false},
		{"ColdStartRuleForAWithdrawal", "report from before a withdrawal", source, "shard == r.shard", false},
		{"ColdStartRuleForAWithdrawal", "voters after a withdrawal", source, "wait.cause == causeWithdrawal", false},
		{"ColdStartRuleForABootstrap", "backup from before the bootstrap", source, "r.store.hasWitnessedBootstrap()", true},
		{"ColdStartRuleForTheFirstVoters", "plan from the disk", "recovery_timegap.go", "start.topologyVersion >= epoch", false},
		{"ColdStartRuleForTheFirstVoters", "plan from another backup", "recovery_timegap.go", "s.options.Clock.Monotonic()-start.monotonicTime+epochTimeTolerance >= epochAge", true},
		{"ColdStartRuleForTheFeed", "entries for a lagging copy", "feed_stream.go", "f.cursor.replica.isWithheldFrom(f.caller)", false},
		{"ColdStartRuleForTheFeed", "image for a lagging copy", "feed_service.go", "found.isWithheldFrom(caller)", false},
		{"ColdStartRuleForTheFeed", "feed of a lagging voter", "recovery_coldstartfeed.go", "r.hasWaitingPeer()", false},
		{"ColdStartRuleForTheVault", "restore call", "restore.go", "err != nil && !call.isServedDuringWait", false},
		{"ColdStartRuleForMarks", "mark alone", source, "len(wait.voterPositions) > 0", true},
		{"ColdStartRuleForMarks", "mark of a disk that was not compared", "../raft/multiraft/disk_coldstart.go", "r.node != nil && r.record.Compared", true},
		{"ColdStartRuleForTheVault", "backup with a history", "../raft/multiraft/disk_coldstart.go", "max(r.log.LastPosition().Index, r.record.FloorIndex) <= bootstrapPosition.Index", true},
		{"ColdStartRuleForAGapInTime", "answer before the gap is handled", source, "r.store.hasTimeGap()", false},
		{"ColdStartRuleForAGapInTime", "gap", "recovery_timegap.go", "s.timeGaps.endsGap(now)", false},
		{"ColdStartRuleForAGapInTime", "mark after a gap", source, "wait.cause != causeStart {", false},
		{"ColdStartRuleForAGapInTime", "report from before a gap", "feed_copyreports.go", "report.awaitedReportCounts[shard] == 0", true},
		{"SnapshotOfARolledBack/earlier_times", "unknown discontinuity", divergence, "h.commitTimes[listed.GetSequence()] != listed.GetCommitTime()", false},
		{"SnapshotOfARolledBack/ends_before", "shorter snapshot", divergence, "own.isExcludedByEnd(chunk.GetPosition())", false},
		{"SnapshotOfARolledBack/dropped", "dropped discontinuity", "recovery_discontinuities.go", "kind == logentry.KindDroppedDiscontinuity", false},
		{"SnapshotOfARolledBack/contradicted", "snapshot of a contradicted shard", divergence, "r.store.options.Topology.IsContradicted(r.shard)", false},
		{"ShardKeepsEveryDiscontinuity", "row of a dropped discontinuity", "recovery_discontinuities.go", "dropped != nil", false},
		{"MovedReplicaIsKept/other_entry", "moved replica with other entries", divergence, "comparison.GetLacksPosition()", false},
		{"MovedReplicaIsKept/other_entry", "moved replica that has stopped", divergence, "r.raft.Status().Diverged", false},
		{"MovedReplicaIsKept/same_history", "moved replica of a contradicted shard", divergence, "s.options.Topology.IsContradicted(shard)", false},
	}
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(path, content string) {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	const selector = "\nimport \"os\"\nfunc mutate(name string, constant, original bool) bool {\n" +
		"if os.Getenv(\"TESSALY_MUTANT\") == name { return constant }\nreturn original\n}\n"
	writeFile("mutate.go", "package store"+selector)
	writeFile("follow/mutate.go", "package follow"+selector)
	writeFile("../raft/multiraft/mutate.go", "package multiraft"+selector)
	for _, mutant := range mutants {
		content, err := os.ReadFile(cmp.Or(replacements[mutant.file], mutant.file))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), mutant.condition), "occurrences of %q in %s", mutant.condition, mutant.file)
		// What follows an opening brace only selects the occurrence.
		condition, _, _ := strings.Cut(mutant.condition, " {")
		call := fmt.Sprintf("mutate(%q, %t, %s)", mutant.name, mutant.constant, condition) + mutant.condition[len(condition):]
		writeFile(mutant.file, strings.Replace(string(content), mutant.condition, call, 1))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mutants.test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), executable, "-test.run", "^Test"+mutant.test)
			command.Env = append(os.Environ(), "TESSALY_MUTANT="+mutant.name)
			output, err := command.CombinedOutput()
			require.Error(t, err, "the test passed without the rule")
			require.Regexp(t, "rule 18: |divergence rule: ", string(output))
		})
	}
}
