package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/follow"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

// replica is the multiraft.StateMachine of one shard. It handles a committed entry in two stages. Apply
// verifies the hash chain and publishes the entry to the gateways, and the applier writes it to the state
// database later. A stalled database therefore delays no release until the applier's queue is full.
type replica struct {
	store  *Store
	shard  uint32
	raft   *multiraft.Replica
	logger *slog.Logger

	initialRaftState multiraft.AppliedState
	// committed is the state after the first stage. The values that it points to never change.
	committed atomic.Pointer[storepb.AppliedState]
	// published is the state after the latest Publish, or nil. It counts only while it is ahead of committed.
	published atomic.Pointer[storepb.AppliedState]
	applier   *applier
	decoded   proposalCache
	// logTail follows committed.
	logTail *follow.LogTail
	// leader is set while this store leads the shard and has applied the inherited log.
	leader atomic.Pointer[leader]
	// servingTime is the monotonic time at which the led term's first entry committed, or its leader could last take
	// a write. It is zero outside such a term.
	servingTime atomic.Int64

	// snapshotIndex is the index of the last snapshot installed by this process.
	snapshotIndex          atomic.Uint64
	installedSnapshotCount atomic.Uint64
	retention              retention
	// earlySweepEndTime is the monotonic time until which the shard counts as short of index memory.
	earlySweepEndTime atomic.Int64
	// proposals includes every proposal of committed that this process has applied and the log retains.
	proposals proposalIndex

	// isOffChain is set from a proposal that does not continue the replica's history until one does.
	isOffChain atomic.Bool
	// coldStartWait is set from startColdStartWait until the replica has proved its history.
	coldStartWait atomic.Pointer[coldStartWait]
	// termProof describes the last call of isTermProven that has returned true.
	termProof atomic.Pointer[termProof]

	// Only the group's goroutine uses the remaining fields. ledTerm is zero unless the store leads.
	ledTerm          uint64
	confirmationTime time.Duration
	// acceptedTerm is the term of the last proposal that this process has accepted, or zero.
	acceptedTerm uint64
	// stopLeader ends the goroutine of the led term and waits for it. It is nil if there is none.
	stopLeader func()
}

func openReplica(store *Store, shard uint32, raft *multiraft.Replica) (*replica, error) {
	r := &replica{store: store, shard: shard, raft: raft, logger: store.options.Logger.With("shard", shard)}
	state, err := store.db.ReadAppliedState(shard)
	if errors.Is(err, statedb.ErrShardNotFound) {
		state, err = &storepb.AppliedState{Position: logentry.GenesisPosition(store.options.ClusterID, shard)}, nil
	} else if err == nil {
		err = r.initialRaftState.UnmarshalBinary(state.GetRaftState())
	}
	if err != nil {
		return nil, fmt.Errorf("open replica: shard=%d: %w", shard, err)
	}
	r.proposals.reset(state.GetIndex() + 1)
	r.committed.Store(state)
	r.logTail = follow.NewLogTail(r.decoded.followProposal, decodeProposalEntries)
	r.logTail.Reset(state.GetIndex(), state.GetPosition())
	r.applier = startApplier(store, shard, state)
	return r, nil
}

// canServe reports whether the replica has state that is known not to be an older copy, of an earlier epoch or divergent.
func (r *replica) canServe() bool {
	return r.applier.applied.get().GetIndex() >= max(r.store.options.Topology.GetShardEpoch(r.shard), 1) && r.raft.IsVerified() && !r.isOffChain.Load()
}

