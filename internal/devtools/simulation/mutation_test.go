//go:build linux && !race && !simulation

package simulation_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/checker"
)

// maxMutantSeedCount bounds the search. Any change of the code changes what a seed does, so a mutant has no fixed seed.
// Each mutant needs faults with which at least one seed in 50 detects it. The search then fails by chance less than once in 10^8 runs.
const maxMutantSeedCount = 1000

// earlySeedCount seeds detect most mutants. The search for the others then uses every core, so that it does not run alone at the end.
const earlySeedCount = 6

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

// endAfterSequence keeps the voters with the lost writes away, since they and the leader would exchange appends until the memory limit.
var endAfterSequence = replace("devtools/simulation/voters.go", "if r.startServers(r.servers...); !hasServed", "if hasServed")

var mutants = []mutant{
	{
		"caller's send time ignored", "freeze", checker.Revocation,
		replace("core/freshness/grant.go", " && sendTime < h.grants.lease.end.Wall", ""),
	},
	{
		"rule 12, a proposal is streamed as released", "failovers,store-partition", checker.Linearizability,
		replace("store/follow/subscription.go", "min(publisher.released, s.sent)", "s.sent"),
	},
	{
		"rule 22, a probe reply reports a proposal as released", "failovers,store-partition", checker.Linearizability,
		replace("store/follow/publisher.go", "	if released != p.released {\n		p.publishRelease(released)", "	if true {\n		p.publishRelease(p.tail.last.Sequence)"),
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
		"rule 15, a checkpoint continues at the replica's position", "restart", checker.Revocation,
		slices.Concat(
			replace("gateway/follow_checkpoint.go", "position freshness.Position) (commitTime", "position *freshness.Position) (commitTime"),
			replace("gateway/follow_checkpoint.go", "target, file.Position); err", "target, &file.Position); err"),
			replace("gateway/follow_checkpoint.go", "target.number, position)", "target.number, *position)"),
			replace("gateway/follow_checkpoint.go", "if response.GetFound() {",
				"if response.GetFound() { *position = freshness.Position{Sequence: response.Position.Sequence}"),
		),
	},
	{
		"rule 12, a checkpoint claims its pending changes", "restart", checker.Revocation,
		replace("gateway/follow_checkpoint.go", "Position: s.holder.Base()",
			"Position: freshness.Position{Sequence: s.holder.Received(), Hash: s.receivedHash}"),
	},
	{
		"rule 13, one reply suffices", "partition,failovers", checker.Revocation,
		replace("core/freshness/probe.go", "s.count() > len(voters)/2", "s.count() > 0"),
	},
	{
		"rule 19, a round repeats a reply that has changed", "failovers,stall,one-way,partial-partition", checker.Revocation,
		replace("store/follow/probe.go", "if probed.IsCurrent(state) &&", "if"),
	},
	{
		"rule 19, a change of the log is not counted", "failovers,stall,one-way,partial-partition", checker.Revocation,
		replace("raft/multiraft/unapplied.go", "		publication.changeCount.Add(1)\n", ""),
	},
	{
		"rule 19, a release is not counted", "stall,delay", checker.Revocation,
		slices.Concat(
			replace("store/follow/publisher.go", "p.releasedFloor.Swap(floor) != floor", "p.releasedFloor.Swap(floor) != floor && false"),
			replace("store/follow/publisher.go", "]})\n		p.hub.options.ChangeCounts[p.term.Shard].Add(1)", "]})"),
		),
	},
	{
		"rule 14, a superseded process counts", "second-host", checker.Linearizability,
		slices.Concat(
			replace("core/freshness/link.go", "|| own != 0 &&", "|| own != 0 && false &&"),
			replace("raft/multiraft/disk_incarnation.go", "		h.fail(err)\n", ""),
		),
	},
	{
		"a new voter learns no incarnations", "first-host", checker.Linearizability,
		replace("raft/multiraft/disk_incarnation.go", "	h.incarnations.record(byStoreID)\n", ""),
	},
	{
		"a seal is confirmed twice", "sealed-disk", checker.Linearizability,
		replace("raft/multiraft/disk_seal.go", "held.isClaimed && held.claimant != header.Incarnation", "false"),
	},
	{
		"a sealed disk resumes without its witness", "sealed-first-host", checker.Linearizability,
		replace("raft/multiraft/disk_evidence.go", "(q.seal == nil ||", "(true ||"),
	},
	{
		"a sealed disk continues another copy's incarnation", "sealed-backup", checker.Linearizability,
		replace("raft/multiraft/mark.go", "advanceUnusedIncarnation(stored)", "stored"),
	},
	{
		"a witness limit is withdrawn late", "reboots-in-outage", checker.Availability,
		replace("raft/multiraft/disk_witnesslimit.go", "			if err := h.sendWitnessLimit(ctx, storeID, limit); err != nil {",
			"if !limit.Active && sent.GetActive() { time.Sleep(200 * time.Millisecond) }\nif err := h.sendWitnessLimit(ctx, storeID, limit); err != nil {"),
	},
	{
		"any incarnation resumes a bootstrap", "missed-bootstrap", checker.Linearizability,
		replace("raft/multiraft/disk_verification.go", "r.host.incarnations.first == incarnation", "r.record.VerifiedEpoch == 0"),
	},
	{
		"entries of one term are not compared", "divergence", checker.Recovery,
		replace("raft/multiraft/disk_comparison.go", "different >= 0 &&", "false &&"),
	},
	{
		"a replaced machine registers again", "replaced-machine", checker.Recovery,
		slices.Concat(
			replace("cluster/placement/formerstore.go", "self.StoreId == 0 ||", "true ||"),
			replace("cluster/placement/formerstore.go", "report != nil &&", "false &&"),
			replace("cluster/placement/changes.go", "append(next.FormerStoreIds, node.StoreId)", "nil"),
		),
	},
	{
		"a restart loses a committed configuration", "drained-machines", checker.Availability,
		replace("raft/multiraft/committedvoters.go", "min(r.record.AppliedVoters.GetIndex(),", "min(0,"),
	},
	{
		"no log is pinned for a snapshot", "slow-snapshot", checker.Recovery,
		replace("raft/multiraft/truncation.go", "max(r.findPinnedIndex(index), pinLimit)", "max(index, pinLimit)"),
	},
	{
		"voters, a probe needs two of five", "duplicate-process", checker.Revocation,
		replace("core/freshness/probe.go", "s.count() > len(voters)/2", "s.count() >= 2"),
	},
	{
		"voters, a rebooted voter counts itself", "two-older-disks", checker.Linearizability,
		slices.Concat(
			replace("raft/multiraft/disk_quorum.go", "hasMajority(voters, r.hasOtherReplied)", "countStores(voters, r.hasOtherReplied)+1 > len(voters)/2"),
			endAfterSequence,
		),
	},
	{
		"voters, a superseded acknowledgement counts", "forgotten-acknowledgement", checker.Recovery,
		replace("raft/multiraft/disk_superseded.go", "(hasVote || hasMatch)", "(hasVote || hasMatch && false)"),
	},
	{
		"voters, a superseded vote counts", "forgotten-vote", checker.Recovery,
		replace("raft/multiraft/disk_superseded.go", "(hasVote || hasMatch)", "(hasVote && false || hasMatch)"),
	},
	{
		"voters, a restored zone verifies itself", "restored-zone", checker.Linearizability,
		slices.Concat(
			replace("raft/multiraft/disk_quorum.go", "!r.IsVerified(storeID) &&", "false &&"),
			endAfterSequence,
		),
	},
	{
		"voters, six stay six", "zone-and-machine", checker.Availability,
		replace("cluster/placement/reconfiguration.go", "len(voters) == demotableVoterCount", "false"),
	},
	{
		"voters, a stalled one stays", "stalled-voters", checker.Availability,
		replace("cluster/placement/reconfiguration.go", "if follower.HasFailed() &&", "if false &&"),
	},
	{
		"voters, six become four", "alternating-zones", checker.Availability,
		replace("cluster/placement/reconfiguration.go", "len(voters) == demotableVoterCount", "len(voters) > 4"),
	},
	// The next two also shrink a buffer, which alone causes only refusals. A run is too short to fill it.
	{
		"rule 14, a voter answers without the base", "failovers,stall,one-way,partial-partition", checker.Revocation,
		slices.Concat(
			replace("store/follow/logtail.go", "hasBase && (base.Hash == hash || base.Hash == 0)", "(hasBase || hash == 0)"),
			replace("store/follow/logtail.go", "maxCommittedTailBytes = 512 << 10", "maxCommittedTailBytes = 1"),
			replace("store/follow/tail.go", "targetChunkBytes = 64 << 10", "targetChunkBytes = 1"),
		),
	},
	{
		"rule 14, a voter answers without its unapplied entries", "failovers,store-partition,stall,one-way", checker.Revocation,
		slices.Concat(
			replace("raft/multiraft/unapplied.go", " && applied.Index+uint64(len(u.entries)) == r.lastIndex", ""),
			replace("raft/multiraft/unapplied.go", "maxTrackedBytes = 2 << 20", "maxTrackedBytes = 0"),
		),
	},
	{
		"rule 16, a voter does not record its confirmations", "cut-transfers", checker.Revocation,
		replace("raft/multiraft/confirmationtime.go", "		r.confirmations.recordConfirmation(0)\n	}\n	return", "		_ = r\n	}\n	return"),
	},
	{
		"rule 17, a leader reports less than it has released", "stall,delay", checker.Revocation,
		replace("store/follow/publisher.go", "floor := p.leader.GetReleasedFloor()", "floor := uint64(1)"),
	},
	{
		"a leader ignores its fences", "delay,stall", checker.AdminRevocation,
		replace("store/authorizationfences.go", "f.entries.isEmpty() && f.ranges.isEmpty()", "true"),
	},
	{
		"a leader ignores the term of an authorization", "returning-leaders", checker.AdminRevocation,
		replace("store/authorizationfences.go", "request.GetAuthorizationTerm() == 0", "true"),
	},
	{
		"an authorization outlasts its route", "returning-leaders,transfer,stall", checker.AdminRevocation,
		replace("gateway/write/authorization.go", " || leader.CreateTime.After(a.monotonicStartTime)", ""),
	},
	{
		"the check of an admin token covers later arrivals", "delay", checker.AdminRevocation,
		replace("gateway/accesscache.go", "int64(arrival) < e.firstUncoveredArrival.Load()", "0 < e.firstUncoveredArrival.Load()"),
	},
	{
		"a provisional authorization uses any proof", "outdated-gateways", checker.AdminRevocation,
		replace("gateway/write/provisional.go", "TryAuthenticateSince(sample.instant)", "TryAuthenticateSince(freshness.Instant{})"),
	},
	{
		"a provisional write is denied", "delay,stall", checker.AdminRevocation,
		replace("store/provisional.go", " || outcome.Results[0].GetError() != nil", ""),
	},
	{
		"rule 20, a floor omits a promise", "delay,stall", checker.Revocation,
		replace("core/freshness/leader.go", "l.released, l.promised)", "l.released)"),
	},
	{
		"rule 20, a promise ignores the leases", "delay,stall,one-way", checker.Revocation,
		replace("core/freshness/leader.go", "len(l.roster.Holders) > 0 {\n\t\treturn false", "false {\n\t\treturn false"),
	},
	{
		"an offer needs no acknowledgement", "unsynced-power-cycle", checker.Revocation,
		replace("raft/multiraft/commitoffer.go", "!a.tryFinish(added) && len(a.waiters) < maxAcknowledgementWaiters {\n\t\ta.waiters = append(a.waiters, added)", "true {\n\t\tadded.notify()"),
	},
	{
		"log frame not synced", "power-cycle", checker.Linearizability,
		replace("raft/raftlog/blockwriter.go", "return w.file.SyncData()", "return nil"),
	},
	{
		"older disk votes at once", "older-majority", checker.Revocation,
		replace("raft/multiraft/disk_evidence.go", "return q.round == verificationRoundCount", "return true"),
	},
	{
		"voter verified below a required position", "older-majority,kill", checker.Availability,
		slices.Concat(
			replace("raft/multiraft/disk_tailcopy.go", "q.tail.isAbandoned ||", "true ||"),
			replace("raft/multiraft/status.go", "s.Verified && !s.Recovering", "s.Verified"),
		),
	},
	{
		"store leads although it cannot apply", "slow-successor", checker.Availability,
		slices.Concat(
			replace("store/store.go", "s.MeasureApplyLag() > maxApplyLag", "false"),
			replace("raft/multiraft/election.go", "isBlocker && blocker.IsBlocked()", "isBlocker && blocker == nil"),
		),
	},
	{
		"a seed ignores a newer log", "trust-during-move", checker.Durability,
		replace("cluster/recovery/seed.go", "return getLastPosition(own).IsOlderThan(", "return false && getLastPosition(own).IsOlderThan("),
	},
	{
		"trusted disk continues the history, and gateways compare only sequences", "trust-disk", checker.Revocation,
		slices.Concat(
			replace("node/clusterservice.go", "return s.node.recovery.TrustDisks(",
				"if s.node.host.TrustDisk() { return &tessalyv1.ForceVerificationResponse{}, nil }; return s.node.recovery.TrustDisks("),
			replace("raft/multiraft/disk_verification.go", "", `func (h *Host) TrustDisk() bool {
				for _, r := range h.Replicas() {
					if r.mutex.Lock(); r.verifier.verification != nil {
						r.verifier.verification.newestPosition = raftlog.Position{}
						r.verifier.storeVerification()
					}
					r.mutex.Unlock()
				}
				return true
			}`),
			replace("store/follow/subscription.go", "request.GetReceivedHash()", "0"),
			replace("store/follow/subscription.go", "s.sent > p.getProposedSequence()", "false"),
			// The run ends here, since the absent voter and the leader would exchange appends until the memory limit.
			replace("devtools/simulation/sequences.go", "bringBack()\n\treturn isServing", "return isServing && bringBack == nil"),
		),
	},
}

