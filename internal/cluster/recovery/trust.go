package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store"
)

// maxListedProblems bounds the groups that an error describes.
const maxListedProblems = 8

// TrustDisks re-forms the groups that lack a quorum only because stores cannot verify their disks, or cannot end their
// cold-start wait. A disk may be older although the operator trusts it, so the groups start an epoch like lost ones: whoever has followed the earlier
// history then reloads. Unlike a forced recovery it needs only two zones, and a quarantine ends by itself once the
// absent voters have shown that the disks lacked no write.
func (m *Manager) TrustDisks(ctx context.Context, request *tessalyv1.ForceVerificationRequest, operator string) (*tessalyv1.ForceVerificationResponse, error) {
	a := &assessment{topology: m.options.Topology.Get(), plan: new(tessalyv1.RecoveryPlan), confirmedVersion: request.PlanTopologyVersion}
	if a.topology == nil {
		return nil, apierror.New(reasonUnavailable, "node %q has no topology yet", m.options.Self.Name)
	}
	names := request.OtherNames
	if request.Name != "" {
		names = append(names, request.Name)
	}
	if request.AllStores != (len(names) == 0) {
		return nil, apierror.New(reasonInvalid, "all_stores=%t with store_count=%d, expected either all_stores or the names of stores", request.AllStores, len(names))
	}
	for _, name := range names {
		if node, _ := m.options.Topology.NodeByName(name); node.GetStoreId() == 0 {
			return nil, apierror.New(reasonPrecondition, "node %q is not a store of the cluster", name)
		}
	}
	if err := m.inspectMembers(ctx, a, 0); err != nil {
		return nil, err
	}
	response := &tessalyv1.ForceVerificationResponse{UnreachableNodes: a.plan.UnreachableNodes, VaultUnknown: a.answers.isVaultUnknown(), TopologyVersion: new(a.topology.Version)}
	recovery := placement.Recovery{Reachable: a.members, Groups: map[uint32]placement.LostGroup{}, KeepsPlacement: true, StartedBy: operator}
	for index, placed := range placement.ListGroups(a.topology) {
		group := uint32(index)
		if a.isRecoveredSincePlan(placed) {
			continue
		}
		if !a.answers.awaitsTrust(group, placed, names) {
			if problem := m.describeMissingTrust(a.answers, group, placed, names); problem != "" {
				response.Problems = append(response.Problems, problem)
			}
			continue
		}
		if response.Groups = append(response.Groups, group); group == placement.MetadataGroup {
			continue
		}
		described, err := m.compareShard(ctx, a.answers, group, request.FromVault)
		if err != nil {
			return nil, err
		}
		response.Shards = append(response.Shards, described)
		// Only an acceptance ends the quarantine of a contradicted shard, and that waits for the copies.
		isTrusted := len(described.ContradictedBy) == 0
		response.VaultUnknown = response.VaultUnknown || isTrusted && a.answers.lacksVaultMajority(described.Shard) || a.answers.isUnproven(group, placed)
		recovery.Groups[group] = placement.LostGroup{
			SurvivorID: a.answers.findSurvivor(group).Node.StoreId, AwaitsVault: described.AwaitsVault, IsTrusted: isTrusted, RequiresNewestLog: true,
		}
	}
	// Every recovery includes the metadata group.
	if len(response.Groups) == 0 && len(response.Problems) > 0 && !a.isRecoveredSincePlan(a.topology.Metadata) {
		return nil, apierror.New(reasonPrecondition, "%d groups lack a quorum, and too few stores are reachable or named for any of them: %s. Start or name those stores, "+
			"or force a recovery if they are lost", len(response.Problems), strings.Join(response.Problems[:min(len(response.Problems), maxListedProblems)], "; "))
	} else if len(response.Groups) == 0 {
		return response, nil
	}
	next, err := m.planTopology(a, recovery)
	if err != nil {
		return response, err
	}
	var witnessErr error
	if err := m.requirePossibleWitnesses(a, response.Groups); err != nil && !request.WitnessStopped {
		witnessErr, response.WitnessRefusal = err, err.Error()
	}
	if response.FormerHosts = a.answers.listFormerHosts(response.Groups); request.ValidateOnly {
		return response, nil
	}
	if response.VaultUnknown && len(response.Shards) > 0 && !request.WithoutVault {
		return nil, apierror.New(reasonPrecondition, "too few vault copies have compared their history with the stores', so an older disk could go unnoticed; "+
			"start the copies, or set without_vault")
	}
	if witnessErr != nil {
		return nil, witnessErr
	}
	if len(response.FormerHosts) > 0 && !request.FormerHostsStopped {
		return nil, newFormerHostsError(response.FormerHosts)
	}
	return response, m.startEpoch(ctx, a, next, "operator", operator, "trusted", response.String())
}

