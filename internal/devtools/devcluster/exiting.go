package devcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	// signalDelay is the time that a process gets to react to a signal that was just sent.
	signalDelay = 500 * time.Millisecond
	// stoppingMessage is what a node logs at the start of its shutdown.
	stoppingMessage = "msg=stopping"
	// exitingFlag is Linux's PF_EXITING, which a zombie has too. statFlagsIndex counts the fields of /proc/PID/stat after the name.
	exitingFlag, statFlagsIndex = 0x4, 6
)

// waitIfExiting waits for a process that has begun to exit, and reports whether the process has exited.
func waitIfExiting(directory string, pid int) (bool, error) {
	if waitForExit(directory, signalDelay) {
		return true, nil
	} else if !hasExitingFlag(pid) && !hasLoggedStopping(directory) {
		return !isProcessRunning(directory), nil
	} else if !waitForExit(directory, killTimeout) {
		return false, fmt.Errorf("previous process: pid=%d, directory=%s: still exiting after %s", pid, directory, killTimeout)
	}
	return true, nil
}

// hasExitingFlag is false without /proc. The kernel frees a process's memory before it releases its locks.
func hasExitingFlag(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= statFlagsIndex {
		return false
	}
	flags, _ := strconv.ParseUint(string(fields[statFlagsIndex]), 10, 64)
	return flags&exitingFlag != 0
}

// recordLogOffset writes the size of log to lock, so that hasLoggedStopping ignores the output of earlier processes.
func recordLogOffset(lock, log *os.File) error {
	offset, err := log.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = fmt.Fprintf(lock, "%020d", offset)
	}
	return err
}

func hasLoggedStopping(directory string) bool {
	lock, _ := os.ReadFile(filepath.Join(directory, processLockName))
	log, _ := os.ReadFile(filepath.Join(directory, logFileName))
	offset, err := strconv.Atoi(string(lock))
	return err == nil && offset >= 0 && offset <= len(log) && bytes.Contains(log[offset:], []byte(stoppingMessage))
}
