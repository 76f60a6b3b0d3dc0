package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// storageAppend is a log write with the messages that may be delivered once it is durable.
type storageAppend struct {
	write     raftlog.Write
	responses []*raftpb.Message
	// Of a follower's entries, either isSpare is set, or leader.pendingAcknowledgementCount includes them.
	isSpare bool
	leader  *peer
}

// logWriter passes a replica's writes to the log, and delivers their responses in order once they are durable.
// Its methods require the replica's mutex, except finishAppend.
type logWriter struct {
	replica *Replica
	// unsyncedWriteCount counts the log writes whose responses have not been delivered.
	unsyncedWriteCount int
	// isInstalling lasts from Raft's acceptance of a snapshot until the state machine has committed
	// it. The group's log writes wait in deferredAppends meanwhile, so the log is never ahead of the state.
	isInstalling    bool
	deferredAppends []storageAppend
	// isDeliveringSpare is set while the responses of a spare follower's write are delivered.
	isDeliveringSpare bool
	acknowledgements  acknowledgements
}

// handleStorageAppend writes only what Raft requires to be durable. A new commit index alone waits
// for the group's next write.
func (w *logWriter) handleStorageAppend(message *raftpb.Message, mustSync bool) {
	pending := storageAppend{responses: message.GetResponses()}
	if mustSync || message.Snapshot != nil {
		pending.write = raftlog.Write{HardState: new(w.replica.hardState), Entries: message.GetEntries()}
	}
	if message.Snapshot != nil {
		metadata := message.Snapshot.GetMetadata()
		pending.write.Reset = &raftlog.Position{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
		w.isInstalling, w.replica.snapshotReceiver.restoredIndex = true, metadata.GetIndex()
	}
	if w.isInstalling {
		w.deferredAppends = append(w.deferredAppends, pending)
		return
	}
	w.submitAppend(pending)
}

func (w *logWriter) submitAppend(pending storageAppend) {
	r := w.replica
	if pending.write.HardState == nil && (w.unsyncedWriteCount == 0 || len(pending.responses) == 0) {
		r.deliverResponses(pending.responses)
		return
	}
	w.unsyncedWriteCount++
	output, leaderID := &r.host.output, r.leadership.LeaderID
	isAppend := !r.leadership.IsLeader && leaderID != 0 && len(pending.write.Entries) > 0
	pending.isSpare = isAppend && output.expectsFrame() && r.configuration.isSpareFollower(leaderID, r.host.options.StoreID, r.host.isResponsiveFollower)
	if isAppend && !pending.isSpare {
		pending.leader = r.host.getPeer(leaderID)
		pending.leader.pendingAcknowledgementCount.Add(1)
	}
	if err := r.log.Stage(pending.write, func(err error) { w.finishAppend(pending, err) }); err != nil {
		r.host.fail(err)
	}
	if pending.isSpare {
		output.addSpareWrite()
	} else {
		output.addLogWrite(r.leadership.IsLeader && !r.configuration.HasQuorum(r.isSelf))
	}
}

// finishAppend runs on the log's writer, which then calls Host.Flush. After a failure the count of
// unsynced writes stays above zero, so no later response is delivered either.
func (w *logWriter) finishAppend(finished storageAppend, err error) {
	r := w.replica
	if finished.leader != nil {
		finished.leader.pendingAcknowledgementCount.Add(-1)
	}
	if err != nil {
		r.host.fail(err)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w.unsyncedWriteCount--
	if r.node != nil {
		w.isDeliveringSpare = finished.isSpare
		r.deliverResponses(finished.responses)
		w.isDeliveringSpare = false
		r.stageOutput()
	}
}
