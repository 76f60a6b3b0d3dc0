package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// recoveryDuration is how long a store must apply without lag and sync without delay before it accepts
// leaders again. It exceeds the interval of an idle shard's entries, between which a delayed store looks
// current, and keeps leaders from returning to a disk that is slow only at times.
const recoveryDuration = 5 * time.Second

// A store that failed to take over is not asked again for a time that doubles within these bounds, because
// each failed transfer refuses the shard's writes for an election timeout.
const (
	minTransferBackoff = 2 * time.Second
	maxTransferBackoff = time.Minute
)

// transfer hands the leadership of a group to another store.
type transfer struct {
	group    uint32
	targetID uint64
}

// planTransfers returns the leaderships that a store should give up now. If shedAll is set these are all
// that another store accepts. Otherwise it is at most one, to a store that leads at least two fewer shards,
// so that each transfer makes the counts more even and an even cluster has none. That one is never of a
// shard whose writes it would stall for a lease, as it would just after a zone has failed, or whose snapshot it would restart.
// All stores plan from the same counts, so the target's includes the transfers of the stores that precede selfID.
func planTransfers(view *clusterView, selfID uint64, led []multiraft.Status, shards map[uint32]ShardState, shedAll bool) []transfer {
	counts := map[uint64]int{}
	for storeID, store := range view.stores {
		counts[storeID] = store.leaderCount
	}
	if !shedAll {
		led = slices.DeleteFunc(slices.Clone(led), func(status multiraft.Status) bool { return status.Group == MetadataGroup })
	}
	var transfers []transfer
	for _, status := range led {
		targetID := selectSuccessor(view, status, counts)
		switch {
		case targetID == 0:
		case shedAll:
			counts[targetID]++
			transfers = append(transfers, transfer{status.Group, targetID})
		case !shards[status.Group].IsTransferCheap || slices.ContainsFunc(status.Followers, isCopying):
		case len(led)-counts[targetID]-countPrecedingSources(view, selfID, len(led), targetID) < 2:
		case transfers == nil || counts[targetID] < counts[transfers[0].targetID]:
			transfers = []transfer{{status.Group, targetID}}
		}
	}
	return transfers
}

// countPrecedingSources counts the other stores that lead a shard with a replica on targetID, and lead more shards than
// ledCount, or as many with a lower ID than selfID.
func countPrecedingSources(view *clusterView, selfID uint64, ledCount int, targetID uint64) (sourceCount int) {
	for storeID, store := range view.stores {
		precedes := store.leaderCount > ledCount || store.leaderCount == ledCount && storeID < selfID
		if storeID != selfID && precedes && slices.ContainsFunc(store.ledShardGroups, func(group uint32) bool {
			return int(group) < len(view.groups) && slices.Contains(view.groups[group].StoreIds, targetID)
		}) {
			sourceCount++
		}
	}
	return sourceCount
}

// selectSuccessor returns the follower that can take over and leads the fewest shards, or zero.
func selectSuccessor(view *clusterView, status multiraft.Status, counts map[uint64]int) uint64 {
	var bestID uint64
	for _, follower := range status.Followers {
		store := view.stores[follower.StoreID]
		isPlaced := slices.Contains(view.groups[status.Group].StoreIds, follower.StoreID)
		isReady := store.stable && store.acceptsLeaders && canTakeOver(follower) && !follower.IsSilent
		if isPlaced && isReady && (bestID == 0 || counts[follower.StoreID] < counts[bestID]) {
			bestID = follower.StoreID
		}
	}
	return bestID
}

func isCopying(follower multiraft.FollowerStatus) bool { return follower.PinsLog }

func canTakeOver(follower multiraft.FollowerStatus) bool {
	return !follower.IsLearner && follower.CaughtUp && follower.CanLead
}

