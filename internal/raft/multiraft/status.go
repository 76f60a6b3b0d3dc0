package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// activeTicks is how long a response makes a follower count as active.
	activeTicks = 2 * electionTicks
	// MaxCaughtUpLag is the number of committed entries that a caught-up follower may lack.
	MaxCaughtUpLag = 1024
)

// Status describes a replica.
type Status struct {
	Group uint32
	Leadership
	Configuration Configuration
	FirstIndex    uint64
	LastIndex     uint64
	CommitIndex   uint64
	AppliedIndex  uint64
	// Verified is the result of IsVerified.
	Verified bool
	// AwaitedStores are the stores whose replies an unverified replica still needs.
	AwaitedStores []uint64
	// Recovering means that the log is still older than one which other voters reported during
	// verification. The replica does not campaign, and votes only for a log that new.
	Recovering bool
	// Diverged means that the replica has stopped because its committed history differs from the group's.
	Diverged bool
	// Followers is set on the leader, in store ID order.
	Followers []FollowerStatus
}

// HasVerifiedLog reports whether the log has every entry that the replica may have acknowledged. A majority of such
// voters can elect a leader, since the newest of their logs meets each of their required positions.
func (s Status) HasVerifiedLog() bool { return s.Verified && !s.Recovering }

// HasHistory is false for a replica that has only been created or bootstrapped.
func (s Status) HasHistory() bool { return s.LastIndex > bootstrapPosition.Index }

// FollowerStatus is a leader's view of another member.
type FollowerStatus struct {
	StoreID    uint64
	IsLearner  bool
	MatchIndex uint64
	// Active means that the follower has responded within two election timeouts.
	Active bool
	// CaughtUp means that the follower is active and close enough to vote or to take over.
	CaughtUp bool
	// CanLead is false while the follower's disk is much slower than the leader's, or its CanLead
	// hook objects.
	CanLead           bool
	ReceivingSnapshot bool
	// PinsLog means that the follower is catching up from a snapshot, with log that only this leader keeps.
	PinsLog bool
	// IsLagging means that the follower's state machines are behind their logs, or have recently blocked a leader.
	IsLagging bool
	// IsSilent means that the follower has probably failed, although it may still be Active. A transfer of the
	// leadership to it would refuse writes for an election timeout.
	IsSilent bool
	// SinceResponse is the time since the last response. Without one in this term, it is the time
	// since the last change of leader or configuration.
	SinceResponse time.Duration
	// SlowFor is how long the store has recently had a stalled disk, or a round trip above the election timeout, and has been much
	// slower than a majority. It does not restart with a leader.
	SlowFor time.Duration
	// LogLag is how long the follower takes to acknowledge a committed entry, or has taken so far in this term.
	LogLag time.Duration
}

// HostStatus describes the shared log.
type HostStatus struct {
	// LogBytes is the disk space of the log.
	LogBytes int64
	// QueuedBytes is the size of the writes that wait for an fsync.
	QueuedBytes int64
	SyncLatency time.Duration
	DiskStalled bool
	// Slow means that another voter has a much faster disk or much faster links.
	Slow bool
	// OnProbation means that most of the other voters have recently found the store late or unreachable.
	OnProbation bool
}

// Status returns the state of the shared log.
func (h *Host) Status() HostStatus {
	health := h.health.Load()
	status := HostStatus{LogBytes: h.log.DiskBytes(), QueuedBytes: h.log.QueuedBytes(), SyncLatency: health.syncLatency, DiskStalled: h.isStalled(health)}
	status.OnProbation = health.isOnProbation
	for _, r := range h.getReplicaMap() {
		if view := r.view.Load(); view != nil && slices.ContainsFunc(view.voters, h.isBetterLeader) {
			status.Slow = true
		}
	}
	return status
}

// Status returns the replica's current state.
func (r *Replica) Status() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flush()
	last := r.log.LastPosition()
	status := Status{
		Group:         r.group,
		Leadership:    r.leadership,
		Configuration: r.configuration,
		FirstIndex:    r.log.FirstIndex(),
		LastIndex:     max(r.lastIndex, last.Index),
		CommitIndex:   max(r.hardState.Commit, r.applied.Index),
		AppliedIndex:  r.applied.Index,
		Verified:      r.node != nil,
		Diverged:      r.isDiverged,
		Recovering:    last.IsOlderThan(r.getRequiredPosition()),
	}
	if r.verifier.verification != nil {
		status.AwaitedStores = r.verifier.verification.listAwaitedStores()
	}
	if r.leadership.IsLeader {
		status.Followers = r.listFollowers()
	}
	return status
}

// listFollowers requires r.mutex and the leadership.
func (r *Replica) listFollowers() []FollowerStatus {
	var followers []FollowerStatus
	r.node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.isSelf(storeID) {
			return
		}
		responseTick, hasResponded := r.elector.responseTicks[storeID]
		if !hasResponded {
			responseTick = r.elector.changeTick
		}
		silentTicks := r.elector.tickCount - responseTick
		isActive, health := hasResponded && silentTicks <= activeTicks, r.host.getHealth(storeID)
		logLag := r.elector.getLogLag(storeID, progress.Match)
		isClose := progress.Match+MaxCaughtUpLag >= r.hardState.Commit && logLag <= maxPromptDelay
		followers = append(followers, FollowerStatus{
			StoreID:           storeID,
			IsLearner:         progress.IsLearner,
			MatchIndex:        progress.Match,
			Active:            isActive,
			CaughtUp:          isActive && progress.State == tracker.StateReplicate && isClose,
			CanLead:           health == nil || health.canLead && !health.isSlowerThan(r.host.health.Load()),
			ReceivingSnapshot: progress.State == tracker.StateSnapshot,
			PinsLog:           r.pins.byFollower[storeID] != nil,
			IsLagging:         health != nil && health.isLagging,
			IsSilent:          silentTicks > electionTicks/2 || r.host.getPeer(storeID).incomingStreamCount.Load() == 0,
			SinceResponse:     time.Duration(silentTicks) * r.host.tickInterval,
			SlowFor:           r.host.getPeer(storeID).getSlowTime(),
			LogLag:            logLag,
		})
	})
	return followers
}

// findFollower returns the zero value for a store that is no follower.
func findFollower(followers []FollowerStatus, storeID uint64) FollowerStatus {
	if index := slices.IndexFunc(followers, func(f FollowerStatus) bool { return f.StoreID == storeID }); index >= 0 {
		return followers[index]
	}
	return FollowerStatus{}
}
