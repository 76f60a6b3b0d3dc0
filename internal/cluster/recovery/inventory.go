package recovery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// peerTimeout bounds one call to a node. It is below a client's timeout for one attempt.
const peerTimeout = time.Second

// reconnectDelay exceeds the longest backoff of a connection to a node.
const reconnectDelay = 300 * time.Millisecond

// inventory holds the answers of the nodes that replied at about one instant.
type inventory []*nodepb.InspectGroupsResponse

// inspectNodes asks the nodes in parallel, and also returns the names of those that did not answer.
func (m *Manager) inspectNodes(ctx context.Context, names []string) (answers inventory, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	responses := make(inventory, len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		calls.Go(func() {
			if client, err := m.dialPeer(name); err == nil {
				responses[index], _ = client.InspectGroups(ctx, new(nodepb.InspectGroupsRequest)) // Any failure makes the node unreachable.
			}
		})
	}
	calls.Wait()
	for index, response := range responses {
		if response == nil {
			unreachable = append(unreachable, names[index])
		} else if member, _ := m.options.Topology.NodeByName(names[index]); member.GetRestricted() {
			// A gateway certificate is an observer, and nothing else.
			answers = append(answers, &nodepb.InspectGroupsResponse{
				Node: member, TopologyVersion: min(response.TopologyVersion, m.options.Topology.Get().GetVersion()), GatewayPositions: response.GatewayPositions,
			})
		} else {
			answers = append(answers, response)
		}
	}
	return answers, unreachable
}

// inspectReconnectedNodes is inspectNodes that asks again after a fast failure, because a call to a node that has just started
// fails until the connection's backoff ends.
func (m *Manager) inspectReconnectedNodes(ctx context.Context, names []string) (answers inventory, unreachable []string) {
	retryTime := time.Now().Add(reconnectDelay)
	answers, unreachable = m.inspectNodes(ctx, names)
	if delay := time.Until(retryTime); len(unreachable) > 0 && delay > 0 && wakeup.Sleep(ctx, delay) {
		if reconnected, _ := m.inspectNodes(ctx, unreachable); len(reconnected) > 0 {
			return m.inspectNodes(ctx, names)
		}
	}
	return answers, unreachable
}

// findStore returns nil if the store did not answer.
func (s inventory) findStore(storeID uint64) *nodepb.InspectGroupsResponse {
	if index := slices.IndexFunc(s, func(answer *nodepb.InspectGroupsResponse) bool { return answer.GetNode().GetStoreId() == storeID }); index >= 0 {
		return s[index]
	}
	return nil
}

func (s inventory) hasReplica(group uint32, matches func(*nodepb.InspectedReplica) bool) bool {
	return slices.ContainsFunc(s, func(answer *nodepb.InspectGroupsResponse) bool { return matches(answer.GetReplicas()[group]) })
}

// isSeeded reports whether a store has the group's state in epoch.
func (s inventory) isSeeded(group uint32, epoch uint64) bool {
	return s.hasReplica(group, func(replica *nodepb.InspectedReplica) bool { return replica.GetAppliedIndex() >= epoch })
}

// canSeed reports whether every voter has answered, and none has seen a term of the epoch. Otherwise a seed whose
// disk is an older copy could give the epoch a second, different first state.
func (s inventory) canSeed(group uint32, placed *nodepb.GroupPlacement) bool {
	return s.hasAnswered(placed.GetBootstrapStoreIds()) &&
		!s.hasReplica(group, func(replica *nodepb.InspectedReplica) bool { return replica.GetTerm() >= placed.GetEpoch() })
}

func (s inventory) hasAnswered(storeIDs []uint64) bool {
	return len(s.listAbsent(storeIDs)) == 0
}

// listAbsent returns those of storeIDs that did not answer.
func (s inventory) listAbsent(storeIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(storeIDs), func(storeID uint64) bool { return s.findStore(storeID) != nil })
}

// findSurvivor returns the store whose replica has state and the newest log by Raft's rule, or nil.
func (s inventory) findSurvivor(group uint32) (newest *nodepb.InspectGroupsResponse) {
	for _, answer := range s {
		replica, best := answer.GetReplicas()[group], newest.GetReplicas()[group]
		if replica.GetAppliedIndex() > 0 && getLastPosition(best).IsOlderThan(getLastPosition(replica)) {
			newest = answer
		}
	}
	return newest
}

