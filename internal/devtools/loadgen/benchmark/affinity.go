package benchmark

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// minLiveNodeCoreCount is the smallest core set that a gateway or store gets by default. With
	// fewer, the standard load would be limited by the partitioning.
	minLiveNodeCoreCount = 4

	generatorName = "generator"
	proxyName     = "proxy"
)

// coreAssignment maps generatorName, proxyName and the nodes' names to ascending logical core numbers.
type coreAssignment map[string][]int

// computeLiveNodeCoreCount divides 60% of coreCount among the gateways and stores.
func computeLiveNodeCoreCount(coreCount int, cluster devcluster.Options) int {
	return coreCount * 3 / 5 / (len(devcluster.Zones) * max(cluster.CountNodesPerZone()+cluster.GatewaysPerZone, 1))
}

// usesCoreSets reports whether the benchmark confines its processes on a machine with coreCount cores.
func (o *Options) usesCoreSets(coreCount int) bool {
	isSufficient := computeLiveNodeCoreCount(coreCount, o.Cluster) >= minLiveNodeCoreCount
	return o.Profile == nil && (o.CoresPerGateway > 0 || (isSufficient && !o.DisableCoreSets))
}

// dedicatesCoresToLoops reports whether the generator's event loops get a core each, if there are enough.
func (o *Options) dedicatesCoresToLoops(coreCount int) bool {
	return o.Callers.Protocol == ProtocolFleet && o.CoresPerGateway == 0 && o.usesCoreSets(coreCount)
}

// buildNodeEnvironment leaves GOMAXPROCS empty for nodes that will be confined, unless the user has set
// it. Their runtimes then use all cores during the preload, and adopt a core set within a second.
func (o *Options) buildNodeEnvironment() []string {
	if !o.usesCoreSets(len(listAvailableCores())) {
		return o.Cluster.Environment
	}
	return append([]string{"GOMAXPROCS=" + os.Getenv("GOMAXPROCS")}, o.Cluster.Environment...)
}

// assignCores gives each of the dedicated nodes coresPerNode cores. The other processes share the rest.
func assignCores(cores []int, nodes []devcluster.Node, dedicatedNames []string, coresPerNode int) (coreAssignment, error) {
	if len(cores) == 0 {
		return nil, fmt.Errorf("%w: gateway_cores requires CPU affinity, which is available only on Linux", ErrInvalidOptions)
	}
	if coresPerNode > (len(cores)-1)/len(dedicatedNames) {
		return nil, fmt.Errorf("%w: gateway_cores=%d for gateway_count=%d leaves none of core_count=%d for the generator",
			ErrInvalidOptions, coresPerNode, len(dedicatedNames), len(cores))
	}
	sharedCores := cores[coresPerNode*len(dedicatedNames):]
	assignment := coreAssignment{generatorName: sharedCores, proxyName: sharedCores}
	for _, node := range nodes {
		assignment[node.Name] = sharedCores
	}
	for index, name := range dedicatedNames {
		assignment[name] = cores[index*coresPerNode:][:coresPerNode]
	}
	return assignment, nil
}

// separateGenerator divides the generator's core set: it keeps three fifths. The proxy and the vault nodes get
// half of the rest each. A busy vault may also use the proxy's half.
func (a coreAssignment) separateGenerator(isVaultBusy bool) {
	shared := a[generatorName]
	otherCount := (2*len(shared) + 4) / 5
	proxyCount := otherCount / 2
	if isVaultBusy {
		proxyCount = 0
	}
	for name, cores := range a {
		if slices.Equal(cores, shared) {
			a[name] = shared[proxyCount:otherCount]
		}
	}
	a[proxyName], a[generatorName] = shared[:otherCount/2], shared[otherCount:]
}

// separateProxy gives the proxy a seventh of the generator's core set. The generator and the vault nodes share the rest.
// A proxy that waits for a core lengthens every round trip between zones; journal/harness-floor.md has the measurements.
func (a coreAssignment) separateProxy() {
	shared := a[generatorName]
	proxyCount := (len(shared) + 4) / 7
	for name, cores := range a {
		if slices.Equal(cores, shared) {
			a[name] = shared[proxyCount:]
		}
	}
	if proxyCount > 0 {
		a[proxyName] = shared[:proxyCount]
	}
}

// selectDedicatedNodes returns the nodes that get cores of their own, and how many each gets.
func (o *Options) selectDedicatedNodes(coreCount int, nodes []devcluster.Node, gateways []*tessalyv1.Endpoint) (names []string, coresPerNode int) {
	if o.CoresPerGateway > 0 {
		for _, gateway := range gateways {
			names = append(names, gateway.Name)
		}
		return names, o.CoresPerGateway
	}
	for _, node := range nodes {
		if !node.HasRole(devcluster.RoleVault) {
			names = append(names, node.Name)
		}
	}
	if o.Callers.Protocol == ProtocolAgent {
		// The agents stand for other hosts, and divide three quarters of the cores with the nodes.
		return names, coreCount * 3 / 4 / (len(names) + len(gateways))
	}
	return names, computeLiveNodeCoreCount(coreCount, o.Cluster)
}

// confineProcesses sets t.coreSets as options select, and applies it. restore gives the current process
// its cores back.
func (t *Target) confineProcesses(options *Options, callers *CallerSet) (restore func() error, err error) {
	cores := listAvailableCores()
	if !options.usesCoreSets(len(cores)) {
		return func() error { return nil }, nil
	}
	nodes := t.cluster.Manifest().Nodes
	dedicatedNames, coresPerNode := options.selectDedicatedNodes(len(cores), nodes, callers.Gateways)
	for _, agent := range callers.agents {
		dedicatedNames = append(dedicatedNames, agent.name)
	}
	if t.coreSets, err = assignCores(cores, nodes, dedicatedNames, coresPerNode); err != nil {
		return nil, err
	}
	if options.CoresPerGateway == 0 && options.Callers.Protocol != ProtocolFleet {
		t.coreSets.separateGenerator(options.Restore != nil || options.Fault == FaultIsolateVault)
	} else if options.CoresPerGateway == 0 {
		t.coreSets.separateProxy()
	}
	restore = func() error { return setOwnAffinity(cores) }
	err = errors.Join(setOwnAffinity(t.coreSets[generatorName]), setProcessAffinity(t.cluster.Manifest().ProxyPID, t.coreSets[proxyName]))
	if options.dedicatesCoresToLoops(len(cores)) {
		t.pinner = pinLoops(callers.Callers, t.coreSets[generatorName])
	}
	if t.pinner != nil {
		for _, node := range t.cluster.ListNodes(devcluster.RoleVault) {
			t.coreSets[node.Name] = t.pinner.sharedCores
		}
		stopConfinement := t.pinner.startConfinement()
		restore = func() error {
			stopConfinement()
			return setOwnAffinity(cores)
		}
	}
	for _, node := range nodes {
		err = errors.Join(err, t.confineNode(node.Name))
	}
	for _, agent := range callers.agents {
		err = errors.Join(err, setProcessAffinity(agent.command.Process.Pid, t.coreSets[agent.name]))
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

// lendCoresToGenerator adds the cores of stopped nodes to the generator's, which must make the handshakes of all their callers.
func (t *Target) lendCoresToGenerator(nodeNames []string) error {
	var cores []int
	for _, name := range nodeNames {
		cores = append(cores, t.coreSets[name]...)
	}
	if t.pinner != nil {
		t.pinner.addSharedCores(cores)
	} else if len(cores) > 0 {
		return setOwnAffinity(slices.Concat(cores, t.coreSets[generatorName]))
	}
	return nil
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
