package multiraft

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// snapshotSender sends a leader's state to the followers that its log cannot bring up to date.
type snapshotSender struct {
	replica *Replica
	timeout progressTimeout

	reservationMutex sync.Mutex
	// reserved holds the transfers on which the group counts for a quorum.
	reserved []*snapshotTransfer
}

// startSnapshotTransfer requires the replica's mutex. Raft pauses replication to the follower until the report.
func (s *snapshotSender) startSnapshotTransfer(followerID, term uint64) {
	r := s.replica
	r.tasks.Go(func() {
		result := raft.SnapshotFinish
		if err := s.sendSnapshot(followerID, term); err != nil {
			result = raft.SnapshotFailure
			if wakeup.Sleep(r.ctx, r.host.options.ElectionTimeout) {
				r.logger.Warn("snapshot transfer failed", "follower", formatStoreID(followerID), "error", err)
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.flush(); r.isLeading(term) {
			r.node.ReportSnapshot(followerID, result)
			r.flush()
		}
	})
}

func (s *snapshotSender) sendSnapshot(followerID, term uint64) error {
	r := s.replica
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	transfer := &snapshotTransfer{sender: s, ctx: ctx, cancel: cancel, followerID: followerID, term: term}
	go transfer.watchGroup()
	slots, err := transfer.acquireSlot()
	if err != nil {
		return err
	}
	// A read of a stalled disk cannot be interrupted, and must not keep the slot.
	releaseSlot := sync.OnceFunc(func() { <-slots })
	context.AfterFunc(ctx, releaseSlot)
	source, applied, err := s.openSnapshot(transfer)
	if err == nil {
		err = errors.Join(transfer.sendChunks(applied, source), source.Close())
	}
	releaseSlot()
	if err == nil {
		err = transfer.waitForInstallation()
	}
	if transfer.finishPin(err == nil); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s.timeout.reset()
	r.host.metrics.sentSnapshots.Inc()
	r.logger.Info("sent snapshot", "follower", formatStoreID(followerID), "index", applied.Index, "urgent", slots == r.host.outgoingSnapshots.urgentSlots)
	return nil
}

// openSnapshot runs on the applier, where the state machine's state is exactly r.applied.
func (s *snapshotSender) openSnapshot(transfer *snapshotTransfer) (source SnapshotSource, applied AppliedState, err error) {
	r := s.replica
	finished := make(chan bool, 1)
	r.mutex.Lock()
	if !r.isLeading(transfer.term) {
		r.mutex.Unlock()
		return nil, applied, ErrNotLeader
	}
	r.applier.queueTask(applyTask{finished: finished, run: func() error {
		applied = transfer.startPin()
		source, err = r.machine.OpenSnapshot()
		return nil
	}})
	r.mutex.Unlock()
	r.host.Flush()
	if !<-finished {
		return nil, applied, ErrStopped
	}
	return source, applied, err
}