func (m *Manager) balanceLeaders(_ context.Context, view *clusterView) error {
	options := &m.options
	if options.Host.Status().Slow {
		m.lagDetector.laggingUntil = options.Clock.Monotonic() + recoveryDuration
	}
	now, shards := options.Clock.Monotonic(), options.DescribeShards()
	m.lagging.Store(m.lagDetector.observe(m.listReplicas(), shards, now))
	if m.balancingSuspended.Load() {
		return nil
	}
	shedAll := options.IsLowOnSpace() || view.stores[options.Self.StoreId].node.GetDraining()
	led := m.listLedReplicas()
	m.transferBackoff.excludeFailedTargets(view, led, now)
	var errs []error
	for _, planned := range planTransfers(view, options.Self.StoreId, led, shards, shedAll) {
		replica := options.Host.Replica(planned.group)
		if replica == nil {
			continue
		}
		options.Logger.Info("transferring a leader", "group", planned.group, "to", NameStore(options.Topology, planned.targetID))
		if err := replica.TransferLeadership(planned.targetID); err != nil {
			errs = append(errs, fmt.Errorf("group=%d: %w", planned.group, err))
		} else {
			m.transferBackoff.started = append(m.transferBackoff.started, planned)
		}
	}
	return errors.Join(errs...)
}

// transferBackoff remembers the stores that failed to take over.
type transferBackoff struct {
	// started holds the transfers of the previous step.
	started  []transfer
	byTarget map[uint64]targetBackoff
}

type targetBackoff struct {
	// end is on the monotonic clock.
	delay, end time.Duration
}

// excludeFailedTargets makes the stores that are in backoff refuse leaders in view. A started transfer has
// failed if this store leads the group one step later, whether it kept the leadership or got it back.
func (b *transferBackoff) excludeFailedTargets(view *clusterView, led []multiraft.Status, now time.Duration) {
	if b.byTarget == nil {
		b.byTarget = map[uint64]targetBackoff{}
	}
	for _, started := range b.started {
		previous := b.byTarget[started.targetID]
		switch {
		case now < previous.end: // Another transfer of the same step has failed.
		case slices.ContainsFunc(led, func(status multiraft.Status) bool { return status.Group == started.group }):
			delay := min(max(2*previous.delay, minTransferBackoff), maxTransferBackoff)
			b.byTarget[started.targetID] = targetBackoff{delay: delay, end: now + delay}
		default:
			delete(b.byTarget, started.targetID)
		}
	}
	b.started = nil
	for storeID, backoff := range b.byTarget {
		if store, isMember := view.stores[storeID]; !isMember {
			delete(b.byTarget, storeID)
		} else if now < backoff.end {
			store.acceptsLeaders = false
			view.stores[storeID] = store
		}
	}
}

// lagDetector compares each replica's progress with its commit index at the previous observation. Raft's
// match index does not show this lag.
type lagDetector struct {
	commitIndexes map[uint32]uint64
	// laggingUntil is on the monotonic clock.
	laggingUntil time.Duration
}

// observe reports whether the state database has recently been behind, which would delay the start of a new term.
func (d *lagDetector) observe(replicas []multiraft.Status, shards map[uint32]ShardState, now time.Duration) (isLagging bool) {
	commitIndexes := map[uint32]uint64{}
	for _, status := range replicas {
		shard, isShard := shards[status.Group]
		if !isShard {
			continue
		}
		commitIndexes[status.Group] = status.CommitIndex
		if shard.AppliedIndex < d.commitIndexes[status.Group] {
			d.laggingUntil = now + recoveryDuration
		}
	}
	d.commitIndexes = commitIndexes
	return now < d.laggingUntil
}

func (m *Manager) acceptsLeaders() bool {
	member, found := m.options.Topology.NodeByStoreID(m.options.Self.StoreId)
	return found && !member.Draining && m.options.CanLead() && !m.options.IsLowOnSpace() && !m.lagging.Load() &&
		!m.options.Host.Status().OnProbation
}

// WaitForHandover returns once no follower can take over a group from this store, or ctx ends. The caller
// has made CanLead false, upon which the Raft host hands its leaderships over.
func (m *Manager) WaitForHandover(ctx context.Context) {
	hasSuccessor := func(status multiraft.Status) bool { return slices.ContainsFunc(status.Followers, canTakeOver) }
	for slices.ContainsFunc(m.listLedReplicas(), hasSuccessor) {
		if !wakeup.Sleep(ctx, pollInterval) {
			return
		}
	}
}
