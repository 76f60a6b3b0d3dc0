package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// Voters that all start from backups verify each other, and so do voters that a recovery has left out. Only the vault, or a voter
// that has kept running, knows what they lack. So a replica starts in a cold-start wait, during which it takes part in Raft but
// counts toward no proof of freshness (rule 18). No timeout ends the wait. See journal/cold-start-hold.md.

const coldStartPollInterval = 20 * time.Millisecond

// waitCause says what has started a wait.
type waitCause int

const (
	causeStart waitCause = iota
	// causeTimeGap voids the mark, which may have been restored with the memory.
	causeTimeGap
	// causeWithdrawal voids the mark and the other voters' reports. See withdrawComparison.
	causeWithdrawal
)

// coldStartWait is one wait of one replica. Only the goroutine of runColdStartWait uses the fields that change and are not atomic.
type coldStartWait struct {
	// startTime is on the monotonic clock. Earlier probes do not count.
	startTime time.Duration
	cause     waitCause
	// awaitsVerification is set from the replica's start until the first evaluation after its verification.
	awaitsVerification bool
	// verifiedTime is the monotonic time of that evaluation, unless the replica has resumed. Earlier probes do not count either.
	verifiedTime time.Duration
	// voterPositions has the first committed position that each other voter has reported since its own wait ended. Later ones
	// are ignored, because a follower of a busy shard may always lack the newest.
	voterPositions map[uint64]*logentry.Position
	// requiredIndex is the end of the log once that had everything that the other voters reported, or zero. The configuration
	// before it may lack a change that those voters know of.
	requiredIndex uint64
	// foundedEpoch is the epoch whose first state the replica has awaited as one of its first voters, or zero.
	foundedEpoch uint64
	// reason is the WaitReason of the last evaluation.
	reason atomic.Int32
}

// isInColdStartWait reports whether the store's replica of the shard is in its wait, or absent.
func (s *Store) isInColdStartWait(shard uint32) bool {
	found := s.getReplica(shard)
	return found == nil || found.isInColdStartWait()
}

func (r *replica) isInColdStartWait() bool {
	// In this order, the end of a gap is not seen before the wait that it has started.
	return r.store.hasTimeGap() || r.coldStartWait.Load() != nil
}

// hideTermDuringWait keeps the store from confirming a leader to its gateway, because that leader may only have lagged.
func (s *Store) hideTermDuringWait(shard uint32, term uint64) uint64 {
	if s.isInColdStartWait(shard) {
		return 0
	}
	return term
}

// checkColdStartEnded returns UNAVAILABLE while the replica is in its wait, or the history of its term is unproven.
func (s *Store) checkColdStartEnded(shard uint32) error {
	if err := s.checkOwnWaitEnded(shard); err != nil {
		return err
	}
	if found := s.getReplica(shard); found == nil || !found.isTermProven() {
		return status.Errorf(codes.Unavailable, "shard=%d has too few voters that were compared with the vault", shard)
	}
	return nil
}

// termProof says when a quorum had ended its waits. It is immutable.
type termProof struct {
	term         uint64
	incarnations *multiraft.KnownIncarnations
}

// isTermProven reports whether a quorum had ended its waits at some time in the replica's term, and since the last reboot of any
// store. A voter that kept running but lagged may otherwise be the leader, or a follower, of voters that have started from backups.
// A leader that was paused meanwhile keeps its term.
func (r *replica) isTermProven() bool {
	if r.store.options.ArchiveCopyCount == 0 {
		return true
	}
	term, known, last := r.store.host.ReadConfirmableTerm(GetGroup(r.shard)), r.store.host.GetKnownIncarnations(), r.termProof.Load()
	isSameTerm := term != 0 && last != nil && last.term == term
	if isSameTerm && last.incarnations == known {
		return true
	}
	// The host also replaces an unchanged list, as when a voter fails.
	if isSameTerm && maps.Equal(last.incarnations.ByStoreID, known.ByStoreID) || r.hasServingQuorum() {
		r.termProof.Store(&termProof{term: term, incarnations: known})
		return true
	}
	return false
}

func (r *replica) hasServingQuorum() bool {
	return r.raft.Status().Configuration.HasQuorum(r.hasEndedWait)
}

// checkOwnWaitEnded returns UNAVAILABLE while the replica is in its wait.
func (s *Store) checkOwnWaitEnded(shard uint32) error {
	if s.isInColdStartWait(shard) {
		return status.Errorf(codes.Unavailable, "shard=%d has no replica on this store that was compared with the vault", shard)
	}
	return nil
}

// checkHistoryComplete returns UNAVAILABLE while the replica may lack revocations that a vault copy or a gateway has.
func (s *Store) checkHistoryComplete(shard uint32) error {
	if s.options.Topology.IsContradicted(shard) {
		return status.Errorf(codes.Unavailable, "shard=%d lacks committed writes; see 'tessaly cluster status'", shard)
	}
	return s.checkOwnWaitEnded(shard)
}

