package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/cluster/placement"
)

// listServingProblems returns why callers should avoid this node. A gateway serves whatever the state of its own store,
// because the other stores can supply it.
func (n *node) listServingProblems() []string {
	if problem := n.findMembershipProblem(); problem != "" {
		return []string{problem}
	}
	if n.gateway != nil {
		if !n.gateway.IsReady() {
			return []string{unservedShardProblem}
		}
		return nil
	}
	if problems := n.listDiskProblems(); len(problems) > 0 {
		return problems
	}
	if !n.isInContactWithAnyLeader() {
		return n.listReplicaProblems(n.classifyReplicas())
	}
	return nil
}

// isInContactWithAnyLeader is also true for a store without replicas.
func (n *node) isInContactWithAnyLeader() bool {
	hasReplica := false
	for group := range placement.ListGroups(n.topology.Get()) {
		if replica := n.host.Replica(uint32(group)); replica != nil {
			if hasReplica = true; replica.Status().LeaderID != 0 {
				return true
			}
		}
	}
	return !hasReplica
}

// listGatewayProblems gives the answer of /readyz/gateway, which is for load balancers.
func (n *node) listGatewayProblems() []string {
	if n.gateway == nil {
		return []string{"the node has no gateway role"}
	}
	return n.listServingProblems()
}

// listReadinessProblems gives the answer of /readyz, which is for rolling restarts. It also waits until the store votes in
// all of its groups, has caught up and has ended its cold-start waits, but only once: a later fault of one shard or peer must not
// make every node unready.
func (n *node) listReadinessProblems() []string {
	problems := n.listServingProblems()
	if len(problems) > 0 || n.store == nil || n.hasVotedInAllGroups.Load() {
		return problems
	}
	replicas := n.classifyReplicas()
	replicas.leaderless = nil
	problems = slices.Concat(n.listDiskProblems(), n.listReplicaProblems(replicas), n.listColdStartProblems(0))
	if lagging := n.placement.ListLaggingGroups(); len(lagging) > 0 {
		problems = append(problems, describeCatchUp(lagging))
	}
	if len(problems) == 0 {
		n.hasVotedInAllGroups.Store(true)
	}
	return problems
}

// newReadinessHandler answers 503 with the problems. The body of a 200 is "ok" only if the gateway serves every shard.
func (n *node) newReadinessHandler(listProblems func() []string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		switch problems := listProblems(); {
		case len(problems) > 0:
			http.Error(response, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
		case n.gateway != nil && !n.gateway.ServesEveryShard():
			fmt.Fprintln(response, "degraded:", unservedShardProblem)
		default:
			fmt.Fprintln(response, "ok")
		}
	}
}
