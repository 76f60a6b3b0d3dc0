package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// maxConcurrentSnapshots bounds the snapshots that a store sends, and separately those it receives.
const maxConcurrentSnapshots = 2

// snapshotBurstBytes may pass a snapshot limiter at once.
const snapshotBurstBytes = 256 << 10

func newSnapshotLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, snapshotBurstBytes)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), snapshotBurstBytes)
}

// waitForBytes returns once limiter allows byteCount more bytes.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= snapshotBurstBytes {
		if err := limiter.WaitN(ctx, min(byteCount, snapshotBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}

// snapshotState tracks the snapshot that a follower receives.
type snapshotState struct {
	isReceiving bool
	// isInstalling lasts from Raft's acceptance of the snapshot until the state machine has committed
	// it. The group's log writes wait in heldAppends meanwhile, so the log is never ahead of the state.
	isInstalling bool
	heldAppends  []storageAppend
	// restoredIndex is the index of the latest snapshot that Raft has accepted.
	restoredIndex uint64
}

// startSnapshotTransfer requires r.mutex. Raft pauses replication to the follower until the report.
func (r *Replica) startSnapshotTransfer(followerID, term uint64) {
	r.tasks.Go(func() {
		result := raft.SnapshotFinish
		if err := r.sendSnapshot(followerID, term); err != nil {
			result = raft.SnapshotFailure
			if sleepContext(r.ctx, r.host.options.ElectionTimeout) {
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

func (r *Replica) sendSnapshot(followerID, term uint64) error {
	select {
	case r.host.outgoingSnapshots <- struct{}{}:
		defer func() { <-r.host.outgoingSnapshots }()
	case <-r.ctx.Done():
		return ErrStopped
	}
	source, applied, err := r.openSnapshot(term)
	if err != nil {
		return err
	}
	first := &nodepb.RaftSnapshotChunk{Header: r.host.newHeader(followerID), Group: r.group, Term: term, Applied: applied.toProto()}
	if err := errors.Join(r.streamSnapshot(first, source), source.Close()); err != nil {
		return err
	}
	r.host.metrics.sentSnapshots.Inc()
	r.logger.Info("sent snapshot", "follower", formatStoreID(followerID), "index", applied.Index)
	return nil
}

// openSnapshot runs on the applier, where the state machine's state is exactly r.applied.
func (r *Replica) openSnapshot(term uint64) (source SnapshotSource, applied AppliedState, err error) {
	finished := make(chan bool, 1)
	r.mutex.Lock()
	if !r.isLeading(term) {
		r.mutex.Unlock()
		return nil, applied, ErrNotLeader
	}
	r.queueTask(applyTask{finished: finished, run: func() error {
		applied = r.getApplied()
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

func (r *Replica) getApplied() AppliedState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.applied
}

// streamSnapshot cancels the call on any error, so the receiver sees a clean end only after all data.
func (r *Replica) streamSnapshot(first *nodepb.RaftSnapshotChunk, source SnapshotSource) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	client, err := r.host.dialPeer(first.Header.ToStoreId, transport.LaneBulk)
	if err != nil {
		return err
	}
	stream, err := client.SendSnapshot(ctx)
	if err != nil {
		return err
	}
	if err := stream.Send(first); err != nil {
		return explainSendError(err, stream.CloseAndRecv)
	}
	err = source.Stream(func(chunk []byte) error {
		if len(chunk) > MaxProposalSize {
			return fmt.Errorf("snapshot chunk size=%d, expected at most %d", len(chunk), MaxProposalSize)
		}
		if err := waitForBytes(ctx, r.host.outgoingSnapshotBytes, len(chunk)); err != nil {
			return err
		}
		if !r.isLeading(first.Term) {
			return ErrNotLeader
		}
		return explainSendError(stream.Send(&nodepb.RaftSnapshotChunk{Data: chunk}), stream.CloseAndRecv)
	})
	if err == nil {
		_, err = stream.CloseAndRecv()
	}
	return err
}

func (r *Replica) receiveSnapshot(first *nodepb.RaftSnapshotChunk, receive func() (*nodepb.RaftSnapshotChunk, error)) error {
	select {
	case r.host.incomingSnapshots <- struct{}{}:
		defer func() { <-r.host.incomingSnapshots }()
	default:
		return fmt.Errorf("the store is already receiving %d snapshots", maxConcurrentSnapshots)
	}
	applied := convertAppliedState(first.Applied)
	if err := r.beginReceiving(first.Term, applied); err != nil {
		return err
	}
	defer r.endReceiving()
	if !r.waitForCommittedEntries() {
		return ErrStopped
	}
	sink, err := r.machine.CreateSnapshotSink(applied)
	if err != nil {
		return err
	}
	if err := copyChunks(r.ctx, sink, r.host.incomingSnapshotBytes, receive); err != nil {
		sink.Abort()
		return err
	}
	finished := r.offerSnapshot(first, applied, sink)
	if !<-finished {
		sink.Abort()
	}
	return r.ctx.Err()
}

func (r *Replica) beginReceiving(term uint64, applied AppliedState) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.node == nil:
		return errors.New("the replica is unverified or stopped")
	case r.snapshot.isReceiving:
		return errors.New("the replica is already receiving a snapshot")
	case term < max(r.hardState.Term, applied.Term, 1) || applied.Index == 0:
		return fmt.Errorf("term=%d snapshot_index=%d snapshot_term=%d, but the replica has term=%d", term, applied.Index, applied.Term, r.hardState.Term)
	}
	r.snapshot.isReceiving = true
	r.tasks.Add(1)
	return nil
}

// waitForCommittedEntries returns true once the state machine has every entry that is now known to be committed.
// Raft would skip the rest when it accepts a snapshot, and the state machine could not save them.
func (r *Replica) waitForCommittedEntries() bool {
	commitIndex := r.Status().CommitIndex
	for r.getApplied().Index < commitIndex {
		if !sleepContext(r.ctx, r.host.tickInterval) {
			return false
		}
	}
	return true
}

func (r *Replica) endReceiving() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.snapshot.isReceiving = false
	r.tasks.Done()
}

// copyChunks receives on a second goroutine, because a replica that stops cannot interrupt receive.
// That goroutine ends with the call at the latest.
func copyChunks(ctx context.Context, sink SnapshotSink, limiter *rate.Limiter, receive func() (*nodepb.RaftSnapshotChunk, error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	chunks := make(chan []byte)
	go func() {
		for ctx.Err() == nil {
			chunk, err := receive()
			if err == nil {
				err = waitForBytes(ctx, limiter, len(chunk.Data))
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
			return nil
		}
	}
}

// offerSnapshot lets Raft decide whether the staged snapshot is still needed. The result receives
// whether sink.Commit was called.
func (r *Replica) offerSnapshot(first *nodepb.RaftSnapshotChunk, applied AppliedState, sink SnapshotSink) <-chan bool {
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
	if r.node == nil || !r.snapshot.isInstalling {
		finished <- false
		return finished
	}
	r.queueTask(applyTask{finished: finished, run: func() error { return r.installSnapshot(applied, sink) }})
	r.host.requestFlush()
	return finished
}

// installSnapshot runs on the applier.
func (r *Replica) installSnapshot(applied AppliedState, sink SnapshotSink) error {
	if err := sink.Commit(); err != nil {
		return fmt.Errorf("install snapshot: index=%d: %w", applied.Index, err)
	}
	r.host.metrics.installedSnapshots.Inc()
	r.logger.Info("installed snapshot", "index", applied.Index)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.snapshot.heldAppends
	r.applied, r.snapshot.isInstalling, r.snapshot.heldAppends = applied, false, nil
	if r.node != nil {
		for _, pending := range held {
			r.submitAppend(pending)
		}
	}
	return nil
}
