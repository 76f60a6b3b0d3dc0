package multiraft

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// A snapshot is urgent while its group has no quorum of voters with its state, and so commits nothing. Urgent snapshots have
// their own slots and no rate limit, and a store starts no other snapshot while it has one to send.

const (
	// These bound the snapshots that a store sends, and separately those it receives.
	maxConcurrentSnapshots       = 2
	maxConcurrentUrgentSnapshots = 4
	// snapshotBurstBytes may pass the rate limit at once.
	snapshotBurstBytes = 256 << 10
)

// snapshotLimits bounds a store's transfers in one direction.
type snapshotLimits struct {
	// The capacities of these channels bound the concurrent transfers.
	slots, urgentSlots chan struct{}
	bytes              *rate.Limiter
	// urgentCount counts the outgoing transfers that are reserved for a quorum.
	urgentCount atomic.Int32
}

// newSnapshotLimits takes zero for no rate limit.
func newSnapshotLimits(bytesPerSecond int64) *snapshotLimits {
	limit := rate.Limit(bytesPerSecond)
	if bytesPerSecond == 0 {
		limit = rate.Inf
	}
	return &snapshotLimits{
		slots: make(chan struct{}, maxConcurrentSnapshots), urgentSlots: make(chan struct{}, maxConcurrentUrgentSnapshots),
		bytes: rate.NewLimiter(limit, snapshotBurstBytes),
	}
}

// waitForBytes returns once the rate limit allows byteCount more bytes.
func (l *snapshotLimits) waitForBytes(ctx context.Context, byteCount int, isUrgent bool) error {
	for ; byteCount > 0 && !isUrgent; byteCount -= snapshotBurstBytes {
		if err := l.bytes.WaitN(ctx, min(byteCount, snapshotBurstBytes)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// acquireSlot returns the channel to which it has added an element.
func (t *snapshotTransfer) acquireSlot() (chan struct{}, error) {
	h := t.sender.replica.host
	limits := h.outgoingSnapshots
	// The followers of a new leader have not all answered yet, so its quorum only seems to be missing.
	if t.isQuorumMissing() {
		wakeup.Sleep(t.ctx, h.options.ElectionTimeout)
	}
	for t.ctx.Err() == nil {
		var slots chan struct{}
		ctx, cancel := context.WithTimeout(t.ctx, h.options.ElectionTimeout)
		if t.tryReserveForQuorum() {
			ctx, slots = t.ctx, limits.urgentSlots
		} else if limits.urgentCount.Load() == 0 {
			slots = limits.slots
		}
		select {
		case slots <- struct{}{}:
			cancel()
			return slots, nil
		case <-ctx.Done():
			cancel()
		}
	}
	return nil, context.Cause(t.ctx)
}

// tryReserveForQuorum reports whether the group needs this transfer for a quorum, beside those that are reserved already.
// The reservation ends with the transfer, or with that need.
func (t *snapshotTransfer) tryReserveForQuorum() bool {
	s := t.sender
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	// A follower that is slow, or cannot apply its log, may never install a snapshot. No other waits for it, and it waits for the others.
	isPrompt := func(follower FollowerStatus) bool { return !follower.IsLagging && !follower.IsSlow() }
	yields := !isPrompt(t.getFollower())
	if !t.isQuorumMissingWith(func(follower FollowerStatus) bool {
		isReserved := slices.ContainsFunc(s.reserved, func(other *snapshotTransfer) bool { return other.followerID == follower.StoreID })
		return isPrompt(follower) && (isReserved || yields && follower.ReceivingSnapshot)
	}) {
		return false
	}
	s.reserved = append(s.reserved, t)
	s.replica.host.outgoingSnapshots.urgentCount.Add(1)
	t.isUrgent.Store(true)
	context.AfterFunc(t.ctx, t.endReservation)
	return true
}

// endReservation does nothing without one.
func (t *snapshotTransfer) endReservation() {
	s := t.sender
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	if index := slices.Index(s.reserved, t); index >= 0 {
		s.reserved = slices.Delete(s.reserved, index, index+1)
		s.replica.host.outgoingSnapshots.urgentCount.Add(-1)
	}
}

// isQuorumMissing reports whether the follower is an active voter, and the active voters that have the state are no quorum without it.
func (t *snapshotTransfer) isQuorumMissing() bool {
	return t.isQuorumMissingWith(func(FollowerStatus) bool { return false })
}

// isQuorumMissingWith is isQuorumMissing that also counts the active voters which isExpected selects.
func (t *snapshotTransfer) isQuorumMissingWith(isExpected func(FollowerStatus) bool) bool {
	status := t.sender.replica.Status()
	return status.Configuration.HasVoter(t.followerID) && findFollower(status.Followers, t.followerID).Active &&
		!status.Configuration.HasQuorum(func(storeID uint64) bool {
			follower := findFollower(status.Followers, storeID)
			hasState := follower.MatchIndex > 0 && !follower.ReceivingSnapshot
			return storeID == status.LeaderID || storeID != t.followerID && follower.Active && (hasState || isExpected(follower))
		})
}
