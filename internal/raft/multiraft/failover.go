package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Raft avoids split votes by random timeouts, so a failover takes up to twice the election timeout. Here all followers
// campaign as soon as they suspect the leader, and the pre-vote selects one of them by rank. The election therefore starts
// when a majority suspects the leader. If it fails, the random timeouts apply. Every method requires the replica's mutex.

// tickWithLeader starts a failover if the leader has been silent for an election timeout, or its streams have broken. A
// wrong suspicion is harmless unless a majority shares it, because the other voters ignore the pre-vote.
func (e *elector) tickWithLeader() {
	r := e.replica
	leader := r.host.getPeer(r.leadership.LeaderID)
	e.observeLeaderReport(leader.health.Load())
	if e.silentTicks++; e.silentTicks < electionTicks && leader.incomingStreamCount.Load() > 0 {
		return
	}
	// Raft does not see the health reports, so its random timeout learns of the silence only now.
	for range e.silentTicks - 1 {
		r.node.Tick()
	}
	_ = r.node.ForgetLeader() // Raft returns no error for this message.
	if r.stageOutput(); r.configuration.HasVoter(r.host.options.StoreID) {
		e.campaignTicks = failoverTicks
		e.requestPreVotes()
	}
}

// requestPreVotes may be repeated, because it interrupts no real election.
func (e *elector) requestPreVotes() {
	if e.replica.node.BasicStatus().RaftState != raft.StateCandidate {
		_ = e.replica.node.Campaign() // Raft returns no error for this message.
	}
}

// admitPreVote drops the request of a candidate that this campaigning replica outranks. That candidate may have ignored
// this replica's request while it still followed the leader, so the request is repeated at once, though only once per tick.
func (e *elector) admitPreVote(request *raftpb.Message) bool {
	if e.campaignTicks == 0 || request.GetTerm() != e.replica.leadership.Term+1 || e.replica.node.BasicStatus().RaftState != raft.StatePreCandidate ||
		!e.mayCampaign() {
		return true
	}
	if !e.outranksCandidate(request) {
		e.yieldTicks = preVoteYieldTicks
		return true
	}
	if e.repeatTick != e.tickCount {
		e.repeatTick = e.tickCount
		e.requestPreVotes()
	}
	return false
}

// admitPreVoteResponse drops a grant while a candidate of higher rank campaigns. Of more than three voters, those of lower rank
// can be a majority for each of several candidates, which would then split the votes.
func (e *elector) admitPreVoteResponse(response *raftpb.Message) bool {
	return response.GetReject() || e.campaignTicks == 0 || e.yieldTicks == 0
}

// outranksCandidate prefers the newer log, and then a store that is not on probation. The remaining order alternates between
// the groups, so that the leaderships of a failed store spread over the others.
func (e *elector) outranksCandidate(request *raftpb.Message) bool {
	r := e.replica
	if own, other := r.log.LastPosition(), (raftlog.Position{Index: request.GetIndex(), Term: request.GetLogTerm()}); own != other {
		return other.IsOlderThan(own)
	}
	if other := r.host.getHealth(request.GetFrom()); other != nil && other.isOnProbation != r.host.health.Load().isOnProbation {
		return other.isOnProbation
	}
	return (r.host.options.StoreID < request.GetFrom()) == (r.group%2 == 0)
}
