package benchmark

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// pinGateways confines each gateway to coreCount cores of its own, and the cluster's other processes
// and this one to the remaining cores. The Go runtime adjusts GOMAXPROCS within a second. restore gives
// this process its cores back.
func (t *Target) pinGateways(gateways []*tessalyv1.Endpoint, coreCount int) (restore func() error, err error) {
	var available unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	if available.Count() <= coreCount*len(gateways) {
		return nil, fmt.Errorf("%w: gateway_cores=%d for gateway_count=%d leaves none of core_count=%d for the generator",
			ErrInvalidOptions, coreCount, len(gateways), available.Count())
	}
	remaining, dedicated := available, make([]unix.CPUSet, len(gateways))
	for core, assignedCount := 0, 0; assignedCount < coreCount*len(gateways); core++ {
		if remaining.IsSet(core) {
			remaining.Clear(core)
			dedicated[assignedCount/coreCount].Set(core)
			assignedCount++
		}
	}
	manifest := t.cluster.Manifest()
	err = errors.Join(setProcessAffinity(os.Getpid(), &remaining), setProcessAffinity(manifest.ProxyPID, &remaining))
	for _, node := range manifest.Nodes {
		cores := &remaining
		if index := slices.IndexFunc(gateways, func(gateway *tessalyv1.Endpoint) bool { return gateway.Name == node.Name }); index >= 0 {
			cores = &dedicated[index]
		}
		err = errors.Join(err, setProcessAffinity(node.PID, cores))
	}
	return func() error { return setProcessAffinity(os.Getpid(), &available) }, err
}

// setProcessAffinity makes two passes, because a thread that starts during the first may inherit the old set.
func setProcessAffinity(pid int, cores *unix.CPUSet) error {
	for range 2 {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return fmt.Errorf("list threads: pid=%d: %w", pid, err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set CPU affinity: pid=%d: %w", pid, err)
			}
		}
	}
	return nil
}
