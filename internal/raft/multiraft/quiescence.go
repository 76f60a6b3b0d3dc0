package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tessaly/registry/internal/nodepb"
)

// A health report lists the groups in which its sender leads or follows the receiver, which replaces their heartbeats and
// responses. While every follower lists a group and keeps up with its log, the group is quiescent: its leader rarely ticks
// Raft. Otherwise Raft's own heartbeats resume and repair what was lost, as they always do for a store whose release lists
// nothing. Only timeouts depend on the lists. See journal/idle-groups.md.

const (
	// quiescentSlowdown ticks of the host make one Raft tick of a quiescent leader.
	quiescentSlowdown = 25
	// maxListingTicks is how long a list counts, and how far a listed commit index may be behind.
	maxListingTicks = 2 * healthReportTicks
)

// listedGroup is one group of a health report. commitIndex is zero if the sender leads.
type listedGroup struct{ term, commitIndex uint64 }

// listGroups adds the groups that the store shares with peerID to report. It takes no replica's lock, so no write delays it.
func (h *Host) listGroups(peerID uint64, report *nodepb.StoreHealth) {
	for _, r := range h.getReplicaMap() {
		view, commitIndex := r.view.Load(), r.elector.followedCommitIndex.Load()
		if view != nil && (view.IsLeader && view.configuration.HasVoter(peerID) || view.LeaderID == peerID && commitIndex != 0) {
			report.Groups, report.Terms = append(report.Groups, r.group), append(report.Terms, view.Term)
			report.CommitIndexes = append(report.CommitIndexes, commitIndex)
		}
	}
}

func decodeListedGroups(report *nodepb.StoreHealth) map[uint32]listedGroup {
	groupCount := min(len(report.Groups), len(report.Terms), len(report.CommitIndexes))
	groups := make(map[uint32]listedGroup, groupCount)
	for index, group := range report.Groups[:groupCount] {
		groups[group] = listedGroup{term: report.Terms[index], commitIndex: report.CommitIndexes[index]}
	}
	return groups
}

// The remaining methods require the replica's mutex.

// observeLeaderReport counts each report that lists the leader's term as one heartbeat.
func (e *elector) observeLeaderReport(report *storeHealth) {
	r := e.replica
	if report != nil && report != e.leaderReport && report.groups[r.group].term == r.leadership.Term {
		e.leaderReport, e.silentTicks = report, 0
	}
	if e.silentTicks < maxListingTicks {
		e.followedCommitIndex.Store(r.hardState.Commit)
	} else {
		e.followedCommitIndex.Store(0)
	}
}

func (e *elector) tickAsLeader() {
	r := e.replica
	isQuiescent := !r.isTransferring()
	r.node.WithProgress(func(storeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.isSelf(storeID) {
			return
		}
		if e.observeMatch(storeID, progress.Match); !e.observeFollowerReport(storeID, &progress) {
			isQuiescent = false
		}
	})
	copy(e.recentLastIndexes[1:], e.recentLastIndexes[:])
	e.recentLastIndexes[0] = r.lastIndex
	if !isQuiescent || r.host.tickCount.Load()%quiescentSlowdown == 0 {
		r.node.Tick()
	}
}

// observeFollowerReport counts a recent report that lists the term as a response, and returns whether the follower needs no heartbeat.
func (e *elector) observeFollowerReport(storeID uint64, progress *tracker.Progress) bool {
	r := e.replica
	report := r.host.getPeer(storeID).health.Load()
	if report == nil || progress.IsLearner { // No report to a learner lists the group.
		return false
	}
	listed, ageTicks := report.groups[r.group], int64(time.Since(report.receiveTime)/r.host.tickInterval)
	if listed.term != r.leadership.Term || ageTicks >= maxListingTicks {
		return false
	}
	e.responseTicks[storeID] = max(e.responseTicks[storeID], e.tickCount-ageTicks)
	return progress.State == tracker.StateReplicate && progress.Match >= e.recentLastIndexes[0] &&
		listed.commitIndex >= e.recentLastIndexes[maxListingTicks-1]
}
