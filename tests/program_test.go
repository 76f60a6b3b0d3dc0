//go:build integration

package tests

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const programStopTimeout = 5 * time.Second

// runProgram runs a program in directory to its end, requires success, and returns its output.
func runProgram(t *testing.T, directory, name string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s %q\n%s", name, args, output)
	return string(output)
}

// startServer runs a program from PATH until the test ends, and prints its last output if the test fails.
// An earlier exit ends the test's waits.
func (c *testCluster) startServer(name string, args ...string) {
	t := c.t
	log, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), name, args...)
	command.Stdout, command.Stderr, command.WaitDelay = log, log, programStopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	ctx, cancel := context.WithCancel(c.ctx)
	c.ctx = ctx
	exited := make(chan error, 1)
	go func() {
		defer cancel()
		exited <- command.Wait()
	}()
	t.Cleanup(func() {
		exitErr := <-exited
		output, err := os.ReadFile(log.Name())
		require.NoError(t, errors.Join(err, log.Close()))
		if t.Failed() {
			t.Logf("%s ended with %v:\n%s", name, exitErr, output[max(0, len(output)-8<<10):])
		}
	})
}

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
