package multiraft

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A leader hands over once its links or its disk have been slow for this long. A slow disk delays no commit,
	// and fsyncs also seem slow while they wait for a CPU, so that delay is the longer one.
	slowLinksDelayTicks = 2 * electionTicks
	slowDiskDelayTicks  = 5 * electionTicks
	// A tick counts toward slowLinksDelayTicks by the share of the election timeout that the links' delay takes, and at least
	// 1/maxSlowLinksSlowdown. So a delay that is brief and small moves no leader.
	maxSlowLinksSlowdown = 8
	// blockedDelayTicks lets a Blocker recover that only waited for a CPU.
	blockedDelayTicks = electionTicks / 2
	// blockedLaggingTicks is how long a store counts as lagging after it has given up a blocked leadership.
	blockedLaggingTicks = 25 * electionTicks
	// handoverRetryTicks separates two attempts, because each can refuse proposals for an election
	// timeout.
	handoverRetryTicks = 3 * electionTicks
	// maxLeaderlessTicks without a leader let an ineligible store campaign: its log may be the only one
	// that can win. It hands over once another voter has caught up.
	maxLeaderlessTicks = 6 * electionTicks
	// failoverTicks is how long the followers of a suspected leader repeat their ranked campaigns.
	failoverTicks = electionTicks / 2
	// preVoteYieldTicks spans the interval in which a candidate repeats its request.
	preVoteYieldTicks = 2
	// electionSyncCount is the number of consecutive fsyncs that an election may have to wait for: on the
	// candidate and then on a voter, the one in progress and that of the vote.
	electionSyncCount = 4
)

// elector is what the host adds to Raft's elections. Times are in ticks of the replica.
type elector struct {
	replica   *Replica
	tickCount int64
	// responseTicks holds each follower's latest response in this term.
	responseTicks map[uint64]int64
	// lagMeters holds a meter for each follower of this term.
	lagMeters map[uint64]*lagMeter
	// changeTick is the latest change of leader or configuration.
	changeTick      int64
	leaderlessTicks int64
	// silentTicks is how long a follower has heard nothing from its leader.
	silentTicks int
	// campaignTicks counts down while a campaign is repeated. repeatTick is its latest repetition between two ticks.
	campaignTicks int
	repeatTick    int64
	// yieldTicks counts down from the last request of a candidate that outranks this one.
	yieldTicks int
	// ineligibleTicks is how long this leader has had a reason to hand over.
	ineligibleTicks int64
	// ineligibleLinkDelay is the sum of the bounded link delays of those ticks.
	ineligibleLinkDelay time.Duration
	// handoverTick is this leader's latest attempt to do so, or zero.
	handoverTick int64
	// leaderReport is the last health report that counted as a heartbeat.
	leaderReport *storeHealth
	// recentLastIndexes holds this leader's last index at its previous ticks, newest first.
	recentLastIndexes [maxListingTicks]uint64
	// followedCommitIndex is zero unless a follower has recently heard from its leader. The host reads it without the replica's lock.
	followedCommitIndex atomic.Uint64
	// laggingUntil is a duration since clockOrigin. The host reads it without the replica's lock.
	laggingUntil atomic.Int64
}

func (e *elector) observeLeadership(leadership Leadership) {
	clear(e.responseTicks)
	clear(e.lagMeters)
	e.followedCommitIndex.Store(0)
	e.changeTick, e.ineligibleTicks, e.ineligibleLinkDelay, e.handoverTick = e.tickCount, 0, 0, 0
	// A leader has been found or lost, or an election has begun, which a further campaign would interrupt.
	e.silentTicks, e.campaignTicks, e.yieldTicks = 0, 0, 0
	if leadership.LeaderID != 0 {
		e.leaderlessTicks = 0
	}
}

func (e *elector) observeConfiguration(configuration Configuration) {
	maps.DeleteFunc(e.responseTicks, func(storeID uint64, _ int64) bool { return !configuration.HasMember(storeID) })
	maps.DeleteFunc(e.lagMeters, func(storeID uint64, _ *lagMeter) bool { return !configuration.HasMember(storeID) })
	e.changeTick = e.tickCount
}

