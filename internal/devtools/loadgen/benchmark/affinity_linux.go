package benchmark

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listAvailableCores returns the logical cores that the current process may use, or none if unknown.
func listAvailableCores() (cores []int) {
	var available unix.CPUSet
	if unix.SchedGetaffinity(0, &available) != nil {
		return nil
	}
	for core := 0; len(cores) < available.Count(); core++ {
		if available.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setThreadAffinity(threadID int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(threadID, &set)
}

func getThreadID() int { return unix.Gettid() }

// listOwnThreads returns none if /proc is unreadable.
func listOwnThreads() (threadIDs []int) {
	threads, _ := procfs.AllThreads(unix.Getpid())
	for _, thread := range threads {
		threadIDs = append(threadIDs, thread.PID)
	}
	return threadIDs
}

// setProcessAffinity makes two passes, because a thread that starts during the first may inherit the old set.
func setProcessAffinity(pid int, cores []int) error {
	for range 2 {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return fmt.Errorf("list threads: pid=%d: %w", pid, err)
		}
		for _, thread := range threads {
			if err := setThreadAffinity(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set CPU affinity: pid=%d: %w", pid, err)
			}
		}
	}
	return nil
}
