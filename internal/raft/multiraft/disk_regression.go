package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// etcd raft assumes that a member never loses what it has acknowledged. The functions in this file
// let a replica whose disk is an older copy take part safely and catch up. They perform no I/O.

// meetsRequiredPosition reports whether the candidate's log is at least as new as required.
func meetsRequiredPosition(request *raftpb.Message, required raftlog.Position) bool {
	return !raftlog.Position{Index: request.GetIndex(), Term: request.GetLogTerm()}.IsOlderThan(required)
}

// isCampaignMessage reports whether message is a pre-vote request or the candidate's pre-vote for
// itself. Dropping those keeps a replica from campaigning while its election timer still runs, which
// it must for the replica to stop supporting a dead leader.
func isCampaignMessage(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote ||
		message.GetType() == raftpb.MsgPreVoteResp && message.GetTo() == message.GetFrom()
}

// annotateHeartbeat adds the term of the commit index, or withdraws that index if the leader's
// durable log does not have it.
func annotateHeartbeat(heartbeat *raftpb.Message, getTerm func(index uint64) (uint64, error)) {
	if term, err := getTerm(heartbeat.GetCommit()); err == nil {
		heartbeat.LogTerm = &term
	} else {
		heartbeat.Commit = nil
	}
}

// checkHeartbeat withdraws a commit index that names an entry which the follower does not have. Raft
// would panic on it, or commit a different entry of that index. The result, if not nil, is a
// rejection that tells the leader of the loss.
func checkHeartbeat(heartbeat *raftpb.Message, state raftlog.HardState, contains func(raftlog.Position) bool) *raftpb.Message {
	committed := raftlog.Position{Index: heartbeat.GetCommit(), Term: heartbeat.GetLogTerm()}
	if heartbeat.GetTerm() < state.Term || committed.Index <= state.Commit || contains(committed) {
		return nil
	}
	heartbeat.Commit = nil
	return &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: heartbeat.To, To: heartbeat.From, Term: heartbeat.Term,
		Index: &committed.Index, Reject: new(true), RejectHint: &state.Commit,
	}
}

// contradictsApplied reports whether a leader's append or heartbeat names another entry at an index that the follower
// has applied. Raft compares nothing below its commit index: it would acknowledge entries that it does not have.
// getTerm may fail only for a truncated index.
func contradictsApplied(message *raftpb.Message, applied raftlog.Position, getTerm func(index uint64) (uint64, error)) bool {
	contradicts := func(index, term uint64) bool {
		if index > applied.Index || term == 0 {
			return false
		}
		if own, err := getTerm(index); err == nil {
			return own != term
		}
		return term > applied.Term
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		return contradicts(message.GetCommit(), message.GetLogTerm())
	}
	return contradicts(message.GetIndex(), message.GetLogTerm()) ||
		slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return contradicts(entry.GetIndex(), entry.GetTerm()) })
}

// hasLostEntries reports whether response tells this leader that a follower's log ends before an
// index that the follower has acknowledged.
func hasLostEntries(node *raft.RawNode, response *raftpb.Message) bool {
	if !response.GetReject() {
		return false
	}
	if status := node.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != response.GetTerm() {
		return false
	}
	hasLost := false
	node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasLost = hasLost || storeID == response.GetFrom() && response.GetRejectHint() < progress.Match
	})
	return hasLost
}

// stepDown makes a leader a follower in the next term, as a response from memberID in that term would.
func stepDown(node *raft.RawNode, memberID uint64) {
	term := node.BasicStatus().GetTerm() + 1
	// Step fails only for a sender that is no member.
	_ = node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &memberID, Term: &term})
}

// restartTerm makes a leader stand for election again at once. Only a new term makes Raft forget a
// follower's acknowledgements.
func restartTerm(node *raft.RawNode, memberID uint64) {
	stepDown(node, memberID)
	// A follower accepts this message from anyone.
	_ = node.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
}
