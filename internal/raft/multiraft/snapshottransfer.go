package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// maxAcknowledgementTicks bounds the wait for the acknowledgement of an installed snapshot.
const maxAcknowledgementTicks = 10 * electionTicks

var errSnapshotObsolete = errors.New("the follower no longer needs the snapshot from this store")

// snapshotTransfer is one attempt to send a snapshot. Any error ends ctx, so the receiver sees a clean end only after all data.
type snapshotTransfer struct {
	sender           *snapshotSender
	ctx              context.Context
	cancel           context.CancelCauseFunc
	followerID, term uint64

	// stream is opened for the first chunk, so that a stalled source takes none of the receiver's slots.
	stream     nodepb.RaftService_SendSnapshotClient
	pin        *followerPin
	isReading  atomic.Bool
	hasSentAll atomic.Bool
	isUrgent   atomic.Bool
}

// getFollower returns the zero value if the term has ended or the follower is no member.
func (t *snapshotTransfer) getFollower() FollowerStatus {
	if status := t.sender.replica.Status(); status.Term == t.term {
		return findFollower(status.Followers, t.followerID)
	}
	return FollowerStatus{}
}

// watchGroup cancels the transfer once it is obsolete, and keeps isUrgent current.
func (t *snapshotTransfer) watchGroup() {
	for wakeup.Sleep(t.ctx, t.sender.replica.host.options.ElectionTimeout) {
		if follower := t.getFollower(); follower.StoreID == 0 || !follower.ReceivingSnapshot && !t.hasSentAll.Load() {
			t.cancel(errSnapshotObsolete)
		}
		isUrgent := t.isQuorumMissing()
		if t.isUrgent.Store(isUrgent); !isUrgent {
			t.endReservation()
		}
	}
}

// startPin keeps the log that follows the applied state, which it returns.
func (t *snapshotTransfer) startPin() AppliedState {
	r := t.sender.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isLeading(t.term) && t.ctx.Err() == nil {
		t.pin = &followerPin{snapshotIndex: r.applied.Index, maxLag: math.MaxUint64}
		r.pins.byFollower[t.followerID] = t.pin
	}
	return r.applied
}

// finishPin ends the pin, or leaves it to a follower that is not slower than the writes.
func (t *snapshotTransfer) finishPin(isInstalled bool) {
	r := t.sender.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case t.pin == nil || r.pins.byFollower[t.followerID] != t.pin:
	case isInstalled:
		t.pin.maxLag, t.pin.installDeadline = 2*(r.lastIndex-t.pin.snapshotIndex)+MaxCaughtUpLag, time.Time{}
	default:
		delete(r.pins.byFollower, t.followerID)
	}
}

func (t *snapshotTransfer) sendChunks(applied AppliedState, source SnapshotSource) error {
	h, timeout := t.sender.replica.host, &t.sender.timeout
	t.isReading.Store(true)
	defer t.isReading.Store(false)
	readTimer := timeout.startTimer(h, t.abandonSource)
	defer func() { readTimer.Stop() }()
	err := source.Stream(func(chunk []byte) error {
		if readTimer.Stop(); len(chunk) > MaxProposalSize {
			return fmt.Errorf("snapshot chunk size=%d, expected at most %d", len(chunk), MaxProposalSize)
		}
		if err := t.openStream(applied); err != nil {
			return err
		}
		message := &nodepb.RaftSnapshotChunk{Data: chunk, IsUrgent: t.isUrgent.Load()}
		if err := h.outgoingSnapshots.waitForBytes(t.ctx, len(chunk), message.IsUrgent); err != nil {
			return err
		}
		err := t.sendMessage(message)
		readTimer = timeout.startTimer(h, t.abandonSource)
		return err
	})
	if err != nil {
		return err
	}
	return t.openStream(applied)
}

// abandonSource ends a transfer whose state cannot be read, and leaves the next one to another voter. Raft sends the
// follower nothing in this term until the read returns, so a handover that finds no successor or fails is repeated.
func (t *snapshotTransfer) abandonSource(timeout time.Duration) {
	t.cancel(fmt.Errorf("the state was not read within timeout=%s", timeout))
	r := t.sender.replica
	for t.isReading.Load() && t.getFollower().ReceivingSnapshot {
		if t.startHandover(); !wakeup.Sleep(r.ctx, handoverRetryTicks*r.host.tickInterval) {
			return
		}
	}
}

func (t *snapshotTransfer) startHandover() {
	r := t.sender.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.flush(); !r.isLeading(t.term) {
		return
	}
	if successorID := r.elector.chooseSuccessor(r.host.health.Load(), true); successorID != 0 {
		r.logger.Warn("handing over leadership because a snapshot cannot be read", "successor", formatStoreID(successorID))
		r.node.TransferLeader(successorID)
		r.flush()
	}
}

// openStream does nothing if the stream is open.
func (t *snapshotTransfer) openStream(applied AppliedState) error {
	if t.stream != nil {
		return nil
	}
	r := t.sender.replica
	client, err := r.host.dialPeer(t.followerID, transport.LaneBulk)
	if err == nil {
		t.stream, err = client.SendSnapshot(t.ctx)
	}
	if err != nil {
		return err
	}
	return t.sendMessage(&nodepb.RaftSnapshotChunk{
		Header: r.host.newHeader(t.followerID), Group: r.group, Term: t.term, Applied: applied.toProto(), IsUrgent: t.isUrgent.Load(),
	})
}

func (t *snapshotTransfer) sendMessage(message *nodepb.RaftSnapshotChunk) error {
	defer t.sender.timeout.startTimer(t.sender.replica.host, func(timeout time.Duration) {
		t.cancel(fmt.Errorf("the follower took no data within timeout=%s", timeout))
	}).Stop()
	return explainSendError(t.stream.Send(message), t.stream.CloseAndRecv)
}

// waitForInstallation also waits for the follower's acknowledgement. Without that, Raft would continue from the index at which
// it asked for the snapshot, which may be truncated.
func (t *snapshotTransfer) waitForInstallation() error {
	r := t.sender.replica
	r.mutex.Lock()
	if t.hasSentAll.Store(true); t.pin != nil {
		t.pin.installDeadline = time.Now().Add(r.host.getSnapshotTimeout() << maxTimeoutDoublings)
	}
	r.mutex.Unlock()
	if _, err := t.stream.CloseAndRecv(); err != nil {
		return err
	}
	for range maxAcknowledgementTicks {
		if !t.getFollower().ReceivingSnapshot || !wakeup.Sleep(t.ctx, r.host.tickInterval) {
			break
		}
	}
	return nil
}
