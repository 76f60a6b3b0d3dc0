package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/store"
)

// maxHealthyApplyLag exceeds the write stalls of a busy state database.
const maxHealthyApplyLag = 2 * time.Second

// readinessLogInterval is how often the node looks for a change of its problems to log.
const readinessLogInterval = time.Second

const unservedShardProblem = "the gateway has not loaded every shard, or cannot prove that it is fresh"

// listProblems returns everything that an operator should know, readiness problems included.
func (n *node) listProblems() (problems []string) {
	if problem := n.findMembershipProblem(); problem != "" {
		problems = append(problems, problem)
	} else {
		if n.gateway != nil && !n.gateway.ServesEveryShard() {
			problems = append(problems, unservedShardProblem)
		}
		problems = append(problems, n.listStoreProblems()...)
	}
	if n.gateway != nil && n.gateway.IsUndersized() {
		problems = append(problems, fmt.Sprintf("the index is outgrowing gateway.index_memory_limit=%s, which is below the median gateway's; "+
			"give this node more memory, or remove it", config.ByteSize(n.self.IndexMemoryLimit)))
	}
	problems = append(problems, n.listHistoryProblems()...)
	if n.store != nil && n.store.MeasureApplyLag() > maxHealthyApplyLag {
		problems = append(problems, fmt.Sprintf("the state database is over %s behind the log", maxHealthyApplyLag))
	}
	if n.store != nil {
		if shards := n.store.ListUnarchivedShards(); len(shards) > 0 {
			problems = append(problems, fmt.Sprintf("no vault copy has archived the writes of shards %v within %s; see 'tessaly vault status'", shards, store.MaxArchiveDelay))
		}
		if shards := n.store.ListDiscardingShards(); len(shards) > 0 {
			problems = append(problems, fmt.Sprintf("the backlog is full, so the store has discarded entries of shards %v that the vault lacks, and fewer "+
				"than two zones keep them; bring the vault back, or add disk space", shards))
		}
	}
	if n.store != nil && n.isLowOnSpace() {
		problems = append(problems, fmt.Sprintf("the disk has less than store.minimum_free_space=%s", n.config.Store.MinimumFreeSpace))
	}
	if n.credentials.Status().ReloadFailed {
		problems = append(problems, "the TLS files are invalid, so the previous ones are in effect and a restart would fail; see the node's log")
	}
	// A gateway always has the stores' entries, but a store must keep them in effect while the others are down.
	if missing := n.credentials.ListMissingDenyEntries(); len(missing) > 0 && (n.store != nil || n.config.TLS.DenyListFile != "") {
		problems = append(problems, fmt.Sprintf("tls.deny_list_file=%q lacks %d entries of other nodes, such as %s; copy the deny list to this node",
			n.config.TLS.DenyListFile, len(missing), missing[0]))
	}
	if bounds := n.monitor.GetMajority().Read(); bounds.Earliest != bounds.Latest {
		problems = append(problems, "the zones' clocks do not establish the time, so checks of tokens that expire between their times are refused")
	} else if n.monitor.GetMajority().MeasureOffset().Abs() > clock.MaxSkew {
		problems = append(problems, fmt.Sprintf("the wall clock differs from the majority's by more than %s", clock.MaxSkew))
	}
	return problems
}

func (n *node) findMembershipProblem() string {
	_, isMember := n.topology.NodeByName(n.self.Name)
	switch {
	case n.stopping.Load():
		return "the node is stopping"
	case n.self.Restricted && !isMember:
		return "the gateway has not joined yet; that needs a seed or peer that answers, and a leader of the metadata group"
	case n.topology.Get() == nil:
		return "no peer has a topology; for a new cluster, run 'tessaly cluster bootstrap', and to replace a lost one, 'tessaly recovery rebuild'"
	case !isMember:
		return fmt.Sprintf("the node is not a member; run 'tessaly cluster add-node %s --address %s'", n.self.Name, n.self.NodeAddress)
	}
	return ""
}

func (n *node) listStoreProblems() []string {
	if n.store == nil {
		return nil
	}
	if problems := n.listDiskProblems(); len(problems) > 0 {
		return problems
	}
	return n.listReplicaProblems(n.classifyReplicas())
}