// AppliedState implements multiraft.StateMachine.
func (r *replica) AppliedState() multiraft.AppliedState { return r.initialRaftState }

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(raftEntries []multiraft.Entry, raftState multiraft.AppliedState) error {
	var entries []*logentry.Entry
	for _, raftEntry := range raftEntries {
		if raftEntry.Term > r.ledTerm {
			// The report of the new term may come later. An old leader does not know the leases of a newer
			// one, so it must never release that one's entries.
			r.endTerm()
		}
		accepted, err := r.commitEntry(raftEntry)
		if err != nil {
			return fmt.Errorf("apply: shard=%d index=%d: %w", r.shard, raftEntry.Index, err)
		}
		if entries == nil {
			entries = slices.Clip(accepted)
		} else {
			entries = append(entries, accepted...)
		}
		if position := r.committed.Load().GetPosition(); raftEntry.Configuration != nil {
			r.logTail.Reset(raftEntry.Index, position)
		} else {
			r.logTail.Commit(raftEntry.Index, raftEntry.Term, accepted, position)
		}
	}
	r.decoded.removeCommitted(raftState.Term, r.committed.Load().GetPosition().GetSequence())
	state, err := r.buildAppliedState(raftState, r.committed.Load().GetPosition())
	if err != nil {
		return err
	}
	if r.ledTerm != 0 && r.ledTerm == raftState.Term && r.stopLeader == nil {
		r.startLeader(raftState.Index)
	}
	return r.applier.enqueueWrite(entries, state)
}

// commitEntry is the first stage for one Raft entry. It returns the entries that extend the history.
func (r *replica) commitEntry(raftEntry multiraft.Entry) ([]*logentry.Entry, error) {
	previous := r.committed.Load()
	next := &storepb.AppliedState{Index: raftEntry.Index, Position: previous.GetPosition(), SkippedIndexes: previous.GetSkippedIndexes()}
	if len(raftEntry.Data) == 0 {
		r.committed.Store(next)
		return nil, nil
	}
	running := r.leader.Load()
	entries, position, err := r.decoded.followProposal(previous.GetPosition(), raftEntry.Term, raftEntry.Data)
	switch {
	case err == nil:
		next.Position, r.acceptedTerm = position, raftEntry.Term
		r.isOffChain.Store(false)
		r.proposals.addRange(proposalRange{raftEntry.Index, previous.GetPosition().GetSequence() + 1, position.GetSequence() + 1})
	case errors.Is(err, errTermMismatch), errors.Is(err, logentry.ErrChainMismatch) && running == nil:
		r.logger.Warn("skipped proposal", "index", raftEntry.Index, "error", err)
		r.store.metrics.skippedProposals.Inc()
		if errors.Is(err, logentry.ErrChainMismatch) {
			r.observeChainMismatch(raftEntry, err)
		}
		next.SkippedIndexes = append(slices.Clone(next.GetSkippedIndexes()), raftEntry.Index)
	default:
		// A running leader whose own proposal breaks the chain has wrong in-flight state, and must stop.
		return nil, err
	}
	r.recordHistoryGrowth(entries)
	r.committed.Store(next)
	if running != nil && len(entries) > 0 && raftEntry.Index > r.published.Load().GetIndex() {
		running.publisher.Commit(entries, position)
	}
	return entries, nil
}

// observeChainMismatch handles a committed proposal that does not continue the replica's history. Within a term the
// cause may be a faulty leader, which stops, and whose successor continues the history. But a term's first proposal
// follows its leader's applied state, so then that state differs from this replica's.
func (r *replica) observeChainMismatch(raftEntry multiraft.Entry, err error) {
	r.isOffChain.Store(true)
	if r.acceptedTerm != 0 && r.acceptedTerm != raftEntry.Term {
		r.raft.MarkDiverged(fmt.Errorf("index=%d term=%d: %w", raftEntry.Index, raftEntry.Term, err))
	}
}

// IsOffChain reports whether the latest proposal of a shard's group did not continue the history of this store's replica.
func (s *Store) IsOffChain(group uint32) bool {
	found := s.getReplica(group - GetGroup(0))
	return found != nil && found.isOffChain.Load()
}

