package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// minHeadroomBytes makes the generator's garbage collections rare, because each adds to the measured latencies.
	minHeadroomBytes = 512 << 20
	// headroomBytesPerCheckRate holds about 20 s of the garbage of a check, and of its share of the writes.
	headroomBytesPerCheckRate = 16 << 10
	// headroomBytesPerConnection lets collections be further apart when they have more connections to mark.
	headroomBytesPerConnection = 256 << 10
)

// estimateHeadroomBytes returns the heap growth between collections that keeps them out of the load's p99.
func (o *Options) estimateHeadroomBytes() int {
	connectionCount := o.Callers.ConnectionCount
	if o.Callers.Protocol == ProtocolFleet {
		connectionCount = cmp.Or(connectionCount, fleetConnectionCount)
	}
	maxBytes := max(minHeadroomBytes, o.computeShare(connectionCount)*headroomBytesPerConnection)
	return min(max(o.computeShare(o.Workload.CheckRate), 0)*headroomBytesPerCheckRate, maxBytes)
}

// cpuReading is the CPU time that each process has used since it started. Servers are keyed by name.
type cpuReading struct {
	gatewaysAndStores map[string]float64
	vaults            map[string]float64
	generator, agents float64
}

// readCPU omits the vault of an existing cluster, which no live node can ask.
func (t *Target) readCPU(ctx context.Context) (cpuReading, error) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return cpuReading{}, fmt.Errorf("read the generator's CPU time: %w", err)
	}
	reading := cpuReading{
		gatewaysAndStores: map[string]float64{},
		vaults:            map[string]float64{},
		generator:         time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
	}
	if t.cluster == nil {
		nodes, err := t.listNodeStatuses(ctx)
		for _, node := range nodes {
			if node.Reachable {
				reading.gatewaysAndStores[node.Name] = node.GetProcess().GetCpuSeconds()
			}
		}
		return reading, err
	}
	usages, err := t.cluster.ReadUsage()
	for _, node := range t.cluster.Manifest().Nodes {
		if usage, isRunning := usages[node.Name]; isRunning && node.HasRole(devcluster.RoleVault) {
			reading.vaults[node.Name] = usage.CPUTime.Seconds()
		} else if isRunning {
			reading.gatewaysAndStores[node.Name] = usage.CPUTime.Seconds()
		}
	}
	return reading, err
}

// readProxyLags returns nil for an existing cluster, and if the proxy belongs to a server binary that does not measure its lag.
func (t *Target) readProxyLags() linkproxy.LagCounts {
	if t.cluster == nil {
		return nil
	}
	counts, _ := linkproxy.FetchLagCounts(t.cluster.Manifest().ProxyAddress)
	return counts
}

// readAgentCPU returns the CPU seconds of all agents. It is zero on a system other than Linux.
func (s *CallerSet) readAgentCPU() (seconds float64) {
	for _, agent := range s.agents {
		// The checks of an agent that has exited fail, which the report shows.
		usage, _ := devcluster.ReadProcessUsage(agent.command.Process.Pid)
		seconds += usage.CPUTime.Seconds()
	}
	return seconds
}

// subtract returns the CPU time since an earlier reading, of the processes that are in both.
func (r cpuReading) subtract(earlier cpuReading) CPUTime {
	sumIncreases := func(before, after map[string]float64) (sum float64) {
		for name, seconds := range after {
			if earlierSeconds, found := before[name]; found {
				sum += max(seconds-earlierSeconds, 0)
			}
		}
		return sum
	}
	return CPUTime{
		GatewayAndStore: sumIncreases(earlier.gatewaysAndStores, r.gatewaysAndStores),
		Vault:           sumIncreases(earlier.vaults, r.vaults),
		Generator:       r.generator - earlier.generator,
		Agents:          r.agents - earlier.agents,
	}
}

// waitForCompactions returns once the own cluster's servers are nearly idle, or after timeout. A preload writes
// much faster than the load that is measured, and leaves compactions behind.
func (t *Target) waitForCompactions(ctx context.Context, timeout time.Duration) error {
	const samplePeriod, idleCoresPerNode = time.Second, 0.15
	if t.cluster == nil {
		return nil
	}
	previous, err := t.readCPU(ctx)
	for remaining := timeout; err == nil && remaining >= samplePeriod; remaining -= samplePeriod {
		if err = loadgen.SleepUntil(ctx, time.Now().Add(samplePeriod)); err != nil {
			break
		}
		var current cpuReading
		current, err = t.readCPU(ctx)
		used, nodeCount := current.subtract(previous), len(current.gatewaysAndStores)+len(current.vaults)
		if previous = current; used.GatewayAndStore+used.Vault < idleCoresPerNode*float64(nodeCount)*samplePeriod.Seconds() {
			break
		}
	}
	return err
}

// readMemory describes the gateways that received traffic.
func (t *Target) readMemory(ctx context.Context, callers *CallerSet) (MemoryFigures, error) {
	hasTraffic := map[string]bool{}
	for _, gateway := range callers.Gateways {
		hasTraffic[gateway.Name] = true
	}
	var figures MemoryFigures
	nodes, err := t.listNodeStatuses(ctx)
	for _, node := range nodes {
		if hasTraffic[node.Name] {
			figures.keepLarger(computeMemoryFigures(node))
		}
	}
	return figures, err
}