// startColdStartWait replaces the replica's wait, if any, unless the cluster has no vault. The replica must be registered with
// the store.
func (r *replica) startColdStartWait(cause waitCause) {
	if r.store.options.ArchiveCopyCount == 0 {
		return
	}
	wait := &coldStartWait{startTime: r.store.options.Clock.Monotonic(), cause: cause, voterPositions: map[uint64]*logentry.Position{}}
	wait.awaitsVerification = cause == causeStart
	r.recordFoundedEpoch(wait)
	r.coldStartWait.Store(wait)
	r.store.changeCounts[r.shard].Add(1)
	go r.runColdStartWait(wait)
}

// withdrawComparison is multiraft.Options.WithdrawComparison. The voters that ask for it may overwrite an acknowledged write that only
// a silent voter has. This replica and that voter must not vouch for the result, so only the vault ends the new wait.
func (s *Store) withdrawComparison(group uint32) {
	r := s.getReplica(group - GetGroup(0))
	if r == nil || r.hasServingQuorum() {
		return
	}
	if wait := r.coldStartWait.Load(); wait == nil || wait.cause != causeWithdrawal {
		s.copyReports.expireHeads(func(shard uint32) bool { return shard == r.shard })
		r.startColdStartWait(causeWithdrawal)
		r.raft.SetCompared(false)
	}
}

func (r *replica) runColdStartWait(wait *coldStartWait) {
	for r.store.waitForInterval(coldStartPollInterval) && r.coldStartWait.Load() == wait && r.store.getReplica(r.shard) == r {
		if wait.cause != causeStart {
			r.raft.SetCompared(false)
		}
		r.recordFoundedEpoch(wait)
		reason := r.findWaitReason(wait)
		if wait.reason.Store(int32(reason)); reason == waitEnded && r.coldStartWait.CompareAndSwap(wait, nil) {
			r.raft.SetCompared(true)
		}
	}
}

// recordFoundedEpoch exempts the first voters of an epoch, whose history an operator has just chosen. A backup from a pending recovery
// finds the same plan on its disk or on another store's, so the process must have been running when the operator made it.
func (r *replica) recordFoundedEpoch(wait *coldStartWait) {
	shards := r.store.options.Topology.Get().GetShards()
	if int(r.shard) >= len(shards) {
		return
	}
	placed := shards[r.shard]
	if placed.GetRecovery() != nil && slices.Contains(placed.GetBootstrapStoreIds(), r.store.id) && r.committed.Load().GetIndex() <= placed.GetEpoch() &&
		r.store.hasRunSinceEpoch(cmp.Or(placed.GetRecovery().GetOperatorEpoch(), placed.GetEpoch())) {
		wait.foundedEpoch = placed.GetEpoch()
	}
}

// findWaitReason returns waitEnded once the replica has proved its history.
func (r *replica) findWaitReason(wait *coldStartWait) WaitReason {
	if !r.canServe() {
		return waitForVerification
	}
	// The other voters may have withdrawn their comparisons for a verification that did not resume, which voids their earlier reports.
	if wait.awaitsVerification && !r.raft.IsCompared() {
		wait.verifiedTime = r.store.options.Clock.Monotonic()
	}
	wait.awaitsVerification = false
	reason := waitEnded
	isFounder := wait.foundedEpoch != 0 && wait.foundedEpoch == r.store.options.Topology.GetShardEpoch(r.shard)
	if isNewHistory := isFounder || wait.cause == causeStart && r.raft.HasStartedEmpty() && r.store.hasWitnessedBootstrap(); !isNewHistory {
		reason = r.compareHistory(wait)
	}
	// This is read last, because the report that completes the comparison may have brought a contradiction too.
	if r.store.options.Topology.IsContradicted(r.shard) {
		return waitForRecovery
	}
	return reason
}

// hasWitnessedBootstrap is false for a store that has started from a backup that precedes the bootstrap. It learns the topology
// from another node, and creates its empty replicas again.
func (s *Store) hasWitnessedBootstrap() bool {
	return s.options.Topology.Get().GetBootstrapIncarnations()[s.id] == s.GetIncarnation(s.id)
}

func (r *replica) compareHistory(wait *coldStartWait) WaitReason {
	if wait.cause == causeWithdrawal {
		return r.compareWithVault()
	}
	configuration := r.raft.Status().Configuration
	for _, storeID := range slices.Concat(configuration.Voters, configuration.OutgoingVoters) {
		r.recordVoterPosition(wait, storeID)
	}
	if !r.includesPositions(slices.Collect(maps.Values(wait.voterPositions))) {
		return WaitForVoterEntries
	}
	// A mark or seal proves the disk current, but not the epoch: machines that a recovery has left out have theirs too.
	isResumed := r.raft.IsCompared() && len(wait.voterPositions) > 0
	if isResumed || r.hasVotersInEveryQuorum(wait) {
		return waitEnded
	}
	return r.compareWithVault()
}

