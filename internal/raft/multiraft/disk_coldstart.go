package multiraft

import "github.com/tessaly/registry/internal/raft/raftlog"

// Voters that all start from backups verify each other, so a state machine may compare its history with evidence from outside
// the group. The host keeps the outcome for as long as a mark or seal proves the disk current.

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
