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
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/store"
)

// maxHealthyApplyLag exceeds the write stalls of a busy state database.
const maxHealthyApplyLag = 2 * time.Second

// readinessLogInterval is how often the node looks for a change of its problems to log.
const readinessLogInterval = time.Second

// listReadinessProblems returns why callers should avoid this node. A node with a gateway is ready when
// that gateway is fresh, whatever the state of its own store, because the other stores can serve it.
func (n *node) listReadinessProblems() []string {
	if problem := n.findMembershipProblem(); problem != "" {
		return []string{problem}
	}
	if n.gateway == nil {
		return n.listStoreProblems()
	}
	if !n.gateway.IsReady() {
		return []string{"the gateway has not loaded every shard, or cannot prove that it is fresh"}
	}
	return nil
}

// listProblems returns everything that an operator should know, readiness problems included.
func (n *node) listProblems() []string {
	problems := n.listReadinessProblems()
	if n.gateway != nil && n.findMembershipProblem() == "" {
		problems = append(problems, n.listStoreProblems()...)
	}
	problems = append(problems, n.listHistoryProblems()...)
	if n.store != nil && n.store.MeasureApplyLag() > maxHealthyApplyLag {
		problems = append(problems, fmt.Sprintf("the state database is over %s behind the log", maxHealthyApplyLag))
	}
	if n.store != nil {
		if shards := n.store.ListUnarchivedShards(); len(shards) > 0 {
			problems = append(problems, fmt.Sprintf("no vault copy has archived the writes of shards %v within %s; see 'tessaly vault status'", shards, store.MaxArchiveDelay))
		}
	}
	if n.store != nil && n.isLowOnSpace() {
		problems = append(problems, fmt.Sprintf("the disk has less than store.minimum_free_space=%s", n.config.Store.MinimumFreeSpace))
	}
	if n.credentials.Status().ReloadFailed {
		problems = append(problems, "the TLS files are invalid, so the previous ones are in effect and a restart would fail; see the node's log")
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
	if err := n.placement.CheckNotReplaced(); err != nil {
		return []string{apierror.ToProto(err).GetMessage()}
	}
	if _, found := n.topology.NodeByStoreID(n.self.StoreId); !found {
		return []string{"the store has a new data directory, and waits for the metadata group to admit it"}
	}
	var problems []string
	if n.host.Status().DiskStalled {
		problems = append(problems, "the disk is stalled")
	}
	return append(problems, n.listReplicaProblems()...)
}

// listReplicaProblems examines the groups whose placement includes this store.
func (n *node) listReplicaProblems() []string {
	var recovering, diverged, unverified, behind, leaderless, joining []int
	var awaited []uint64
	for group, placed := range placement.ListGroups(n.topology.Get()) {
		if !slices.Contains(placed.StoreIds, n.self.StoreId) {
			continue
		}
		if placed.Recovery != nil {
			recovering = append(recovering, group)
			continue
		}
		replica := n.host.Replica(uint32(group))
		if replica == nil {
			joining = append(joining, group)
			continue
		}
		switch status := replica.Status(); {
		case status.Diverged || n.store.IsOffChain(uint32(group)):
			diverged = append(diverged, group)
		case !status.Verified:
			unverified, awaited = append(unverified, group), append(awaited, status.AwaitedStores...)
		case !status.Configuration.HasVoter(n.self.StoreId):
			joining = append(joining, group)
		case status.Recovering:
			behind = append(behind, group)
		case status.LeaderID == 0:
			leaderless = append(leaderless, group)
		}
	}
	var problems []string
	if len(recovering) > 0 {
		problems = append(problems, fmt.Sprintf("%s: being recovered; see 'tessaly recovery status'", describeGroups(recovering)))
	}
	if len(diverged) > 0 {
		problems = append(problems, describeGroups(diverged)+": the replica's history differs from the other voters', which have lost acknowledged writes; see 'Divergent replica' in the runbook")
	}
	if len(behind) > 0 {
		problems = append(problems, describeGroups(behind)+": the log lacks entries that another voter has reported")
	}
	if len(unverified) > 0 {
		names := slices.Compact(placement.NameStores(n.topology, awaited))
		problems = append(problems, fmt.Sprintf("%s: waiting for stores %v to confirm that this disk is not an older copy", describeGroups(unverified), names))
	}
	if len(joining) > 0 {
		problems = append(problems, describeGroups(joining)+": the store is still joining")
	}
	if len(leaderless) > 0 {
		problems = append(problems, describeGroups(leaderless)+": no reachable leader")
	}
	return problems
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
