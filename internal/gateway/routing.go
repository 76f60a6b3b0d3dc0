package gateway

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
)

var errNotFresh, errStopping = routing.ErrNotFresh, routing.ErrStopping

// router finds the shard of a slot, and the stores that serve it. It is safe for concurrent use.
type router struct {
	options Options
	// stopped is closed once every shard has stopped serving.
	stopped chan struct{}
	// shards is empty until the first topology arrives.
	shards atomic.Pointer[[]*shard]
	// sessions maps store IDs to sessions. The map is replaced, never modified.
	sessions atomic.Pointer[map[uint64]*session]
}

func (r *router) findShard(slot token.Slot) (*shard, error) {
	shards := r.getShards()
	if len(shards) == 0 {
		return nil, errNotFresh
	}
	return shards[slot.Shard(uint32(len(shards)))], nil
}

// listReplicas returns the responsive stores that should have the shard: those of the gateway's zone
// first, then the leader. Those with a stalled disk come last, because they answer pings but may never answer a read.
func (r *router) listReplicas(target *shard) []*session {
	var replicas []*session
	var leader *session
	if current := target.leader.Load(); current != nil && current.session.isResponsive() {
		leader = current.session
		replicas = append(replicas, leader)
	}
	sessions := r.getSessions()
	for _, storeID := range r.options.Topology.Get().GetShards()[target.number].GetStoreIds() {
		if replica := sessions[storeID]; replica != nil && replica != leader && replica.isResponsive() {
			replicas = append(replicas, replica)
		}
	}
	computeDistance := func(replica *session) int {
		switch {
		case r.options.HasStalledDisk != nil && r.options.HasStalledDisk(replica.storeID):
			return 2
		case replica.zone != r.options.Zone:
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(replicas, func(left, right *session) int { return cmp.Compare(computeDistance(left), computeDistance(right)) })
	return replicas
}

func (r *router) getShards() []*shard { return *r.shards.Load() }

func (r *router) getSessions() map[uint64]*session { return *r.sessions.Load() }

func (r *router) readClocks() freshness.Instant {
	return freshness.Instant{Monotonic: r.options.Clock.Monotonic(), Wall: r.options.Clock.UnixNano()}
}

// isPreferred reports whether a majority of the zones has a store that is in contact with the gateway and does not have it
// on probation. Otherwise its checks and writes are likely to be slower than another gateway's.
func (r *router) isPreferred() bool {
	isResponsiveByZone, responsiveCount := make(map[string]bool), 0
	for _, followed := range r.getSessions() {
		isResponsiveByZone[followed.zone] = isResponsiveByZone[followed.zone] || followed.hasMessageWithin(contactTimeout) && !followed.isOnProbation.Load()
	}
	for _, isResponsive := range isResponsiveByZone {
		if isResponsive {
			responsiveCount++
		}
	}
	return 2*responsiveCount > len(isResponsiveByZone)
}
