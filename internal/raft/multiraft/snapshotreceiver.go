package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
)

// snapshotReceiver stages and installs a leader's snapshot, one at a time.
type snapshotReceiver struct {
	replica     *Replica
	isReceiving bool
	timeout     progressTimeout
	// restoredIndex is the index of the latest snapshot that Raft has accepted.
	restoredIndex uint64
}

func (s *snapshotReceiver) receiveSnapshot(first *nodepb.RaftSnapshotChunk, receive func() (*nodepb.RaftSnapshotChunk, error)) error {
	r := s.replica
	if r.host.health.Load().syncLatency > r.host.options.SnapshotTimeout {
		return errors.New("the store's disk is stalled")
	} else if r.host.options.IsDiskFull() {
		return errors.New("the store's disk is full")
	}
	slots := r.host.incomingSnapshots.slots
	if first.IsUrgent {
		slots = r.host.incomingSnapshots.urgentSlots
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	default:
		return fmt.Errorf("the store is already receiving %d snapshots", cap(slots))
	}
	applied := convertAppliedState(first.Applied)
	if err := s.beginReceiving(first.Term, applied); err != nil {
		return err
	}
	defer s.endReceiving()
	if !s.waitForCommittedEntries() {
		return ErrStopped
	}
	sink, err := r.machine.CreateSnapshotSink(applied)
	if err != nil {
		return err
	}
	if err := s.copyChunks(sink, receive); err != nil {
		sink.Abort()
		return err
	}
	finished := s.offerSnapshot(first, applied, sink)
	if !<-finished {
		sink.Abort()
	}
	return r.ctx.Err()
}

func (s *snapshotReceiver) beginReceiving(term uint64, applied AppliedState) error {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.node == nil:
		return errors.New("the replica is unverified or stopped")
	case s.isReceiving:
		return errors.New("the replica is already receiving a snapshot")
	case term < max(r.hardState.Term, applied.Term, 1) || applied.Index == 0:
		return fmt.Errorf("term=%d snapshot_index=%d snapshot_term=%d, but the replica has term=%d", term, applied.Index, applied.Term, r.hardState.Term)
	}
	s.isReceiving = true
	r.tasks.Add(1)
	return nil
}

// waitForCommittedEntries returns true once the state machine has every entry that is now known to be committed.
// Raft would skip the rest when it accepts a snapshot, and the state machine could not save them.
func (s *snapshotReceiver) waitForCommittedEntries() bool {
	r := s.replica
	commitIndex := r.Status().CommitIndex
	for r.getApplied().Index < commitIndex {
		if !wakeup.Sleep(r.ctx, r.host.tickInterval) {
			return false
		}
	}
	return true
}

func (s *snapshotReceiver) endReceiving() {
	r := s.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.isReceiving = false
	r.tasks.Done()
}

// copyChunks receives on a second goroutine, because a replica that stops cannot interrupt receive.
// That goroutine ends with the call at the latest.
func (s *snapshotReceiver) copyChunks(sink SnapshotSink, receive func() (*nodepb.RaftSnapshotChunk, error)) error {
	h := s.replica.host
	ctx, cancel := context.WithCancelCause(s.replica.ctx)
	defer cancel(nil)
	chunks := make(chan []byte)
	go func() {
		for ctx.Err() == nil {
			timer := s.timeout.startTimer(h, func(timeout time.Duration) { cancel(fmt.Errorf("the leader sent no data within timeout=%s", timeout)) })
			chunk, err := receive()
			if timer.Stop(); err == nil {
				err = h.incomingSnapshots.waitForBytes(ctx, len(chunk.Data), chunk.IsUrgent)
			}
			if err != nil {
				cancel(err)
				return
			}
			select {
			case chunks <- chunk.Data:
			case <-ctx.Done():
			}
		}
	}()
	for {
		select {
		case chunk := <-chunks:
			if err := sink.Write(chunk); err != nil {
				return err
			}
		case <-ctx.Done():
			if cause := context.Cause(ctx); !errors.Is(cause, io.EOF) {
				return cause
			}
			s.timeout.reset()
			return nil
		}
	}
}

// offerSnapshot lets Raft decide whether the staged snapshot is still needed. The result receives
// whether sink.Commit was called.
func (s *snapshotReceiver) offerSnapshot(first *nodepb.RaftSnapshotChunk, applied AppliedState, sink SnapshotSink) <-chan bool {
	r := s.replica
	finished := make(chan bool, 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.node != nil {
		r.stepMessage(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &first.Header.FromStoreId, To: &first.Header.ToStoreId,
			Term: &first.Term, Snapshot: describeSnapshot(applied),
		})
		r.flush()
	}
	if r.node == nil || !r.writer.isInstalling {
		finished <- false
		return finished
	}
	r.applier.queueTask(applyTask{finished: finished, run: func() error { return s.installSnapshot(applied, sink) }})
	r.host.requestFlush()
	return finished
}

// installSnapshot runs on the applier.
func (s *snapshotReceiver) installSnapshot(applied AppliedState, sink SnapshotSink) error {
	r := s.replica
	if err := sink.Commit(); err != nil {
		return fmt.Errorf("install snapshot: index=%d: %w", applied.Index, err)
	}
	r.host.metrics.installedSnapshots.Inc()
	r.logger.Info("installed snapshot", "index", applied.Index)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	deferred := r.writer.deferredAppends
	r.applied, r.writer.isInstalling, r.writer.deferredAppends = applied, false, nil
	if r.node != nil {
		for _, pending := range deferred {
			r.writer.submitAppend(pending)
		}
	}
	return nil
}
