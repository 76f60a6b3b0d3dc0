package multiraft

import (
	"fmt"
	"maps"
	"sync"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// A group whose quorum is lost continues in a new epoch: from a term and an index, both equal to the epoch, that
// exceed every earlier one. To Raft the earlier replicas are then members that lag, or no members at all, so they
// can neither win a vote nor overwrite an entry. One store, the seed, installs the first state with ReplaceState.
// The other voters do the same if they can derive that state, and otherwise call CreateReplica and receive a snapshot.

// tailReadBytes bounds one read of ReadTail.
const tailReadBytes = 4 << 20

// NewEpochState returns the applied state from which an epoch continues.
func NewEpochState(epoch uint64, voters []uint64) AppliedState {
	return AppliedState{Index: epoch, Term: epoch, Configuration: Configuration{Voters: sortUnique(voters)}}
}

// stateReplacement describes the replica that ReplaceState has unregistered.
type stateReplacement struct {
	mutex sync.RWMutex
	group uint32
	// previous is nil unless ReplaceState is running.
	previous *nodepb.InspectedReplica
}

func (s *stateReplacement) setPrevious(group uint32, previous *nodepb.InspectedReplica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.group, s.previous = group, previous
}

// InspectGroups returns InspectWithLog of every replica, by group. A replica whose state is being replaced has its
// previous description, because a recovery takes an omitted replica for a lost one. The caller must not modify a description.
func (h *Host) InspectGroups() map[uint32]*nodepb.InspectedReplica {
	inspected := map[uint32]*nodepb.InspectedReplica{}
	// The lock also keeps ReplaceState from resetting a log that is being read.
	h.replacement.mutex.RLock()
	defer h.replacement.mutex.RUnlock()
	if h.replacement.previous != nil {
		inspected[h.replacement.group] = h.replacement.previous
	}
	for _, replica := range h.Replicas() {
		inspected[replica.group] = replica.InspectWithLog()
	}
	return inspected
}

// Inspect describes the replica's log and state, also if it is unverified or retired. It does no I/O.
func (r *Replica) Inspect() *nodepb.InspectedReplica {
	inspected, _ := r.inspectState()
	return inspected
}

// InspectWithLog is Inspect with the voters of the configuration changes that are only in the log.
func (r *Replica) InspectWithLog() *nodepb.InspectedReplica {
	inspected, configurationIndex := r.inspectState()
	pending, err := listPendingVoters(r.log, configurationIndex, inspected.Voters)
	inspected.LogUnreadable = err != nil
	for _, change := range pending {
		inspected.LoggedVoters = append(inspected.LoggedVoters, &nodepb.VoterSet{Index: change.Index, StoreIds: change.IncomingStoreIds})
	}
	return inspected
}

// inspectState also returns the index through which the reported voters include every change.
func (r *Replica) inspectState() (*nodepb.InspectedReplica, uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.log.LastPosition()
	// A restart can take the state machine back to an earlier configuration, where it stays until the replica is verified.
	configuration, index := r.applied.Configuration, r.applied.Index
	switch recorded := r.record.AppliedVoters; {
	case recorded.GetIndex() <= r.applied.Index:
	case !recorded.Joint:
		configuration, index = Configuration{Voters: recorded.StoreIds}, recorded.Index
	case len(recorded.OutgoingStoreIds) > 0:
		configuration, index = Configuration{Voters: recorded.IncomingStoreIds, OutgoingVoters: recorded.OutgoingStoreIds}, recorded.Index
	}
	_, witnessLimits := r.host.incarnations.getActiveLimits()
	// The node that runs a recovery may be of a release that counts every limit.
	maps.DeleteFunc(witnessLimits, func(_ uint64, limit *nodepb.WitnessLimit) bool { return !limit.RequiresVerification })
	return &nodepb.InspectedReplica{
		RemainingSealLifetime: int64(r.verifier.computeRemainingSealLifetime()), WitnessLimits: witnessLimits, Uncompared: !r.record.Compared,
		Leading: r.leadership.IsLeader, Verified: r.node != nil, Term: max(r.hardState.Term, r.log.HardState().Term),
		AppliedIndex: r.applied.Index, LastTerm: last.Term, LastIndex: last.Index,
		Voters: configuration.Voters, OutgoingVoters: configuration.OutgoingVoters, SealWitnessId: r.record.Seal.GetWitnessStoreId(),
		FloorTerm: r.record.FloorTerm, FloorIndex: r.record.FloorIndex, OlderCopy: r.verifier.verification != nil && r.host.mark.isOlderCopy.Load(),
	}, index
}

// Retire ends the replica's part in its group unless it has reached epoch, and keeps its log and state. It lasts
// until the replica is removed or replaced, or the host restarts. It reports whether the replica is retired.
func (r *Replica) Retire(epoch uint64) bool {
	r.mutex.Lock()
	if !r.isRetired && r.applied.Index < epoch {
		r.isRetired = true
		r.logger.Warn("retiring a replica of an earlier epoch", "applied_index", r.applied.Index, "epoch", epoch)
	}
	isRetired := r.isRetired
	r.mutex.Unlock()
	if isRetired {
		r.stop()
	}
	return isRetired
}

// IsRetired reports whether Retire has stopped the replica.
func (r *Replica) IsRetired() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRetired
}

