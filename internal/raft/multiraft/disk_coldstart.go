package multiraft

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Voters that all start from backups verify each other, so a state machine may compare its history with evidence from outside
// the group. The host keeps the outcome for as long as a mark or seal proves the disk current.

// silentVoterDelay is how long a verification waits for a silent voter before the compared ones are asked to withdraw their
// comparisons. Safety does not depend on it.
const silentVoterDelay = 3 * time.Second

// IsCompared reports whether the replica is verified, SetCompared was last called with true, and every restart since then has
// resumed by a mark or a seal.
func (r *Replica) IsCompared() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node != nil && r.record.Compared
}

// SetCompared sets the result of IsCompared. It does not wait until that is durable.
func (r *Replica) SetCompared(isCompared bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.storeCompared(isCompared)
}

// storeCompared requires the replica's mutex.
func (r *Replica) storeCompared(isCompared bool) {
	if r.record.Compared == isCompared || r.ctx.Err() != nil {
		return
	}
	r.record.Compared = isCompared
	metadata, err := r.record.MarshalVT()
	if err == nil {
		// A failure of the write stops the host.
		err = r.log.Enqueue(raftlog.Write{Metadata: metadata}, func(error) {})
	}
	if err != nil {
		r.host.fail(err)
	}
}

// HasStartedEmpty reports whether this store has bootstrapped the group, and this process has verified the replica before
// it had or required any entry.
func (r *Replica) HasStartedEmpty() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node != nil && r.verifier.hasStartedEmpty
}

// startVerifiedReplica starts Raft. It requires the replica's mutex.
func (v *diskVerifier) startVerifiedReplica() {
	r := v.replica
	v.hasStartedEmpty = len(r.record.BootstrapVoters) > 0 && max(r.log.LastPosition().Index, r.record.FloorIndex) <= bootstrapPosition.Index
	r.startRaft()
}

// protectsLostWrites reports whether no write that the replica may have lost can vanish unnoticed, however many disks are older. In
// each voter set, either the replies cover every such write that a compared voter still has, or a majority is uncompared. The
// replica may then help to overwrite the write, but no quorum serves before one of that majority has had evidence from outside the
// group. See journal/bug-late-voter-ends-the-wait.md.
func (q *verification) protectsLostWrites() bool {
	if !q.hasColdStarts || q.isResuming {
		return true
	}
	replies, uncompared := q.describeReplies(q.replied), q.listUncomparedStores()
	mayHideWrite := func(storeID uint64) bool {
		return !replies.hasOtherReplied(storeID) || !replies.IsVerified(storeID) || uncompared[storeID]
	}
	// Replies of both rounds show that all of these were uncompared at one time.
	isUncompared := func(storeID uint64) bool {
		return storeID == q.storeID || uncompared[storeID] && (q.round == 0 || q.wasUncompared[storeID])
	}
	sets, _ := q.listVoterSets()
	return !slices.ContainsFunc(sets, func(voters []uint64) bool {
		return !replies.includeAll(voters) && hasMajority(voters, mayHideWrite) && !hasMajority(voters, isUncompared)
	})
}

func (q *verification) listUncomparedStores() map[uint64]bool {
	uncompared := map[uint64]bool{}
	for storeID := range q.replied {
		uncompared[storeID] = q.reports[storeID].GetUncompared()
	}
	return uncompared
}

// trackUnprovenRound notes an incomplete round that has enough replies. It requires the replica's mutex.
func (v *diskVerifier) trackUnprovenRound() {
	if q := v.verification; q.canVerifyWith(q.replied) && (v.unprovenTime.IsZero() || v.unprovenRound != q.round) {
		v.unprovenTime, v.unprovenRound = time.Now(), q.round
		// The end of the verification would do the same, but the other voters may need this one to be uncompared first.
		v.replica.storeCompared(false)
	}
}

// staysUnproven reports whether the current round has had enough replies for silentVoterDelay. It requires the replica's mutex.
func (v *diskVerifier) staysUnproven() bool {
	return !v.unprovenTime.IsZero() && v.unprovenRound == v.verification.round && time.Since(v.unprovenTime) >= silentVoterDelay
}