// compareShard lists who contradicts the newest reachable log of a shard's group.
func (m *Manager) compareShard(ctx context.Context, answers inventory, group uint32, fromVault bool) (*tessalyv1.TrustedShard, error) {
	survivor := answers.findSurvivor(group)
	described := &tessalyv1.TrustedShard{Shard: group - store.GetGroup(0), Source: survivor.Node.Name}
	request, vaultCopies, observers := new(nodepb.CompareHistoryRequest), map[string]bool{}, map[string]bool{}
	for _, answer := range answers {
		for _, observed := range slices.Concat(answer.GatewayPositions, answer.VaultPositions) {
			if observed.Shard == described.Shard {
				request.Positions = append(request.Positions, observed)
			}
		}
		for _, observed := range answer.VaultPositions {
			vaultCopies[observed.Witness] = true
		}
		if replica := answer.Replicas[group]; replica.GetOlderCopy() || !meetsRequiredPosition(survivor.Replicas[group], replica) {
			observers["store:"+answer.Node.Name] = true
		}
	}
	for _, contradiction := range m.options.Topology.ListContradictions(described.Shard) {
		observers[contradiction.Witness] = true
	}
	client, err := m.dialPeer(described.Source)
	if err != nil {
		return nil, err
	}
	response, err := client.CompareHistory(ctx, request)
	if err != nil {
		return nil, apierror.New(reasonUnavailable, "compare shard=%d on store %q: %v", described.Shard, described.Source, err)
	}
	for _, missing := range response.GetMissingPositions() {
		observers[missing.Witness] = true
		described.AwaitsVault = described.AwaitsVault || fromVault && vaultCopies[missing.Witness]
	}
	described.ContradictedBy = slices.Sorted(maps.Keys(observers))
	return described, nil
}

// awaitsTrust reports whether the group lacks a quorum, will go on lacking it, and has a replica in every quorum if the
// named stores, or without names all stores, are trusted. Those replicas then hold every committed entry unless a disk
// is older. A leader makes no difference: on a starved store it can outlast its quorum by seconds.
func (s inventory) awaitsTrust(group uint32, placed *nodepb.GroupPlacement, names []string) bool {
	newest := s.findSurvivor(group).GetReplicas()[group]
	isAbsent := func(storeID uint64) bool { return s.describeAbsence(group, placed, names, storeID) != "" }
	return newest != nil && s.needsOperator(group, placed) && !mayHaveCommitted(newest, isAbsent) && !mayBeTrustedToo(newest, isAbsent)
}

// needsOperator reports whether the group cannot serve with the stores and vault copies that are reachable.
func (s inventory) needsOperator(group uint32, placed *nodepb.GroupPlacement) bool {
	return s.staysWithoutQuorum(group, placed) || s.isUnproven(group, placed)
}

// isUnproven reports whether the group has a quorum only with replicas whose cold-start wait may not end by itself.
func (s inventory) isUnproven(group uint32, placed *nodepb.GroupPlacement) bool {
	isListed := func(answer *nodepb.InspectGroupsResponse) bool {
		return slices.Contains(answer.GetUnprovenGroups(), group)
	}
	return placed.GetRecovery() == nil && slices.ContainsFunc(s, isListed) && !s.lacksQuorum(group, placed, false) &&
		!getConfiguration(s.findSurvivor(group).GetReplicas()[group]).HasQuorum(func(storeID uint64) bool {
			answer := s.findStore(storeID)
			return answer.GetReplicas()[group].GetVerified() && !isListed(answer)
		})
}

// mayBeTrustedToo reports whether the absent stores are half of the replica's voters, and enough for an epoch of their own.
func mayBeTrustedToo(replica *nodepb.InspectedReplica, isAbsent func(storeID uint64) bool) bool {
	presentCount := len(slices.DeleteFunc(slices.Clone(replica.GetVoters()), isAbsent))
	return presentCount > 1 && 2*presentCount == len(replica.GetVoters())
}

// staysWithoutQuorum reports whether the group lacks a quorum, and too few of the stores that answered can verify each other.
func (s inventory) staysWithoutQuorum(group uint32, placed *nodepb.GroupPlacement) bool {
	if !s.lacksQuorum(group, placed, false) {
		return false
	}
	newest := s.findSurvivor(group).GetReplicas()[group]
	return newest == nil || !s.canVerifyQuorum(group, placed, newest) ||
		s.hasReplica(group, func(replica *nodepb.InspectedReplica) bool { return !meetsRequiredPosition(newest, replica) })
}

