package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// maxQueuedContacts bounds the replicas that wait to be created. A leader repeats its heartbeat, so
// dropping a contact only delays the creation.
const maxQueuedContacts = 64

// bootstrapPosition is the truncated position of a new group. Because the log never contains it, a
// member that joins later starts from a snapshot, and learns the initial configuration from that.
var bootstrapPosition = raftlog.Position{Index: 1, Term: 1}

// leaderContact is a heartbeat for a group of which the store has no replica.
type leaderContact struct {
	group          uint32
	term, leaderID uint64
}

// readRecord returns the group's durable record, which is empty if the store never had a replica.
func readRecord(log *raftlog.Group) (*nodepb.ReplicaRecord, error) {
	record := &nodepb.ReplicaRecord{FormatVersion: formatVersion}
	if err := record.UnmarshalVT(log.Metadata()); err != nil {
		return nil, fmt.Errorf("decode replica record: group=%d: %w", log.ID(), err)
	}
	if record.FormatVersion != formatVersion {
		return nil, fmt.Errorf("decode replica record: group=%d format_version=%d, expected %d", log.ID(), record.FormatVersion, formatVersion)
	}
	return record, nil
}

// commitRecord makes record durable together with write.
func commitRecord(log *raftlog.Group, record *nodepb.ReplicaRecord, write raftlog.Write) (err error) {
	if write.Metadata, err = record.MarshalVT(); err != nil {
		return err
	}
	return log.Commit(write)
}

// HasHadReplica reports whether the data directory has or had a replica of any group.
func (h *Host) HasHadReplica() bool {
	return slices.ContainsFunc(h.log.Groups(), func(log *raftlog.Group) bool { return log.ID() != incarnationGroup && len(log.Metadata()) > 0 })
}

func (h *Host) recoverReplicas() error {
	for _, log := range h.log.Groups() {
		record, err := readRecord(log)
		if err != nil {
			return err
		}
		switch record.Lifecycle {
		case nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_ACTIVE:
			err = h.openReplica(log, record)
		case nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_REMOVING:
			r := newReplica(h, log, record)
			if r.machine, err = h.options.OpenStateMachine(r); err == nil {
				err = r.finishRemoval(record)
			}
			r.cancel()
		case nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_UNSPECIFIED, nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_REMOVED:
		}
		if err != nil {
			return fmt.Errorf("group=%d: %w", log.ID(), err)
		}
	}
	return nil
}

// changeLifecycle runs change exclusively. Its failure stops the host, because the disk may be
// between two steps that only recovery completes.
func (h *Host) changeLifecycle(action string, group uint32, change func(*raftlog.Group, *nodepb.ReplicaRecord) error) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.ctx.Err() != nil {
		return ErrStopped
	}
	log := h.log.Group(group)
	record, err := readRecord(log)
	if err == nil {
		err = change(log, record)
	}
	if err != nil {
		err = fmt.Errorf("%s: group=%d: %w", action, group, err)
		h.fail(err)
	}
	return err
}

// Bootstrap durably creates a replica of a new group. Call it with the same voters on each of them.
// It does nothing if the store has or had a replica. Like any new replica, this one starts once it
// has heard from the other voters.
func (h *Host) Bootstrap(group uint32, voters []uint64) error {
	if err := validateMembers(voters, nil); err != nil {
		return fmt.Errorf("bootstrap: group=%d: %w", group, err)
	}
	if !slices.Contains(voters, h.options.StoreID) {
		return fmt.Errorf("bootstrap: group=%d: voters=%016x, expected to include store_id=%016x", group, voters, h.options.StoreID)
	}
	return h.changeLifecycle("bootstrap", group, func(log *raftlog.Group, record *nodepb.ReplicaRecord) error {
		if record.Lifecycle != nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_UNSPECIFIED {
			return nil
		}
		record.BootstrapVoters = sortUnique(voters)
		hardState := raftlog.HardState{Term: bootstrapPosition.Term, Commit: bootstrapPosition.Index}
		return h.createReplica(log, record, raftlog.Write{HardState: &hardState, Reset: &bootstrapPosition})
	})
}

// runReplicaCreator creates a replica when a leader treats this store as a member. A first voter gets the replica of Bootstrap,
// because an empty one would need every other voter for its verification.
func (h *Host) runReplicaCreator() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case contact := <-h.contacts:
			// A failure has stopped the host.
			if voters := h.options.ListBootstrapVoters(contact.group); len(voters) > 0 {
				_ = h.Bootstrap(contact.group, voters)
			}
			_ = h.changeLifecycle("create replica", contact.group, func(log *raftlog.Group, record *nodepb.ReplicaRecord) error {
				if h.Replica(contact.group) != nil {
					return nil
				}
				if term := log.HardState().Term; contact.term < term {
					// A removed replica may have campaigned past its group's term. Like Raft, the store makes the leader step down.
					h.sendMessage(log, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: &contact.leaderID, Term: &term}, false)
					return nil
				}
				return h.createReplica(log, record, raftlog.Write{})
			})
		}
	}
}