// Campaign asks for an election without waiting for the timeout. It does nothing if the replica knows
// a leader; use TransferLeadership then. An unverified replica campaigns once it is verified.
func (r *Replica) Campaign() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return ErrStopped
	}
	if r.leadership.LeaderID == 0 {
		r.elector.campaignTicks = electionTicks
	}
	return nil
}

// TransferLeadership starts to hand the leadership to a voter that has caught up and can lead.
// Proposals fail until the transfer ends, which takes at most an election timeout.
func (r *Replica) TransferLeadership(storeID uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkLeader(); err != nil || r.isSelf(storeID) {
		return err
	}
	if follower := findFollower(r.listFollowers(), storeID); !r.elector.canSucceed(follower) {
		return fmt.Errorf("transfer leadership: group=%d: %w: store_id=%016x is_voter=%t caught_up=%t can_lead=%t",
			r.group, ErrNotReady, storeID, slices.Contains(r.configuration.Voters, storeID), follower.CaughtUp, follower.CanLead)
	}
	r.node.TransferLeader(storeID)
	r.flush()
	return nil
}

func (r *Replica) tick() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stageOutput(); r.node == nil {
		return
	}
	r.elector.tickCount++
	switch {
	case r.leadership.IsLeader:
		r.resumeJointExit()
		r.elector.considerHandover()
		r.elector.tickAsLeader()
	case r.leadership.LeaderID != 0:
		r.elector.tickWithLeader()
	default:
		r.elector.tickWithoutLeader()
	}
	r.stageOutput()
}

// The remaining methods require the replica's mutex.

func (e *elector) tickWithoutLeader() {
	e.leaderlessTicks++
	e.yieldTicks = max(e.yieldTicks-1, 0)
	if e.campaignTicks > 0 {
		e.campaignTicks--
		e.requestPreVotes()
	}
	// If a quorum needs a slow disk, its votes would always arrive after the next timeout.
	slowdown := 1 + int64(electionSyncCount*e.estimateVoteLatency()/e.replica.host.options.ElectionTimeout)
	if e.tickCount%slowdown == 0 {
		e.replica.node.Tick()
	}
}

// estimateVoteLatency returns the fsync latency of the fastest reachable majority, or zero.
func (e *elector) estimateVoteLatency() time.Duration {
	r := e.replica
	var latencies []time.Duration
	for _, storeID := range r.configuration.Voters {
		if health := r.host.getHealth(storeID); health != nil {
			latencies = append(latencies, health.syncLatency)
		}
	}
	slices.Sort(latencies)
	if index := len(r.configuration.Voters) / 2; index < len(latencies) {
		return max(latencies[index], r.host.health.Load().syncLatency)
	}
	return 0
}

func (e *elector) mayCampaign() bool {
	r := e.replica
	// A candidate votes for itself, so the required position applies to its own log.
	if r.log.LastPosition().IsOlderThan(r.getRequiredPosition()) {
		return false
	}
	// A new leader serves nothing until it has applied its log.
	isOutranked := r.host.health.Load().isLagging && slices.ContainsFunc(r.configuration.Voters, r.host.canServeAtOnce)
	return e.isFitToLead() && !isOutranked || e.leaderlessTicks > maxLeaderlessTicks
}

func (e *elector) isFitToLead() bool {
	r := e.replica
	health := r.host.health.Load()
	return health.canLead && (!health.hasSlowDisk() && !health.hasSlowLinks || !slices.ContainsFunc(r.configuration.Voters, r.host.isBetterLeader))
}

func (e *elector) canSucceed(follower FollowerStatus) bool {
	return slices.Contains(e.replica.configuration.Voters, follower.StoreID) && follower.CaughtUp && follower.CanLead
}

