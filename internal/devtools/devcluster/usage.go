package devcluster

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource consumption of one process.
type Usage struct {
	// CPUTime is the user and system time since the process started, with a resolution of 10 ms.
	CPUTime       time.Duration
	ResidentBytes int64
}

// ReadUsage returns the usage of each running node by name. It requires Linux.
func (c *Cluster) ReadUsage() (map[string]Usage, error) {
	if err := c.Refresh(); err != nil {
		return nil, err
	}
	usages := map[string]Usage{}
	for _, node := range c.Manifest().Nodes {
		if node.PID == 0 {
			continue
		}
		usage, err := ReadProcessUsage(node.PID)
		if err != nil {
			return nil, err
		}
		usages[node.Name] = usage
	}
	return usages, nil
}

// ReadProxyUsage returns the usage of the link proxy, which is not part of the servers' cost.
func (c *Cluster) ReadProxyUsage() (Usage, error) { return ReadProcessUsage(c.Manifest().ProxyPID) }

// ReadProcessUsage returns the usage of any process. It requires Linux.
func ReadProcessUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read usage: pid=%d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, fmt.Errorf("read usage: pid=%d: %w", pid, err)
	}
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: int64(stat.ResidentMemory())}, nil
}
