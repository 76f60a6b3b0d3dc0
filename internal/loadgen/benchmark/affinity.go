package benchmark

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devcluster"
)

const (
	// referenceCoreCount is the machine size for which the proxy's and a vault node's counts are given.
	// They grow in proportion on larger machines.
	referenceCoreCount = 32
	proxyCoreCount     = 3
	vaultCoreCount     = 1
	// minLiveNodeCoreCount is the smallest core set that a gateway or store gets by default. With
	// fewer, the standard load would be limited by the partitioning.
	minLiveNodeCoreCount = 4

	generatorName = "generator"
	proxyName     = "proxy"
)

// coreAssignment maps generatorName, proxyName and the nodes' names to ascending logical core numbers.
type coreAssignment map[string][]int

// coreCounts is the size of each kind of process's core set. The generator gets the remaining cores.
type coreCounts struct{ liveNode, vaultNode, proxy int }

// computeCoreCounts reserves a quarter of coreCount for the generator. It counts the vault nodes even
// if the cluster has none, so that runs with and without a vault are comparable.
func computeCoreCounts(coreCount int, cluster devcluster.Options) (counts coreCounts, isSufficient bool) {
	scaledCount, zoneCount := max(coreCount, referenceCoreCount), len(devcluster.Zones)
	counts.proxy = proxyCoreCount * scaledCount / referenceCoreCount
	counts.vaultNode = vaultCoreCount * scaledCount / referenceCoreCount
	liveNodeCount := zoneCount * max(cmp.Or(cluster.NodesPerZone, 1)+cluster.GatewaysPerZone, 1)
	counts.liveNode = (coreCount - coreCount/4 - counts.proxy - zoneCount*counts.vaultNode) / liveNodeCount
	return counts, counts.liveNode >= minLiveNodeCoreCount
}

// usesCoreSets reports whether the benchmark confines its processes on a machine with coreCount cores.
func (o *Options) usesCoreSets(coreCount int) bool {
	_, isSufficient := computeCoreCounts(coreCount, o.Cluster)
	return o.Profile == nil && (o.CoresPerGateway > 0 || (isSufficient && !o.DisableCoreSets))
}

// buildNodeEnvironment leaves GOMAXPROCS empty for nodes that will be confined, unless the user has set
// it. Their runtimes then use all cores during the preload, and adopt a core set within a second.
func (o *Options) buildNodeEnvironment() []string {
	if !o.usesCoreSets(len(listAvailableCores())) {
		return o.Cluster.Environment
	}
	return append([]string{"GOMAXPROCS=" + os.Getenv("GOMAXPROCS")}, o.Cluster.Environment...)
}

// assignDisjointCores gives every process its own part of cores.
func assignDisjointCores(cores []int, nodes []devcluster.Node, counts coreCounts) coreAssignment {
	assignment := coreAssignment{}
	var vaultNames []string
	for _, node := range nodes {
		if node.HasRole(devcluster.RoleVault) {
			vaultNames = append(vaultNames, node.Name)
		} else {
			assignment[node.Name], cores = cores[:counts.liveNode], cores[counts.liveNode:]
		}
	}
	for index, name := range vaultNames {
		assignment[name] = cores[index*counts.vaultNode:][:counts.vaultNode]
	}
	cores = cores[len(devcluster.Zones)*counts.vaultNode:]
	assignment[proxyName], assignment[generatorName] = cores[:counts.proxy], cores[counts.proxy:]
	return assignment
}

// assignGatewayCores gives each of gateways coresPerGateway cores. The other processes share the rest.
func assignGatewayCores(cores []int, nodes []devcluster.Node, gateways []*tessalyv1.Endpoint, coresPerGateway int) (coreAssignment, error) {
	if len(cores) == 0 {
		return nil, fmt.Errorf("%w: gateway_cores requires CPU affinity, which is available only on Linux", ErrInvalidOptions)
	}
	if coresPerGateway > (len(cores)-1)/len(gateways) {
		return nil, fmt.Errorf("%w: gateway_cores=%d for gateway_count=%d leaves none of core_count=%d for the generator",
			ErrInvalidOptions, coresPerGateway, len(gateways), len(cores))
	}
	sharedCores := cores[coresPerGateway*len(gateways):]
	assignment := coreAssignment{generatorName: sharedCores, proxyName: sharedCores}
	for _, node := range nodes {
		assignment[node.Name] = sharedCores
	}
	for index, gateway := range gateways {
		assignment[gateway.Name] = cores[index*coresPerGateway:][:coresPerGateway]
	}
	return assignment, nil
}

// confineProcesses sets t.coreSets as options select, and applies it. restore gives the current process
// its cores back.
func (t *Target) confineProcesses(options *Options, gateways []*tessalyv1.Endpoint) (restore func() error, err error) {
	cores := listAvailableCores()
	if !options.usesCoreSets(len(cores)) {
		return func() error { return nil }, nil
	}
	nodes := t.cluster.Manifest().Nodes
	if options.CoresPerGateway == 0 {
		counts, _ := computeCoreCounts(len(cores), options.Cluster)
		t.coreSets = assignDisjointCores(cores, nodes, counts)
	} else if t.coreSets, err = assignGatewayCores(cores, nodes, gateways, options.CoresPerGateway); err != nil {
		return nil, err
	}
	restore = func() error { return setOwnAffinity(cores) }
	err = errors.Join(setOwnAffinity(t.coreSets[generatorName]), setProcessAffinity(t.cluster.Manifest().ProxyPID, t.coreSets[proxyName]))
	for _, node := range nodes {
		err = errors.Join(err, t.confineNode(node.Name))
	}
	if err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

// confineNode applies the node's core set, if it has one. A restarted node needs it again, because a
// new process inherits the generator's.
func (t *Target) confineNode(name string) error {
	node, err := t.cluster.GetNode(name)
	if err != nil || t.coreSets == nil {
		return err
	}
	return setProcessAffinity(node.PID, t.coreSets[name])
}

// setOwnAffinity also updates GOMAXPROCS at once, because the generator is sized by it.
func setOwnAffinity(cores []int) error {
	err := setProcessAffinity(os.Getpid(), cores)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
	}
	return err
}

// formatCoreSets returns each core set in the notation of taskset, such as "0-5,8".
func (a coreAssignment) formatCoreSets() map[string]string {
	formatted := map[string]string{}
	for name, cores := range a {
		var ranges []string
		for index, core := range cores {
			if !slices.Contains(cores[:index], core-1) {
				ranges = append(ranges, strconv.Itoa(core))
			} else if !slices.Contains(cores[index:], core+1) {
				ranges[len(ranges)-1] += "-" + strconv.Itoa(core)
			}
		}
		formatted[name] = strings.Join(ranges, ",")
	}
	return formatted
}
