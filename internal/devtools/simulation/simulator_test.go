//go:build linux && !race && !simulation

package simulation_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
)

const (
	// seedTimeout is real time. A run that exceeds it has a goroutine that never blocks, and prints all stacks.
	// The longest runs take 30 s of CPU, and the mutants' searches can put several runs on each core.
	seedTimeout = 10 * time.Minute
	// memoryDirectory makes the fsync of a real file free. A store also accepts only such a runtime directory.
	memoryDirectory = "/dev/shm"
)

// simulator is the path of a program that runs one seed. Each seed gets a process, since a run leaves goroutines behind.
type simulator string

// buildSimulator compiles seed_test.go with the sandbox's overlay. The paths of the patches are relative to internal/.
func buildSimulator(t *testing.T, patches ...sandbox.Patch) simulator {
	t.Helper()
	if testing.Short() {
		t.Skip("compiles every package again with a patched runtime; `make test-long` runs it")
	}
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	directory := t.TempDir()
	patches = slices.Clone(patches)
	for index := range patches {
		patches[index].File, err = filepath.Abs(filepath.Join("..", "..", patches[index].File))
		require.NoError(t, err)
	}
	overlay, err := sandbox.WriteOverlay(directory, strings.TrimSpace(string(goRoot)), patches)
	require.NoError(t, err)
	path := filepath.Join(directory, "simulator")
	// With -trimpath, the program does not depend on the path of the checkout.
	command := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", path, "-overlay", overlay, "-tags", "simulation",
		"-trimpath", "-vet=off", "-ldflags=-s", ".")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return simulator(path)
}

// outcome is the result of one seed.
type outcome struct {
	seed   uint64
	faults string
	output string
	err    error
}

func (o outcome) String() string {
	return fmt.Sprintf("make simulate SEED=%d FAULTS=%s\n%s", o.seed, o.faults, o.output)
}

func (s simulator) runSeed(ctx context.Context, seed uint64, faults string, isVerbose bool) outcome {
	// Messages may contain the path, so its length is constant, unlike that of os.MkdirTemp.
	directory := filepath.Join(memoryDirectory, "tessaly-simulation-"+rand.Text())
	if err := os.Mkdir(directory, 0o700); err != nil {
		return outcome{seed, faults, err.Error(), err}
	}
	defer func() { _ = os.RemoveAll(directory) }()
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, string(s), "-test.run=^TestSeed$",
		fmt.Sprint("-seed=", seed), "-faults="+faults, "-directory="+directory, fmt.Sprint("-verbose=", isVerbose))
	command.Env = sandbox.Environment
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	output, err := command.CombinedOutput()
	return outcome{seed, faults, string(output), err}
}

// runSeeds runs seedCount seeds from firstSeed on, workerCount at a time, and passes each outcome to handle. Once that has
// returned false, no further seed starts.
func (s simulator) runSeeds(ctx context.Context, workerCount int, firstSeed, seedCount uint64, faults string, handle func(outcome) bool) {
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= seedCount; count = startedCount.Add(1) {
				result := s.runSeed(ctx, firstSeed+count-1, faults, false)
				mutex.Lock()
				if !handle(result) {
					startedCount.Store(seedCount)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