func (h *Host) createReplica(log *raftlog.Group, record *nodepb.ReplicaRecord, write raftlog.Write) error {
	record.Lifecycle = nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_ACTIVE
	if err := commitRecord(log, record, write); err != nil {
		return err
	}
	return h.openReplica(log, record)
}

func (h *Host) openReplica(log *raftlog.Group, record *nodepb.ReplicaRecord) (err error) {
	r := newReplica(h, log, record)
	if r.machine, err = h.options.OpenStateMachine(r); err != nil {
		r.cancel()
		return fmt.Errorf("open state machine: %w", err)
	}
	if err := r.start(); err != nil {
		r.cancel()
		return errors.Join(err, r.machine.Close())
	}
	replicas := maps.Clone(h.getReplicaMap())
	replicas[r.group] = r
	h.replicas.Store(&replicas)
	wakeup.Signal(h.verifierSignal)
	return nil
}

// start joins the log to the state machine's applied state, and starts its verification.
func (r *Replica) start() error {
	applied := r.machine.AppliedState()
	if voters := r.record.BootstrapVoters; applied.Index == 0 && len(voters) > 0 {
		applied = AppliedState{Index: bootstrapPosition.Index, Term: bootstrapPosition.Term, Configuration: Configuration{Voters: voters}}
	}
	if err := reconcileLog(r.log, raftlog.Position{Index: applied.Index, Term: applied.Term}); err != nil {
		return err
	}
	report, err := buildReport(r.log, applied)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.applied, r.configuration, r.applier.readableIndex = applied, applied.Configuration, applied.Index
	context.AfterFunc(r.ctx, r.stop)
	r.verifier.startVerification(report)
	return nil
}

// reconcileLog finishes the installation of a snapshot that a crash interrupted.
func reconcileLog(log *raftlog.Group, applied raftlog.Position) error {
	if log.Contains(applied) {
		return nil
	}
	if firstIndex := log.FirstIndex(); applied.Index < firstIndex-1 {
		return fmt.Errorf("%w: the state machine has applied_index=%d, but the log starts at index=%d", ErrCorrupt, applied.Index, firstIndex)
	}
	hardState := log.HardState()
	if applied.Index <= hardState.Commit {
		return fmt.Errorf("%w: the state machine has applied_index=%d with term=%d, but the log has committed another entry there", ErrCorrupt, applied.Index, applied.Term)
	}
	if hardState.Term < applied.Term {
		hardState = raftlog.HardState{Term: applied.Term}
	}
	hardState.Commit = applied.Index
	return log.Commit(raftlog.Write{HardState: &hardState, Reset: &applied})
}

// RemoveReplica deletes the replica's log and state, if there is one. The store keeps the term, the
// vote and the last log position, so a later replica of the group cannot contradict this one. If the
// group still has this store as a member, its leader creates the replica again. RemoveReplica waits
// for the group's running state machine calls, so they must not call it.
func (h *Host) RemoveReplica(group uint32) error {
	return h.changeLifecycle("remove replica", group, func(log *raftlog.Group, _ *nodepb.ReplicaRecord) error {
		r := h.Replica(group)
		if r == nil {
			return nil
		}
		r.stop()
		r.tasks.Wait()
		reports, err := h.inspectReplicas([]uint32{group})
		if err != nil {
			return err
		}
		record := &nodepb.ReplicaRecord{
			FormatVersion: formatVersion,
			Lifecycle:     nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_REMOVING,
			FloorTerm:     reports[0].LogTerm,
			FloorIndex:    reports[0].LogIndex,
			FinalReport:   reports[0],
		}
		hardState := log.HardState()
		hardState.Commit = 0
		if err := commitRecord(log, record, raftlog.Write{HardState: &hardState, Reset: &raftlog.Position{}}); err != nil {
			return err
		}
		h.unregisterReplica(group)
		return r.finishRemoval(record)
	})
}

// unregisterReplica requires h.lifecycleMutex.
func (h *Host) unregisterReplica(group uint32) {
	replicas := maps.Clone(h.getReplicaMap())
	delete(replicas, group)
	h.replicas.Store(&replicas)
}

func (r *Replica) finishRemoval(record *nodepb.ReplicaRecord) error {
	if err := r.machine.Destroy(); err != nil {
		return fmt.Errorf("destroy state machine: %w", err)
	}
	r.logger.Info("removed replica")
	record.Lifecycle = nodepb.ReplicaLifecycle_REPLICA_LIFECYCLE_REMOVED
	return commitRecord(r.log, record, raftlog.Write{})
}
