package devcluster

import (
	"fmt"
	"os"
	"runtime"
	"slices"
)

const (
	// The weights divide the machine's cores among the processes of a cluster.
	liveNodeWeight  = 4
	vaultNodeWeight = 1
	proxyWeight     = 1
	// minCoreShare lets a node serve requests while one goroutine is busy.
	minCoreShare = 2
)

// buildEnvironment returns the environment of a node's process. The nodes stand for separate hosts, and
// a runtime that assumes the whole machine delays the others, so GOMAXPROCS defaults to the node's share.
// A later entry overrides an earlier one.
func (m *Manifest) buildEnvironment(node *Node) []string {
	defaults := []string{fmt.Sprintf("GOMAXPROCS=%d", m.computeCoreShare(node, runtime.GOMAXPROCS(0)))}
	return slices.Concat(defaults, os.Environ(), m.Environment)
}

func (m *Manifest) computeCoreShare(node *Node, coreCount int) int {
	totalWeight := proxyWeight
	for _, other := range m.Nodes {
		totalWeight += other.getCoreWeight()
	}
	return max(coreCount*node.getCoreWeight()/totalWeight, minCoreShare)
}

func (n Node) getCoreWeight() int {
	if n.HasRole(RoleVault) {
		return vaultNodeWeight
	}
	return liveNodeWeight
}