// canVerifyQuorum reports whether a majority of the voters is verified, or will be by the stores that answered.
func (s inventory) canVerifyQuorum(group uint32, placed *nodepb.GroupPlacement, newest *nodepb.InspectedReplica) bool {
	voterSets := [][]uint64{newest.Voters, newest.OutgoingVoters}
	for _, answer := range s {
		for _, logged := range answer.GetReplicas()[group].GetLoggedVoters() {
			if logged.GetIndex() > newest.AppliedIndex {
				voterSets = append(voterSets, logged.GetStoreIds())
			}
		}
	}
	replies := multiraft.Replies{
		HasReplied: func(storeID uint64) bool { return s.findStore(storeID) != nil },
		IsVerified: func(storeID uint64) bool {
			replica := s.findStore(storeID).GetReplicas()[group]
			return replica.GetVerified() && hasState(replica, placed)
		},
		ShareZone: func(firstID, secondID uint64) bool {
			return s.findStore(firstID).GetNode().GetZone() == s.findStore(secondID).GetNode().GetZone()
		},
	}
	return getConfiguration(newest).HasQuorum(func(storeID uint64) bool {
		replies.StoreID = storeID
		return replies.IsVerified(storeID) || replies.HasReplied(storeID) && replies.CanVerify(voterSets)
	})
}

// describeAbsence says why a store's replica of the group cannot be trusted, or returns "" if it can.
func (s inventory) describeAbsence(group uint32, placed *nodepb.GroupPlacement, names []string, storeID uint64) string {
	answer := s.findStore(storeID)
	switch replica := answer.GetReplicas()[group]; {
	case answer == nil:
		return "is unreachable"
	case !hasState(replica, placed):
		return "has no state"
	case len(names) > 0 && !slices.Contains(names, answer.Node.GetName()) && !canVoteFor(replica, s.findSurvivor(group).GetReplicas()[group]):
		return "is not named"
	default:
		return ""
	}
}

// describeMissingTrust names the stores that a group lacks although awaitsTrust is false, or returns "" if it needs none.
func (m *Manager) describeMissingTrust(answers inventory, group uint32, placed *nodepb.GroupPlacement, names []string) string {
	if !answers.needsOperator(group, placed) {
		return ""
	}
	var absences []string
	for _, storeID := range slices.Concat(append(listVoterSets(answers.findSurvivor(group).GetReplicas()[group]), placed.GetStoreIds())...) {
		if absence := answers.describeAbsence(group, placed, names, storeID); absence != "" {
			absences = append(absences, placement.NameStore(m.options.Topology, storeID)+" "+absence)
		}
	}
	subject := "metadata"
	if slices.Sort(absences); group != placement.MetadataGroup {
		subject = fmt.Sprintf("shard=%d", group-store.GetGroup(0))
	}
	return subject + ": " + strings.Join(slices.Compact(absences), ", ")
}

// listVoterSets returns every set of voters of which a majority may have committed entries that the replica lacks. Either
// set of a joint configuration may have done so alone: before its leader entered it, or after one left it. A leader may
// also have applied a change that the replica has only logged.
func listVoterSets(replica *nodepb.InspectedReplica) [][]uint64 {
	sets := [][]uint64{replica.GetVoters(), replica.GetOutgoingVoters()}
	for _, logged := range replica.GetLoggedVoters() {
		sets = append(sets, logged.GetStoreIds())
	}
	return sets
}

// mayHaveCommitted reports whether the stores that satisfy include may have committed entries that the replica lacks.
func mayHaveCommitted(replica *nodepb.InspectedReplica, include func(storeID uint64) bool) bool {
	return replica.GetLogUnreadable() || slices.ContainsFunc(listVoterSets(replica), func(voters []uint64) bool {
		return multiraft.Configuration{Voters: voters}.HasQuorum(include)
	})
}

func (s inventory) isVaultUnknown() bool {
	return slices.ContainsFunc(s, (*nodepb.InspectGroupsResponse).GetExpectsVault) &&
		!slices.ContainsFunc(s, func(answer *nodepb.InspectGroupsResponse) bool { return len(answer.VaultPositions) > 0 })
}

// lacksVaultMajority reports whether too few copies have reported the shard to end a cold start. The first voters of an epoch have
// no cold-start wait, and the absent voters that end the quarantine may be backups too.
func (s inventory) lacksVaultMajority(shard uint32) bool {
	return slices.ContainsFunc(s, (*nodepb.InspectGroupsResponse).GetExpectsVault) &&
		!slices.ContainsFunc(s, func(answer *nodepb.InspectGroupsResponse) bool {
			return slices.Contains(answer.VaultMajorityShards, shard)
		})
}
