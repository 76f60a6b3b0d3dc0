package store

import (
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// finishWithoutEntry finishes jobs whose evaluation produced no entry. What they read was current if this store
// still led the shard afterwards, and may be revealed once it is released. It requires l.mutex, and does not wait.
func (l *leader) finishWithoutEntry(jobs []*job) {
	sequence, shard := l.position.GetSequence(), l.replica.shard
	go func() {
		confirmed := make(chan bool, 1)
		// Like a commit, this counts replicas in their cold-start wait, whose end may depend on the vault's merge of revocations.
		claims := []multiraft.Claim{{Group: GetGroup(shard), Term: l.term, IsComparison: true}}
		err := l.replica.store.confirmLeadership(claims, func(outcomes []multiraft.Confirmation) { confirmed <- outcomes[0].Confirmed })
		if err != nil || !<-confirmed || l.releasedSequence.waitUntil(l.ctx, func(released uint64) bool { return released >= sequence }) != nil {
			err = buildNotLeaderError(shard)
		}
		finishJobs(jobs, err)
	}()
}
