package freshness_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutant removes one rule by replacing a piece of the package's source.
type mutant struct {
	name, file, original, replacement string
}

var mutants = []mutant{
	{"rule 1, grant requested before the arrival", "grant.go", "candidate.firstRequest <= requestNumber", "candidate.kind != awaitsRelease"},
	{"rule 1, answered grant requested before the arrival", "query.go", "h.grants.sequenceSendTime > arrival.Monotonic", "h.grants.sequenceSendTime > 0"},
	{"rule 1, floor not tested", "query.go", "candidate.floor > h.known ||", "candidate.floor == noFloor ||"},
	{"rule 1, lease used before its sequence is received", "grant.go", "; h.received >= g.nextLease.sequence {", "; true {"},
	{"rule 2, pending keys ignored", "query.go", "return candidate.blockedOn == 0", "return true"},
	{"rule 2, account not a dependency", "pending.go", "range keys {", "range keys[:1] {"},
	{"rule 2, a release hides its key's later changes", "keyfilter.go", "f.counts[bit] > 0 {", "difference > 0 {"},
	{"rule 2, changes visible before their release", "pending.go", "if change.Sequence <= released {", "if len(p.queue) == 0 {"},
	{"rule 3, record read reveals an unreleased entry", "query.go", "blockedOn: sequence}", "blockedOn: 0}"},
	{"rule 3, write acknowledged before its release", "leader.go", "l.released = max(l.released, limit)", "l.released = max(l.committed, limit)"},
	{"rule 4, grant omits the inherited log", "leader.go", "max(l.inherited, l.released,", "max(l.released,"},
	{"rule 4, grant omits released entries", "leader.go", "max(l.inherited, l.released,", "max(l.inherited,"},
	{"rule 4, reply for another process accepted", "grant.go", "grant.Holder != h.id || ", ""},
	{"rule 5, no margin", "leader.go", "arrivalTime+l.config.leaseBound()", "arrivalTime+l.config.LeaseDuration"},
	{"rule 6, lease without the roster", "leader.go", " && l.isOnRoster(request.Holder)", ""},
	{"rule 6, ID reused after a restart", "holder.go", "id:               id,", "id: id >> 32,"},
	{"rule 6, snapshot not pending", "query.go", "return h.released >= h.snapshotSequence", "return true"},
	{"rule 7, no assumed lease", "leader.go", "leaseEnd: leader.assumedLeaseEnd, ", ""},
	{"rule 8, removal during a lease", "leader.go", "(isActive || now < holder.leaseEnd)", "isActive"},
	{"rule 8, lease after a proposed removal", "leader.go", " && (l.proposedRoster == nil || covers(l.proposedRoster))", ""},
	{"rule 9, lease used after its return", "holder.go", "h.isClosed, h.grants.lease, h.grants.nextLease = true, lease{}, lease{}", "h.isClosed = true"},
	{"rule 10, bound lowered during a lease", "leader.go", "if now < l.assumedLeaseEnd {", "if false {"},
	{"rule 10, lease longer than the bound", "leader.go", " && roster.LeaseBound >= l.config.leaseBound()", ""},
	{"rule 11, wall clock only", "grant.go", "now.Monotonic < h.grants.lease.end.Monotonic && ", ""},
	{"rule 11, monotonic clock only", "grant.go", " && now.Wall < h.grants.lease.end.Wall", ""},
	{"caller's send time ignored", "grant.go", " && sendTime < h.grants.lease.end.Wall", ""},
	{"rule 12, an earlier term followed", "holder.go", "if term < h.term {", "if false {"},
	{"rule 12, pending changes of an earlier term kept", "holder.go", "h.base.Sequence, h.base.Sequence, newPendingChanges(h.changes.table)", "h.received, h.known, h.changes"},
	{"rule 12, lease kept without the pending changes", "holder.go", "	h.grants.lease, h.grants.nextLease = lease{}, lease{}\n", ""},
	{"rule 12, earlier acknowledgements forgotten", "grant.go", "max(grant.Sequence, g.acknowledged)", "grant.Sequence"},
	{"rule 12, grant of an earlier subscription accepted", "holder.go", "h.grants.outstanding, h.grants.isDue = nil, true", "h.grants.isDue = true"},
	{"rule 12, reply to an earlier subscription accepted", "probe.go", " && reply.Number >= h.probes.firstNumber", ""},
	{"rule 12, reports of an earlier subscription kept", "holder.go", "{isDue: true, firstNumber:", "{reports: h.probes.reports, isDue: true, firstNumber:"},
	{"rule 13, round sent before the arrival", "link.go", "l.GetAnsweredTime() > arrival", "l.GetAnsweredTime() > arrival-20*time.Millisecond"},
	{"rule 13, reply for another process accepted", "probe.go", " && reply.Holder == h.id", ""},
	{"rule 13, report after a gap added to the log", "probe.go", "reply.After <= h.known {", "true {"},
	{"rule 13, report of another term added to the log", "probe.go", "if reply.LastTerm == h.term && reply.After", "if reply.After"},
	{"rule 13, unknown part of a log ignored", "probe.go", " && found.through != found.floor && found.through <= h.known", ""},
	{"rule 13, one reply suffices", "probe.go", "s.count() > len(voters)/2", "s.count() > 0"},
	{"rule 13, reported changes ignored", "probe.go", "h.base.Sequence, noFloor)", "noFloor, noFloor)"},
	// The first condition alone only saves work. Without it, every round depends on the test of the pending changes.
	{
		"rule 13, pending changes ignored", "probe.go",
		"found.through != found.floor && found.through <= h.known\n}\n\nfunc (h *Holder[Change]) tryReportedChanges(candidate *waiter[Change], found proof) bool {\n" +
			"\tkeys := candidate.query.Read()\n\tcandidate.isBlockedByReport = h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, found.through) != 0",
		"found.through <= h.known\n}\n\nfunc (h *Holder[Change]) tryReportedChanges(candidate *waiter[Change], found proof) bool {\n" +
			"\tkeys := candidate.query.Read()\n\tcandidate.isBlockedByReport = false",
	},
	{"rule 13, another term's entries omitted", "protocol.go", "if lastTerm == p.Term {", "if true {"},
	{"rule 13, floor from a later term", "probe.go", "if counted.LastTerm > h.term {", "if false {"},
	{"rule 16, local store's lease is no confirmation", "grant.go", "h.localStore.ConfirmTerm()", "h.localStore.ReadTerm()"},
	{"rule 16, local store's lease accepted after an election", "grant.go", "term != 0 && term <= h.term", "term != 0"},
	{"rule 17, leader's floor without another", "query.go", "candidate.floor != noFloor && h.probes.hasLeaderFloorSince", "h.probes.hasLeaderFloorSince"},
	{"rule 17, leader's floor from before the arrival", "probe.go", " && p.leaderLink.hasAnsweredSince(arrival)", " && arrival != Never"},
	{
		"rule 17, earlier leader's floor kept", "holder.go", "{isDue: true, firstNumber:",
		"{leaderLink: h.probes.leaderLink, leaderFloor: h.probes.leaderFloor, isDue: true, firstNumber:",
	},
	{"rule 17, floor of another term's leader", "probe.go", " && received.LastTerm == term", ""},
	{"rule 17, floor of a local store that does not lead", "query.go", "floor != 0 && floor < candidate.blockedOn", "floor < candidate.blockedOn"},
	{"rule 17, floor of a local store that led an earlier term", "query.go", "ReadReleasedFloor(h.term)", "ReadReleasedFloor(max(h.term, 1) - 1)"},
	{"rule 19, response counted for the newest round", "link.go", "sendTime = l.unanswered[0]", "sendTime = l.unanswered[len(l.unanswered)-1]"},
	{"rule 19, round counted before its replies", "link.go", "	if deliverReplies() {", "	if l.answeredTime.Store(int64(sendTime)); deliverReplies() {"},
	{"rule 19, reply repeated after a refusal", "probe.go", "		h.probes.removeReport(link)\n", ""},
	{"rule 19, leader's floor repeated after a refusal", "probe.go", "	p.forgetLeaderFloor(link)\n", ""},
	{"rule 19, leader's floor repeated after a reply without one", "probe.go", "p.forgetLeaderFloor(received.link); ", ""},
	{"rule 19, refusal not sent", "standingprobe.go", "isNew = !s.IsRefused()", "isNew = !s.isAnswered"},
	{"rule 19, longer log not reported", "standingprobe.go", "{ return s.isAnswered &&", "{ state.LastIndex = s.answered.LastIndex; return s.isAnswered &&"},
	{"rule 19, replaced log not reported", "standingprobe.go", "{ return s.isAnswered &&", "{ state.LastTerm = s.answered.LastTerm; return s.isAnswered &&"},
	{"rule 19, release not reported", "standingprobe.go", "{ return s.isAnswered &&", "{ state.ReleasedFloor = s.answered.ReleasedFloor; return s.isAnswered &&"},
	{"rule 20, floor omits a promise", "leader.go", "l.released, l.promised)", "l.released)"},
	{"rule 20, promise during a lease", "leader.go", "if len(l.roster.Holders) > 0 {", "if false {"},
	{"rule 20, promise releases an uncommitted entry", "leader.go", "l.promised = max(l.promised, sequence)", "l.released = max(l.released, sequence)"},
	{"rule 22, release from another term's leader", "probe.go", "reply.LastTerm == h.term && reply.Released", "reply.Released"},
	{"rule 22, release of changes that the holder lacks", "probe.go", " && reply.Released.Sequence <= h.known", ""},
	{"rule 22, reported log taken as released", "probe.go", "h.release(reply.Released)", "h.release(Position{Sequence: h.known})"},
	{"rule 23, report from before the arrival", "earlierreports.go", ":= max(arrival,", ":= max(arrival-20*time.Millisecond,"},
	{"rule 23, one voter's log is the floor", "earlierreports.go", "floor = max(floor, lastSequence);", "floor = lastSequence;"},
	{"rule 23, log of another term", "earlierreports.go", "if counted.LastTerm != h.term {", "if false {"},
	{"rule 23, follower's floor", "earlierreports.go", "lastSequence); releasedFloor != 0 {", "lastSequence); true {"},
}

// TestSimulationDetectsRemovedRules compiles the package with each mutant in a build overlay, and requires
// the simulation to report a reply that is not linearizable. The shipped code needs no switch for this.
func TestSimulationDetectsRemovedRules(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles each mutant; `make test-long` runs it")
	}
	for _, removed := range mutants {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, removed),
				"-vet=off", "-count=1", "-run", "^TestSimulationSafety$", ".")
			command.Env = append(os.Environ(), "TESSALY_SEED=", "TESSALY_SEED_COUNT=1000", "GOGC=800")
			output, err := command.CombinedOutput()
			require.Error(t, err, "the simulation passed without the rule")
			require.Contains(t, string(output), "not linearizable")
			_, seed, _ := strings.Cut(string(output), "TESSALY_SEED=")
			t.Logf("detected by seed %s", strings.Fields(seed)[0])
		})
	}
}

func writeOverlay(t *testing.T, removed mutant) string {
	source, err := os.ReadFile(removed.file)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), removed.original), "occurrences of %q in %s", removed.original, removed.file)

	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, removed.file), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), removed.original, removed.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{removed.file: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