// Publish implements multiraft.Publisher. The log and the state database remain behind until Apply, as they
// are on a follower.
func (r *replica) Publish(raftEntries []multiraft.Entry) error {
	running, state := r.leader.Load(), r.getNewestState()
	if running == nil || running.term != raftEntries[0].Term || raftEntries[0].Index != state.GetIndex()+1 {
		return nil
	}
	position := state.GetPosition()
	for _, raftEntry := range raftEntries {
		var entries []*logentry.Entry
		if len(raftEntry.Data) > 0 {
			var err error
			if entries, position, err = r.decoded.followProposal(position, raftEntry.Term, raftEntry.Data); err != nil {
				return nil //nolint:nilerr // Apply decides what becomes of this entry.
			}
		}
		r.published.Store(&storepb.AppliedState{Index: raftEntry.Index, Position: position})
		if len(entries) > 0 {
			running.publisher.Commit(entries, position)
		}
	}
	return nil
}

// getNewestState returns the later of committed and published. On the leader, it covers every released write.
func (r *replica) getNewestState() *storepb.AppliedState {
	committed, published := r.committed.Load(), r.published.Load()
	if published.GetIndex() > committed.GetIndex() {
		return published
	}
	return committed
}

func (r *replica) buildAppliedState(raftState multiraft.AppliedState, position *logentry.Position) (*storepb.AppliedState, error) {
	encoded, err := raftState.MarshalBinary()
	if err != nil {
		return nil, fmt.Errorf("encode Raft state: shard=%d index=%d: %w", r.shard, raftState.Index, err)
	}
	skipped := r.committed.Load().GetSkippedIndexes()
	if len(skipped) > 0 {
		truncatedCount, _ := slices.BinarySearch(skipped, r.raft.FirstIndex())
		skipped = skipped[truncatedCount:]
	}
	return &storepb.AppliedState{Index: raftState.Index, RaftState: encoded, Position: position, SkippedIndexes: skipped}, nil
}

// ObserveLeadership implements multiraft.StateMachine.
func (r *replica) ObserveLeadership(leadership multiraft.Leadership) {
	if leadership.IsLeader && leadership.Term == r.ledTerm {
		return
	}
	r.endTerm()
	if leadership.IsLeader {
		// The age is read first, so that a pause between the two readings makes the time later.
		age := r.raft.ReadConfirmationAge()
		r.ledTerm, r.confirmationTime = leadership.Term, r.store.options.Clock.Monotonic()-age
	}
}

// startLeader runs the led term once the applier has reached index, the first of that term or a later one.
func (r *replica) startLeader(index uint64) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	r.stopLeader = func() {
		cancel()
		<-done
	}
	term, confirmationTime := r.ledTerm, r.confirmationTime
	r.recordServingTime()
	go func() {
		defer close(done)
		if r.applier.waitUntil(ctx, func(state *storepb.AppliedState) bool { return state.GetIndex() >= index }) != nil {
			return
		}
		if err := r.runLeader(ctx, term, confirmationTime); err != nil {
			r.store.stop(fmt.Errorf("lead shard=%d term=%d: %w", r.shard, term, err))
		}
	}()
}

func (r *replica) endTerm() {
	if r.stopLeader != nil {
		r.stopLeader()
	}
	r.ledTerm, r.stopLeader = 0, nil
	r.servingTime.Store(0)
}

// TruncatableIndex implements multiraft.StateMachine.
func (r *replica) TruncatableIndex() uint64 { return r.retention.truncatableIndex.Load() }

// Close implements multiraft.StateMachine. Entries that are still queued stay in the Raft log.
func (r *replica) Close() error {
	r.store.removeReplica(r.shard)
	r.endTerm()
	r.applier.stop()
	return nil
}

// Destroy implements multiraft.StateMachine.
func (r *replica) Destroy() error {
	err := errors.Join(r.Close(), r.store.db.RemoveShard(r.shard))
	if r.raft.IsRetired() {
		return err
	}
	return errors.Join(err, r.removeSavedEntries())
}