// WaitIfRetired returns once a retired replica's calls to its state machine have ended, so those must not call it.
func (r *Replica) WaitIfRetired() {
	if r.IsRetired() {
		r.tasks.Wait()
	}
}

// ReadTail returns the entries from index first on, committed or not, and the highest index that is known to be
// committed. The log can change meanwhile, unless the replica was retired before WaitIfRetired.
func (r *Replica) ReadTail(first uint64) (entries []Entry, commitIndex uint64, err error) {
	if err := r.host.log.WaitDurable(); err != nil {
		return nil, 0, err
	}
	for end := r.log.LastPosition().Index + 1; first < end; {
		stored, err := r.log.ReadEntries(first, end, tailReadBytes)
		if err != nil {
			return nil, 0, fmt.Errorf("read tail: group=%d first_index=%d: %w", r.group, first, err)
		}
		entries, first = append(entries, convertEntries(stored)...), first+uint64(len(stored))
	}
	return entries, max(r.log.HardState().Commit, r.getApplied().Index), nil
}

// ReadRetiredEntries returns a prefix of a retired replica's entries in [first, end), of about maxBytes.
func (r *Replica) ReadRetiredEntries(first, end, maxBytes uint64) ([]Entry, error) {
	stored, err := r.log.ReadEntries(first, end, maxBytes)
	return convertEntries(stored), err
}

// ReadAfter returns the entries of a retired replica that follow index, or nil if the log lacks some or they exceed maxBytes.
func (r *Replica) ReadAfter(index uint64, maxBytes uint64) []Entry {
	lastIndex := r.log.LastPosition().Index
	if index >= lastIndex {
		return nil
	}
	stored, err := r.log.ReadEntries(index+1, lastIndex+1, maxBytes)
	if err != nil || uint64(len(stored)) < lastIndex-index {
		return nil
	}
	return convertEntries(stored)
}

// CreateReplica creates an empty replica unless the store has one. A leader's heartbeat does the same, but the
// first leader of an epoch needs the votes of such replicas.
func (h *Host) CreateReplica(group uint32) error {
	return h.changeLifecycle("create replica", group, func(log *raftlog.Group, record *nodepb.ReplicaRecord) error {
		if h.Replica(group) != nil {
			return nil
		}
		return h.createReplica(log, record, raftlog.Write{})
	})
}

// ReplaceState closes a retired replica's state machine, calls install, and opens the replica again. install must
// atomically and durably store data with a NewEpochState; as after a snapshot, the log then restarts from there.
// An error from install stops the host.
func (h *Host) ReplaceState(retired *Replica, install func() error) error {
	isCurrent := false
	err := h.changeLifecycle("replace state", retired.group, func(log *raftlog.Group, record *nodepb.ReplicaRecord) error {
		if isCurrent = h.Replica(retired.group) == retired; !isCurrent {
			return nil
		}
		retired.tasks.Wait()
		h.replacement.setPrevious(retired.group, retired.InspectWithLog())
		defer h.replacement.setPrevious(retired.group, nil)
		h.unregisterReplica(retired.group)
		if err := retired.machine.Close(); err != nil {
			return err
		}
		if err := h.log.WaitDurable(); err != nil {
			return err
		}
		if err := install(); err != nil {
			return err
		}
		return h.openReplica(log, record)
	})
	if err == nil && !isCurrent {
		return fmt.Errorf("replace state: group=%d: %w", retired.group, ErrStopped)
	}
	return err
}
