package multiraft

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A store can answer every heartbeat and still be of no use to a majority: its disk is stalled, its links are slower than an
// election, or its log stays behind. Each measure here compares it with the fastest majority, so an overload of all stores
// blames none. See journal/voters-without-progress.md.

const (
	// FailureTimeout is how long a follower may make no progress before it counts as failed. It exceeds the restart of a process.
	FailureTimeout = 4 * time.Second
	// maxPromptDelay is the highest FollowerStatus.SlowFor and LogLag of a follower that keeps up. Its distance from
	// FailureTimeout keeps a store from alternating between voter and learner.
	maxPromptDelay = time.Second
	// A peer's slow time grows up to maxSlowTime, and shrinks recoveryFactor times as fast. So stalls add up despite short pauses.
	maxSlowTime    = FailureTimeout + time.Second
	recoveryFactor = 2
)

// HasFailed reports whether the follower has been slow or behind for FailureTimeout, although it may be Active.
func (f FollowerStatus) HasFailed() bool { return max(f.SlowFor, f.LogLag) >= FailureTimeout }

// IsSlow reports whether the follower's disk or links have recently been too slow for a majority that needs it.
func (f FollowerStatus) IsSlow() bool { return f.SlowFor > maxPromptDelay }

// ListLaggingFollowers returns the followers whose logs have been behind for FailureTimeout.
func (s Status) ListLaggingFollowers() (storeIDs []uint64) {
	for _, follower := range s.Followers {
		if follower.LogLag >= FailureTimeout {
			storeIDs = append(storeIDs, follower.StoreID)
		}
	}
	return storeIDs
}

// getLatency returns the longer of the store's fsync and its round trip.
func (s *storeHealth) getLatency() time.Duration { return max(s.syncLatency, s.linkRoundTrip) }

// measureSlowPeers ends a round of health reports. The slow time of a silent peer stays as it is.
func (h *Host) measureSlowPeers(voterIDs, memberIDs []uint64) {
	latencies := []time.Duration{h.health.Load().getLatency()}
	for _, storeID := range voterIDs {
		latency := time.Duration(math.MaxInt64)
		if health := h.getHealth(storeID); health != nil {
			latency = health.getLatency()
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	// Half of an even number of voters are a majority once one of the others has become a learner.
	majorityLatency, roundDuration := latencies[(len(latencies)-1)/2], healthReportTicks*h.tickInterval
	for _, storeID := range memberIDs {
		health, p := h.getHealth(storeID), h.getPeer(storeID)
		switch {
		case health == nil:
		case (h.isStalled(health) || health.linkRoundTrip > h.options.ElectionTimeout) && health.getLatency()/slowFactor > majorityLatency:
			p.slowTime.Store(int64(min(p.getSlowTime()+roundDuration, maxSlowTime)))
		default:
			p.slowTime.Store(int64(max(p.getSlowTime()-recoveryFactor*roundDuration, 0)))
		}
	}
}

func (p *peer) getSlowTime() time.Duration { return time.Duration(p.slowTime.Load()) }

// hasStalledDisk reports whether the peer's last report says so.
func (h *Host) hasStalledDisk(storeID uint64) bool {
	health := h.getPeer(storeID).health.Load()
	return health != nil && h.isStalled(health)
}

// isProbingStalledDisk reports whether an append to the follower should have no entries. Until the follower has answered one, Raft
// repeats it after each heartbeat, with up to maxAppendBytes. It requires the replica's mutex.
func (r *Replica) isProbingStalledDisk(followerID uint64) (isProbing bool) {
	if r.host.hasStalledDisk(followerID) {
		r.node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			isProbing = isProbing || storeID == followerID && progress.State == tracker.StateProbe
		})
	}
	return isProbing
}

// ListUnresponsivePeers returns the voters of this store's groups that it does not hear from, or that are slow.
func (h *Host) ListUnresponsivePeers() []uint64 {
	return slices.DeleteFunc(h.listPeerVoters(), func(storeID uint64) bool {
		p := h.getPeer(storeID)
		health, timeout := p.health.Load(), max(maxPromptDelay, healthLifetimeTicks*h.tickInterval)
		return health != nil && time.Since(health.receiveTime) <= timeout && p.getSlowTime() <= maxPromptDelay
	})
}

// lagMeter measures how long a follower takes to acknowledge what the others have committed. Times are in ticks of the replica.
type lagMeter struct {
	// index was the commit index at startTick.
	index     uint64
	startTick int64
	// previousTicks is how long the follower took to reach the index before.
	previousTicks int64
}

// observeMatch is called at each tick of a leader. It requires the replica's mutex.
func (e *elector) observeMatch(storeID, matchIndex uint64) {
	commitIndex := e.replica.hardState.Commit
	if meter := e.lagMeters[storeID]; meter == nil {
		e.lagMeters[storeID] = &lagMeter{index: commitIndex, startTick: e.tickCount}
	} else if matchIndex >= commitIndex {
		*meter = lagMeter{index: commitIndex, startTick: e.tickCount}
	} else if matchIndex >= meter.index {
		*meter = lagMeter{index: commitIndex, startTick: e.tickCount, previousTicks: e.tickCount - meter.startTick}
	}
}

// getLogLag returns FollowerStatus.LogLag. It requires the replica's mutex.
func (e *elector) getLogLag(storeID, matchIndex uint64) time.Duration {
	meter := e.lagMeters[storeID]
	if meter == nil || matchIndex >= e.replica.hardState.Commit {
		return 0
	}
	return time.Duration(max(meter.previousTicks, e.tickCount-meter.startTick)) * e.replica.host.tickInterval
}
