package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Every method in this file requires r.mutex, except receiveMessage and flushLocking.

// receiveMessage steps a message that a peer sent in incarnation. The caller flushes after the last message of its batch.
func (r *Replica) receiveMessage(message *raftpb.Message, incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Another stream may have brought a later incarnation since checkIncarnation.
	if r.discardSupersededResponses(); r.checkedIncarnations.supersedes(message.GetFrom(), incarnation) {
		return
	}
	if r.verifier.verification != nil {
		r.verifier.verification.addContact(message.GetFrom())
	}
	switch {
	case !r.mayStep(message):
	case message.GetType() == raftpb.MsgApp:
		r.comparer.receiveAppend(message)
	default:
		r.stepMessage(message)
	}
}

func (r *Replica) mayStep(message *raftpb.Message) bool {
	return r.node != nil && !r.detectDivergence(message) && r.admitMessage(message)
}

func (r *Replica) flushLocking() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flush()
}

// detectDivergence reports whether the replica's history differs from its group's, and then stops it.
func (r *Replica) detectDivergence(message *raftpb.Message) bool {
	if kind := message.GetType(); kind != raftpb.MsgApp && kind != raftpb.MsgHeartbeat || message.GetTerm() < r.hardState.Term {
		return r.isDiverged
	}
	// Until the log has been reset to a snapshot, it may have other entries than the state.
	if applied := (raftlog.Position{Index: r.applied.Index, Term: r.applied.Term}); contradictsApplied(message, applied, r.log.Term) && r.log.Contains(applied) {
		r.markDiverged(fmt.Errorf("leader=%016x term=%d has another entry at or below applied_index=%d", message.GetFrom(), message.GetTerm(), applied.Index))
	}
	return r.isDiverged
}

// admitMessage applies the host's rules to a peer's message, and reports whether Raft may see it.
func (r *Replica) admitMessage(message *raftpb.Message) bool {
	if kind := message.GetType(); (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() >= r.leadership.Term {
		r.elector.silentTicks = 0
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return !r.writer.isInstalling && r.host.log.QueuedBytes() <= maxQueuedLogBytes
	case raftpb.MsgVote:
		return meetsRequiredPosition(message, r.getRequiredPosition())
	case raftpb.MsgPreVote:
		r.commitByPreVote(message)
		return meetsRequiredPosition(message, r.getRequiredPosition()) && r.elector.admitPreVote(message)
	case raftpb.MsgPreVoteResp:
		r.commitByPreVote(message)
		return r.elector.admitPreVoteResponse(message)
	case raftpb.MsgVoteResp:
		r.confirmations.observeVote(message)
	case raftpb.MsgTimeoutNow:
		return r.elector.mayCampaign()
	case raftpb.MsgHeartbeat:
		if rejection := checkHeartbeat(message, r.hardState, r.log.Contains); rejection != nil {
			r.host.sendMessage(r.log, rejection, false)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if message.GetTerm() == r.leadership.Term {
			r.elector.responseTicks[message.GetFrom()] = r.elector.tickCount
			if message.GetType() == raftpb.MsgAppResp {
				r.comparer.hasAccepted[message.GetFrom()] = !message.GetReject()
				r.limitAcknowledgement(message)
			}
		}
		if r.writer.unsyncedWriteCount > 0 && message.GetIndex() > r.log.LastPosition().Index {
			r.host.output.requireLogWrite()
		}
		if hasLostEntries(r.node, message) {
			r.logger.Warn("follower has lost acknowledged entries; starting a new term", "follower", formatStoreID(message.GetFrom()))
			restartTerm(r.node, message.GetFrom())
		}
	default:
	}
	return true
}

// stepMessage ignores Raft's only error for such messages: a response from a store that is no member.
func (r *Replica) stepMessage(message *raftpb.Message) { _ = r.node.Step(message) }

// flush stages everything that Raft has produced, and has another goroutine start it. It never blocks.
func (r *Replica) flush() {
	r.stageOutput()
	r.host.requestFlush()
}

// stageOutput is flush for a caller that calls Host.Flush once it has released r.mutex.
func (r *Replica) stageOutput() {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.mirrorState(&ready)
		for _, message := range deferVoteRequests(ready.Messages) {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.writer.handleStorageAppend(message, ready.MustSync)
			case raft.LocalApplyThread:
				r.applier.queueCommittedEntries(message)
			default:
				r.routeMessage(message)
			}
		}
		r.applier.publishCommittedEntries()
	}
}

