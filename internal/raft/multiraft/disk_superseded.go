package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A store's new incarnation is verified by a majority, which need not include a candidate or leader that has counted a response
// of the earlier one. That promise is then forgotten. Any quorum includes a member of the majority, whose response brings the new
// incarnation with it, so the earlier responses are discarded before that response is counted.

// supersedes reports whether a later incarnation of the store is known.
func (k *KnownIncarnations) supersedes(storeID, incarnation uint64) bool {
	return incarnation != 0 && incarnation < k.ByStoreID[storeID]
}

// discardSupersededResponses ends the term if Raft may have counted a vote, or an acknowledgement above the commit index, of
// a store that has started another incarnation since the last call. Raft has no other way to forget either. It requires r.mutex.
func (r *Replica) discardSupersededResponses() {
	previous, known := r.checkedIncarnations, r.host.GetKnownIncarnations()
	if r.checkedIncarnations = known; previous == known || previous == nil || r.node == nil {
		return
	}
	status, supersededID := r.node.BasicStatus(), uint64(0)
	r.node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasVote, hasMatch := status.RaftState == raft.StateCandidate, status.RaftState == raft.StateLeader && progress.Match > status.GetCommit()
		if (hasVote || hasMatch) && !r.isSelf(storeID) && known.supersedes(storeID, previous.ByStoreID[storeID]) {
			supersededID = storeID
		}
	})
	if supersededID != 0 {
		r.logger.Info("a store with counted responses has a new incarnation; starting a new term", "store", formatStoreID(supersededID))
		restartTerm(r.node, supersededID)
		r.stageOutput()
	}
}

// discardSupersededConfirmations forgets the confirmations of each store that has started another incarnation during the round.
func (r *confirmationRound) discardSupersededConfirmations(known *KnownIncarnations) {
	previous := r.checkedIncarnations
	if r.checkedIncarnations = known; previous == known {
		return
	}
	for storeID, incarnation := range previous.ByStoreID {
		if known.supersedes(storeID, incarnation) {
			for i := range r.claims {
				r.claims[i].confirmers &^= r.claims[i].getVoterBit(storeID)
			}
		}
	}
}