// listDiskProblems returns what keeps the store from taking part in any group.
func (n *node) listDiskProblems() []string {
	if err := n.placement.CheckNotReplaced(); err != nil {
		return []string{apierror.ToProto(err).GetMessage()}
	}
	if _, found := n.topology.NodeByStoreID(n.self.StoreId); !found {
		return []string{"the store has a new data directory, and waits for the metadata group to admit it"}
	}
	if n.store.IsDiskFull() {
		return []string{"the disk is full, so the store takes only the entries that a quorum needs from it"}
	}
	if n.host.Status().DiskStalled {
		return []string{"the disk is stalled"}
	}
	return nil
}

// unhealthyGroups lists group numbers by the problem of this store's replica.
type unhealthyGroups struct {
	recovering, diverged, unverified, behind, leaderless, joining []int
	// awaited has the stores that the unverified replicas wait for.
	awaited []uint64
}

// classifyReplicas examines the groups whose placement includes this store.
func (n *node) classifyReplicas() (groups unhealthyGroups) {
	for group, placed := range placement.ListGroups(n.topology.Get()) {
		if !slices.Contains(placed.StoreIds, n.self.StoreId) {
			continue
		}
		if placed.Recovery != nil {
			groups.recovering = append(groups.recovering, group)
			continue
		}
		replica := n.host.Replica(uint32(group))
		if replica == nil {
			groups.joining = append(groups.joining, group)
			continue
		}
		switch status := replica.Status(); {
		case status.Diverged || n.store.IsOffChain(uint32(group)):
			groups.diverged = append(groups.diverged, group)
		case !status.Verified:
			groups.unverified, groups.awaited = append(groups.unverified, group), append(groups.awaited, status.AwaitedStores...)
		case !status.Configuration.HasVoter(n.self.StoreId):
			groups.joining = append(groups.joining, group)
		case status.Recovering:
			groups.behind = append(groups.behind, group)
		case status.LeaderID == 0:
			groups.leaderless = append(groups.leaderless, group)
		}
	}
	return groups
}

func (n *node) listReplicaProblems(groups unhealthyGroups) []string {
	var problems []string
	if len(groups.recovering) > 0 {
		problems = append(problems, fmt.Sprintf("%s: being recovered; see 'tessaly recovery status'", describeGroups(groups.recovering)))
	}
	if len(groups.diverged) > 0 {
		problems = append(problems, describeGroups(groups.diverged)+": the replica's history differs from the other voters', which have lost acknowledged writes; see 'Divergent replica' in the runbook")
	}
	if len(groups.behind) > 0 {
		problems = append(problems, describeGroups(groups.behind)+": the log lacks entries that another voter has reported")
	}
	if len(groups.unverified) > 0 {
		names := slices.Compact(placement.NameStores(n.topology, groups.awaited))
		problems = append(problems, fmt.Sprintf("%s: waiting for stores %v to confirm that this disk is not an older copy; %s",
			describeGroups(groups.unverified), names, n.describeVerificationRemedy()))
	}
	if len(groups.joining) > 0 {
		problems = append(problems, describeGroups(groups.joining)+": the store is still joining")
	}
	if len(groups.leaderless) > 0 {
		problems = append(problems, describeGroups(groups.leaderless)+": no reachable leader")
	}
	return problems
}

func (n *node) describeVerificationRemedy() string {
	const remedy = "start them, or run 'tessaly cluster trust-disk'"
	if placement.GetVotersPerZone(n.topology.Get()) > 1 {
		return remedy
	}
	return remedy + ". With 'tessaly cluster set-voters-per-zone 2', one dead store causes no such wait"
}

// describeGroups names Raft groups as the SHARD column of 'tessaly cluster status' does.
func describeGroups(groups []int) string {
	names := make([]string, len(groups))
	for index, group := range groups {
		if names[index] = strconv.Itoa(group - 1); uint32(group) == placement.MetadataGroup {
			names[index] = "metadata"
		}
	}
	return fmt.Sprintf("shards %v", names)
}

// logReadiness logs each change of the node's problems until ctx ends.
func (n *node) logReadiness(ctx context.Context) {
	ticker := time.NewTicker(readinessLogInterval)
	defer ticker.Stop()
	var logged []string
	for isFirst := true; ; isFirst = false {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		n.listReadinessProblems() // It records that the store has voted, even if nothing probes /readyz.
		problems := n.listProblems()
		switch {
		case n.stopping.Load() || !isFirst && slices.Equal(problems, logged):
		case len(problems) == 0:
			n.logger.Info("healthy")
		default:
			n.logger.Warn("not healthy", "problems", strings.Join(problems, "; "))
		}
		logged = problems
	}
}
