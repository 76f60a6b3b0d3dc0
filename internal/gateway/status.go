package gateway

// Status describes a gateway's index and freshness.
type Status struct {
	// Ready is true if every shard is loaded and has been granted recently.
	Ready            bool
	TokenCount       uint64
	AccountCount     uint64
	IndexBytes       uint64
	LeasedShardCount uint32
	// ShardLeaders holds the store ID of each shard's leader, or zero if none is known.
	ShardLeaders []uint64
}

// IsReady reports whether a load balancer should use the gateway. See package readiness.
func (g *Gateway) IsReady() bool {
	isReady, _ := g.readiness.GetState()
	return isReady || g.ServesEveryShard() // The state is as old as the last tick.
}

// ServesEveryShard returns Status.Ready at a small part of the cost of Status.
func (g *Gateway) ServesEveryShard() bool {
	shards, now := g.getShards(), g.readClocks()
	isReady := len(shards) > 0
	for _, described := range shards {
		described.mutex.RLock()
		isReady = isReady && described.holder != nil && described.holder.IsReady(now)
		described.mutex.RUnlock()
	}
	return isReady
}

// Status returns the gateway's current status.
func (g *Gateway) Status() Status {
	shards, now := g.getShards(), g.readClocks()
	status := Status{Ready: g.ServesEveryShard(), ShardLeaders: make([]uint64, len(shards))}
	for number, described := range shards {
		if leader := described.leader.Load(); leader != nil {
			status.ShardLeaders[number] = leader.session.storeID
		}
		described.mutex.RLock()
		if described.holder != nil {
			statistics := described.index.ComputeStatistics()
			status.TokenCount += uint64(statistics.TokenCount)
			status.AccountCount += uint64(statistics.AccountCount)
			status.IndexBytes += uint64(statistics.Bytes)
			if described.holder.HasLease(now) {
				status.LeasedShardCount++
			}
		}
		described.mutex.RUnlock()
	}
	return status
}
