package multiraft

import "slices"

// isSpareFollower reports whether a leader of three voters can commit without storeID, which precedes it.
func (r *Replica) isSpareFollower(storeID uint64) bool {
	voters := r.view.Load().voters
	return len(voters) == 3 && r.isSelf(voters[(slices.Index(voters, storeID)+1)%3])
}