// deferVoteRequests moves the vote requests of one Ready to the responses of its log write, which follows them and
// holds the candidate's term. Raft would send them at once, and the other voters alone can elect a candidate. After a
// crash it could then lead the same term again with a shorter log, and one index and term would name two entries.
func deferVoteRequests(messages []*raftpb.Message) []*raftpb.Message {
	var requests []*raftpb.Message
	remaining := messages[:0]
	for _, message := range messages {
		if message.GetType() == raftpb.MsgVote {
			requests = append(requests, message)
			continue
		}
		if message.GetTo() == raft.LocalAppendThread {
			message.Responses = append(message.Responses, requests...)
		}
		remaining = append(remaining, message)
	}
	return remaining
}

func (r *Replica) mirrorState(ready *raft.Ready) {
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		r.hardState = raftlog.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.lastIndex, r.unapplied = ready.Snapshot.GetMetadata().GetIndex(), unappliedEntries{}
		r.configuration = convertConfState(ready.Snapshot.GetMetadata().GetConfState())
		r.publishView()
	}
	if count := len(ready.Entries); count > 0 {
		r.lastIndex = ready.Entries[count-1].GetIndex()
	}
	next := r.leadership
	next.Term = r.hardState.Term
	if ready.SoftState != nil {
		next.LeaderID, next.IsLeader = ready.Lead, ready.RaftState == raft.StateLeader
	}
	if next != r.leadership {
		r.changeLeadership(next)
	}
	r.applier.trackEntries(ready.Entries)
	r.unapplied.append(ready.Entries)
	r.publishLog()
}

func (r *Replica) changeLeadership(next Leadership) {
	r.leadership, r.changeIndex, r.voterChangeIndex, r.applier.publication = next, r.lastIndex, 0, publicationState{}
	r.publishView()
	r.elector.observeLeadership(next)
	clear(r.pins.byFollower)
	clear(r.comparer.hasAccepted)
	r.signalConfigurationWaiters()
	if next.LeaderID != 0 {
		r.host.metrics.leaderChanges.Inc()
	}
	r.applier.queueTask(applyTask{run: func() error {
		r.logger.Info("leadership changed", "term", next.Term, "leader", formatStoreID(next.LeaderID), "is_leader", next.IsLeader)
		r.machine.ObserveLeadership(next)
		return nil
	}})
}

// routeMessage delivers a message that no longer waits for the disk.
func (r *Replica) routeMessage(message *raftpb.Message) {
	switch {
	case isCampaignMessage(message) && !r.elector.mayCampaign():
	case r.isSelf(message.GetTo()):
		r.stepMessage(message)
	case message.GetType() == raftpb.MsgSnap:
		r.snapshotSender.startSnapshotTransfer(message.GetTo(), message.GetTerm())
	case message.GetType() == raftpb.MsgHeartbeat:
		annotateHeartbeat(message, r.log.Term)
		r.host.sendMessage(r.log, message, false)
	case message.GetType() == raftpb.MsgPreVote, message.GetType() == raftpb.MsgPreVoteResp && message.GetReject():
		r.annotatePreVote(message)
		r.host.sendMessage(r.log, message, false)
	case message.GetType() == raftpb.MsgVoteResp:
		r.confirmations.annotateVote(message)
		r.host.sendMessage(r.log, message, false)
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject():
		r.sendAcknowledgement(message)
	case message.GetType() == raftpb.MsgApp:
		if r.isProbingStalledDisk(message.GetTo()) {
			message.Entries = nil
		}
		// No write waits for an append that only carries a new commit index.
		r.host.getPeer(message.GetTo()).appendLink.enqueue(outgoing{
			log: r.log, message: message, previousProposal: r.comparer.findPreviousProposal(message), isDeferrable: len(message.GetEntries()) == 0,
		})
	default:
		r.host.sendMessage(r.log, message, false)
	}
}

// sendAcknowledgement omits most repetitions, which answer the appends that only carry a commit index.
// One per tick remains, in case the original was lost.
func (r *Replica) sendAcknowledgement(message *raftpb.Message) {
	position := raftlog.Position{Index: message.GetIndex(), Term: message.GetTerm()}
	isRepeated := position == r.lastAcknowledged
	if !isRepeated || r.acknowledgementTick != r.elector.tickCount {
		r.lastAcknowledged, r.acknowledgementTick = position, r.elector.tickCount
		r.host.sendMessage(r.log, message, isRepeated || r.writer.isDeliveringSpare)
	}
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		r.writer.acknowledgements.recordResponse(response)
		r.routeMessage(response)
	}
}