// listHolders returns the stores whose replicas have state, newest log first. Among equal logs a readable one comes first, and
// then the store with the lowest count in seedCounts.
func (s inventory) listHolders(group uint32, seedCounts map[uint64]int) inventory {
	holders := slices.DeleteFunc(slices.Clone(s), func(answer *nodepb.InspectGroupsResponse) bool {
		return answer.GetReplicas()[group].GetAppliedIndex() == 0
	})
	getCost := func(answer *nodepb.InspectGroupsResponse) int {
		if answer.Replicas[group].LogUnreadable {
			return math.MaxInt
		}
		return seedCounts[answer.Node.GetStoreId()]
	}
	slices.SortStableFunc(holders, func(a, b *nodepb.InspectGroupsResponse) int {
		left, right := a.Replicas[group], b.Replicas[group]
		return cmp.Or(cmp.Compare(right.LastTerm, left.LastTerm), cmp.Compare(right.LastIndex, left.LastIndex), cmp.Compare(getCost(a), getCost(b)))
	})
	return holders
}

// isLost reports whether the group has no leader, and lacks a quorum.
func (s inventory) isLost(group uint32, placed *nodepb.GroupPlacement, withoutVault bool) bool {
	return !s.hasLeader(group, placed) && s.lacksQuorum(group, placed, withoutVault)
}

func (s inventory) hasLeader(group uint32, placed *nodepb.GroupPlacement) bool {
	return s.hasReplica(group, func(replica *nodepb.InspectedReplica) bool {
		return replica.GetLeading() && replica.GetTerm() >= placed.GetEpoch()
	})
}

// lacksQuorum reports whether the stores that answered cannot elect a leader of the group. It is false if the group's
// recovery can still finish, unless withoutVault ends its wait for the vault.
func (s inventory) lacksQuorum(group uint32, placed *nodepb.GroupPlacement, withoutVault bool) bool {
	epoch := placed.GetEpoch()
	if pending := placed.GetRecovery(); pending != nil {
		if s.isSeeded(group, epoch) && s.hasAnswered(placed.GetBootstrapStoreIds()) ||
			s.canSeed(group, placed) && (!withoutVault || !pending.GetAwaitsVault()) && !s.awaitsAbsentVoters(group, placed) {
			return false
		}
	}
	newest := s.findSurvivor(group).GetReplicas()[group]
	return !getConfiguration(newest).HasQuorum(func(storeID uint64) bool {
		replica := s.findStore(storeID).GetReplicas()[group]
		return hasState(replica, placed) && canVoteFor(replica, newest)
	})
}

// findShortestLog returns the lowest last index among the voters' replicas that have state.
func (s inventory) findShortestLog(group uint32, voters []uint64) uint64 {
	shortest := s.findSurvivor(group).GetReplicas()[group].GetLastIndex()
	for _, storeID := range voters {
		if replica := s.findStore(storeID).GetReplicas()[group]; replica.GetAppliedIndex() > 0 {
			shortest = min(shortest, replica.LastIndex)
		}
	}
	return shortest
}

func getConfiguration(replica *nodepb.InspectedReplica) multiraft.Configuration {
	return multiraft.Configuration{Voters: replica.GetVoters(), OutgoingVoters: replica.GetOutgoingVoters()}
}

func getLastPosition(replica *nodepb.InspectedReplica) raftlog.Position {
	return raftlog.Position{Index: replica.GetLastIndex(), Term: replica.GetLastTerm()}
}

func isUncompared(replica *nodepb.InspectedReplica) bool {
	return replica.GetAppliedIndex() > 0 && replica.GetUncompared()
}

// hasState reports whether the replica has state of the group's current epoch.
func hasState(replica *nodepb.InspectedReplica, placed *nodepb.GroupPlacement) bool {
	return replica.GetAppliedIndex() >= max(placed.GetEpoch(), 1)
}

// meetsRequiredPosition reports whether the candidate's log is at least as new as the voter's required position.
func meetsRequiredPosition(candidate, voter *nodepb.InspectedReplica) bool {
	return !getLastPosition(candidate).IsOlderThan(raftlog.Position{Index: voter.GetFloorIndex(), Term: voter.GetFloorTerm()})
}

func canVoteFor(voter, candidate *nodepb.InspectedReplica) bool {
	return voter.GetVerified() && meetsRequiredPosition(candidate, voter)
}
