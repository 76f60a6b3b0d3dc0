package multiraft

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/base/wakeup"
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

// snapshotSender sends a leader's state to the followers that its log cannot bring up to date.
type snapshotSender struct{ replica *Replica }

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
	select {
	case r.host.outgoingSnapshots <- struct{}{}:
		defer func() { <-r.host.outgoingSnapshots }()
	case <-r.ctx.Done():
		return ErrStopped
	}
	source, applied, err := s.openSnapshot(term)
	if err != nil {
		return err
	}
	first := &nodepb.RaftSnapshotChunk{Header: r.host.newHeader(followerID), Group: r.group, Term: term, Applied: applied.toProto()}
	if err := errors.Join(s.streamSnapshot(first, source), source.Close()); err != nil {
		return err
	}
	r.host.metrics.sentSnapshots.Inc()
	r.logger.Info("sent snapshot", "follower", formatStoreID(followerID), "index", applied.Index)
	return nil
}

// openSnapshot runs on the applier, where the state machine's state is exactly r.applied.
func (s *snapshotSender) openSnapshot(term uint64) (source SnapshotSource, applied AppliedState, err error) {
	r := s.replica
	finished := make(chan bool, 1)
	r.mutex.Lock()
	if !r.isLeading(term) {
		r.mutex.Unlock()
		return nil, applied, ErrNotLeader
	}
	r.applier.queueTask(applyTask{finished: finished, run: func() error {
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

// streamSnapshot cancels the call on any error, so the receiver sees a clean end only after all data.
func (s *snapshotSender) streamSnapshot(first *nodepb.RaftSnapshotChunk, source SnapshotSource) error {
	r := s.replica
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
