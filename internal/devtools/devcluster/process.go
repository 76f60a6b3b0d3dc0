package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	// processLockName is a file in a process's directory. The process inherits an exclusive lock on
	// it, which the kernel releases at exit. A recorded PID is signalled only while that lock is held,
	// so a PID that another program has reused is never signalled. It holds the offset of the process's output in the log.
	processLockName = "process.lock"
	logFileName     = "output.log"

	pollInterval = 20 * time.Millisecond
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 15 * time.Second
	// killTimeout limits the wait for an exit after SIGKILL, which pending disk I/O can delay.
	killTimeout = time.Minute
)

// lockFile waits for an exclusive lock on path.
func lockFile(path string) (unlock func(), err error) {
	file, err := openLockedFile(path, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	return func() { unlockFile(file) }, nil
}

func openLockedFile(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), operation)
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// unlockFile unlocks explicitly, because a concurrently forked child shares the descriptor until exec.
func unlockFile(file *os.File) {
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	_ = file.Close()
}

// isProcessRunning reports whether the process that was started for directory still exists.
func isProcessRunning(directory string) bool {
	file, err := openLockedFile(filepath.Join(directory, processLockName), syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		unlockFile(file)
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

// startProcess starts command in its own session and returns its PID. Standard error, and standard
// output unless it is set, are appended to the log file in directory.
func (c *Cluster) startProcess(command *exec.Cmd, directory string) (int, error) {
	lock, err := openLockedFile(filepath.Join(directory, processLockName), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	log, err := os.OpenFile(filepath.Join(directory, logFileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	if err := recordLogOffset(lock, log); err != nil {
		return 0, err
	}

	command.Dir = directory
	command.Stderr = log
	if command.Stdout == nil {
		command.Stdout = log
	}
	command.ExtraFiles = append(command.ExtraFiles, lock)
	if _, err := StartChild(command, c.isDetached); err != nil {
		return 0, err
	}
	return command.Process.Pid, nil
}

// StartChild starts command in its own session. On Linux it is killed when the current process exits, unless
// isDetached. exited receives the result of command.Wait.
func StartChild(command *exec.Cmd, isDetached bool) (exited <-chan error, err error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !isDetached {
		setKillOnParentExit(command.SysProcAttr)
	}
	started, result := make(chan error), make(chan error, 1)
	go func() {
		// The kernel sends the parent-death signal when the forking thread exits, so that thread is
		// reserved for as long as the child runs.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			result <- command.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command, err)
	}
	return result, nil
}

// signalProcess does nothing if the process has exited.
func signalProcess(directory string, pid int, signal syscall.Signal) error {
	if pid <= 0 || !isProcessRunning(directory) {
		return nil
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal process: pid=%d, signal=%s: %w", pid, signal, err)
	}
	return nil
}

// waitForExit reports whether the process exited within timeout.
func waitForExit(directory string, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); isProcessRunning(directory); time.Sleep(pollInterval / 4) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// killProcess sends SIGKILL and waits for the exit.
func killProcess(directory string, pid int) error {
	if err := signalProcess(directory, pid, syscall.SIGKILL); err != nil {
		return err
	}
	if !waitForExit(directory, killTimeout) {
		return fmt.Errorf("kill process: pid=%d, directory=%s: still running after %s", pid, directory, killTimeout)
	}
	return nil
}