// considerHandover moves the leadership away from a store with a slow disk, slow links, a CanLead objection or
// a blocked state machine.
func (e *elector) considerHandover() {
	r := e.replica
	health := r.host.health.Load()
	blocker, isBlocker := r.machine.(Blocker)
	isBlocked := isBlocker && blocker.IsBlocked()
	if e.isFitToLead() && !isBlocked {
		e.ineligibleTicks, e.ineligibleLinkDelay, e.handoverTick = 0, 0, 0
		return
	}
	isDue, isStalled := e.countIneligibleTick(health, isBlocked, r.host.options.ElectionTimeout), r.host.isStalled(health)
	if health.canLead && !isStalled && !isDue || e.handoverTick != 0 && e.tickCount-e.handoverTick < handoverRetryTicks {
		return
	}
	successorID := e.chooseSuccessor(health, isBlocked)
	if successorID == 0 {
		return
	}
	if isBlocked {
		e.laggingUntil.Store(int64(time.Since(clockOrigin) + blockedLaggingTicks*r.host.tickInterval))
	}
	r.host.metrics.handovers.Inc()
	r.logger.Warn("handing over leadership", "successor", formatStoreID(successorID), "sync_latency", health.syncLatency,
		"slow_links", health.hasSlowLinks, "can_lead", health.canLead, "blocked", isBlocked)
	if (isStalled || health.hasSlowLinks || r.hasUnappliedVoterChange()) && e.handoverTick != 0 {
		// The transfer failed: the successor needs entries from the stalled disk, they arrive too late, or limitAcknowledgement hides them.
		stepDown(r.node, successorID)
		return
	}
	e.handoverTick = e.tickCount
	r.node.TransferLeader(successorID)
}

// countIneligibleTick reports whether this leader's reason to hand over has lasted long enough.
func (e *elector) countIneligibleTick(health *storeHealth, isBlocked bool, electionTimeout time.Duration) bool {
	e.ineligibleTicks++
	e.ineligibleLinkDelay += min(max(health.linkDelay, electionTimeout/maxSlowLinksSlowdown), electionTimeout)
	switch {
	case isBlocked:
		return e.ineligibleTicks >= blockedDelayTicks
	case health.hasSlowLinks:
		return e.ineligibleLinkDelay >= slowLinksDelayTicks*electionTimeout
	default:
		return e.ineligibleTicks >= slowDiskDelayTicks
	}
}

// chooseSuccessor returns zero if no transfer would help: a group whose every quorum needs this
// store is as slow as its disk under any leader.
func (e *elector) chooseSuccessor(health *storeHealth, isBlocked bool) uint64 {
	r := e.replica
	followers := r.listFollowers()
	if health.canLead && !isBlocked && !r.configuration.HasQuorum(func(storeID uint64) bool { return findFollower(followers, storeID).Active }) {
		return 0
	}
	candidates := slices.DeleteFunc(followers, func(follower FollowerStatus) bool {
		isBetter := !health.canLead || r.host.isBetterLeader(follower.StoreID) || isBlocked && r.host.canServeAtOnce(follower.StoreID)
		return !e.canSucceed(follower) || !isBetter
	})
	// A new leader serves no write until it has applied its log, and one on probation may fail again.
	for _, isAvoided := range []func(FollowerStatus) bool{
		func(f FollowerStatus) bool { return f.IsSilent },
		func(f FollowerStatus) bool { return f.IsLagging },
		func(f FollowerStatus) bool { return r.host.isOnProbation(f.StoreID) },
	} {
		if others := slices.DeleteFunc(slices.Clone(candidates), isAvoided); len(others) > 0 {
			candidates = others
		}
	}
	switch {
	case len(candidates) == 0:
		return 0
	case r.host.isStalled(health):
		// A follower that is behind may need entries from the stalled disk.
		return slices.MaxFunc(candidates, func(a, b FollowerStatus) int { return cmp.Compare(a.MatchIndex, b.MatchIndex) }).StoreID
	default:
		// All groups of the store hand over in the same tick, and must not choose the same successor.
		return candidates[r.host.handoverCount.Add(1)%uint64(len(candidates))].StoreID
	}
}
