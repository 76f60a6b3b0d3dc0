package multiraft

import (
	"runtime"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// A process whose CPUs are saturated reads its peers' messages late, but its ticker still fires on time. It would
// start elections, or step down, although no store has failed, and each election adds to the overload. So a tick
// counts toward those timeouts only if the run queue has turned over since the last one that counted.

// runQueueProbe passes a goroutine through the run queue. The zero value is ready to use.
type runQueueProbe struct{ isQueued atomic.Bool }

// isStarved reports whether the previous probe still waits, and otherwise starts the next one.
func (p *runQueueProbe) isStarved() bool {
	if p.isQueued.Swap(true) {
		return true
	}
	go func() {
		// A new goroutine runs next, but one that yields waits behind all others.
		runtime.Gosched()
		p.isQueued.Store(false)
	}()
	return false
}

// sendHeartbeats replaces a tick that does not count. The followers may not be starved, and must go on hearing
// from their leader. A follower may again repeat its last acknowledgement, in case that was lost.
func (r *Replica) sendHeartbeats() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastAcknowledged = raftlog.Position{}
	if r.flush(); r.node != nil && r.leadership.IsLeader {
		// Raft accepts a local message only from one of its local threads.
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		r.flush()
	}
}