// hasVotersInEveryQuorum requires that the replica has the positions in wait. See validateVoters for later configurations.
func (r *replica) hasVotersInEveryQuorum(wait *coldStartWait) bool {
	state := r.raft.Status()
	if state.Recovering || !wait.intersectsEveryQuorum(state.Configuration.Voters) || !wait.intersectsEveryQuorum(state.Configuration.OutgoingVoters) {
		wait.requiredIndex = 0
		return false
	}
	wait.requiredIndex = cmp.Or(wait.requiredIndex, state.LastIndex)
	return state.AppliedIndex >= wait.requiredIndex
}

// validateVoters extends multiraft.Options.ValidateVoters. A shard that cannot serve keeps its voters, because only their quorums
// bound who may have a lost write. A change also needs enough new voters whose waits have ended, or it would stop the shard.
func (s *Store) validateVoters(group uint32, voters []uint64) error {
	if r := s.getReplica(group - GetGroup(0)); r != nil && s.options.ArchiveCopyCount > 0 {
		current := r.raft.Status().Configuration
		isUnchanged := slices.Equal(slices.Sorted(slices.Values(voters)), current.Voters)
		canServe := current.HasQuorum(r.hasEndedWait) && multiraft.Configuration{Voters: voters}.HasQuorum(r.hasEndedWait)
		if !isUnchanged && !canServe {
			return fmt.Errorf("too few voters of shard=%d have ended their cold-start wait", r.shard)
		}
	}
	if validate := s.options.Raft.ValidateVoters; validate != nil {
		return validate(group, voters)
	}
	return nil
}

// hasEndedWait takes this store or another.
func (r *replica) hasEndedWait(storeID uint64) bool {
	if storeID == r.store.id {
		return !r.isInColdStartWait()
	}
	report, _ := r.store.options.GetPeerReport(storeID)
	return r.isEndedBy(report.GetComparedShards(), storeID)
}

// isEndedBy ignores the report of an earlier incarnation, whose disk may have been replaced with a backup since.
func (r *replica) isEndedBy(compared *nodepb.ComparedShards, storeID uint64) bool {
	return slices.Contains(compared.GetShards(), r.shard) && compared.GetIncarnation() >= r.store.GetIncarnation(storeID)
}

func (r *replica) recordVoterPosition(wait *coldStartWait, storeID uint64) {
	if storeID == r.store.id {
		return
	}
	report, probeTime := r.store.options.GetPeerReport(storeID)
	compared := report.GetComparedShards()
	if hasEnded := r.isEndedBy(compared, storeID); !hasEnded {
		// The voter may have lost writes that it acknowledged after its report.
		delete(wait.voterPositions, storeID)
	} else if _, isRecorded := wait.voterPositions[storeID]; !isRecorded && probeTime > wait.startTime && probeTime > wait.verifiedTime {
		wait.voterPositions[storeID] = compared.GetPositions()[r.shard]
	}
}

// intersectsEveryQuorum reports whether every write that voters have committed is on one that has reported its position.
func (w *coldStartWait) intersectsEveryQuorum(voters []uint64) bool {
	return len(voters) == 0 || !multiraft.Configuration{Voters: voters}.HasQuorum(func(storeID uint64) bool {
		_, isRecorded := w.voterPositions[storeID]
		return !isRecorded
	})
}

// compareWithVault needs a majority of the copies, and the head of each that has reported. A further copy may be the only one
// with a revocation, so a process that has just started gives every running copy the time to report.
func (r *replica) compareWithVault() WaitReason {
	heads, copyCount := r.store.copyReports.listHeads(r.shard)
	switch {
	case !r.includesPositions(heads):
		return WaitForArchivedEntries
	case len(heads) <= copyCount/2:
		return WaitForVaultMajority
	case len(heads) < copyCount && r.store.getRunningTime() < copyContactTimeout:
		return WaitForRemainingCopies
	default:
		return waitEnded
	}
}

func (r *replica) includesPositions(positions []*logentry.Position) bool {
	return !slices.ContainsFunc(positions, func(position *logentry.Position) bool {
		isIncluded, err := r.includesPosition(position)
		return err != nil || !isIncluded
	})
}

// includesPosition reports whether the committed history has the entry at position, which may be nil. Sequences alone cannot
// tell, because a leader that has started from a backup takes the lost ones again.
func (r *replica) includesPosition(position *logentry.Position) (bool, error) {
	if position.GetSequence() == 0 {
		return true, nil
	}
	if committed := r.committed.Load().GetPosition(); position.GetSequence() >= committed.GetSequence() {
		return bytes.Equal(committed.GetHash(), position.GetHash()), nil
	}
	encoded, err := (&logCursor{replica: r, sequence: position.GetSequence() + 1}).readNext()
	if len(encoded) > 0 {
		next, err := logentry.Decode(encoded[0])
		return bytes.Equal(next.GetPreviousHash(), position.GetHash()), err
	} else if !errors.Is(err, errTruncated) {
		return false, err
	}
	discontinuities, err := r.readAllDiscontinuities()
	return !discontinuities.Excludes(position), err
}