// TestSimulationDetectsRemovedRules compiles the simulation with each mutant in a build overlay, and requires some seed
// to fail. The shipped code needs no switch for this.
func TestSimulationDetectsRemovedRules(t *testing.T) {
	// This fills the build cache. Each mutant would otherwise compile the patched runtime, and so every package, by itself.
	buildSimulator(t)
	// For the early seeds, the cores are divided among the mutants.
	workerCount := max(runtime.GOMAXPROCS(0)/len(mutants), 1)
	for _, removed := range mutants {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			var detections []uint64
			seedCount := 0
			recordOutcome := func(result outcome) bool {
				if seedCount++; strings.Contains(result.output, "violation of "+removed.checker+":") {
					detections = append(detections, result.seed)
				}
				return len(detections) == 0
			}
			program := buildSimulator(t, removed.patches...)
			program.runSeeds(t.Context(), workerCount, 0, earlySeedCount, removed.faults, recordOutcome)
			if len(detections) == 0 {
				program.runSeeds(t.Context(), runtime.GOMAXPROCS(0), earlySeedCount, maxMutantSeedCount-earlySeedCount, removed.faults, recordOutcome)
			}
			require.NotEmpty(t, detections, "the simulation passed without the rule")
			t.Logf("detected by seeds %v of %d", detections, seedCount)
		})
	}
}
