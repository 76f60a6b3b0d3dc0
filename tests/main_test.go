// Package tests exercises clusters of real processes through the public API and the command line.
//
// The tests assert safety and recovery, never speed: every wait is bounded only by testTimeout.
package tests

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessaly/registry/internal/cli"
)

// runCommandVariable makes the test binary act as the tessaly command. The servers are thereby built
// once, by `go test` and with its flags, so -race covers them and a change to them invalidates the
// test cache.
const runCommandVariable = "TESSALY_TEST_RUN_COMMAND"

const (
	// testTimeout limits one test from the moment that it may start its cluster.
	testTimeout = 3 * time.Minute
	// longTestTimeout replaces it in the tests that take several minutes of CPU time with the race detector.
	longTestTimeout = 5 * testTimeout
	pollInterval    = 20 * time.Millisecond
)

// clusterSlots bounds the number of clusters that run at once, and with it their CPU use and their fsyncs.
var clusterSlots = make(chan struct{}, getClusterSlotCount())

// getClusterSlotCount gives each cluster 1.5 cores, or 4 with the race detector. See journal/test-suite-cost.md.
func getClusterSlotCount() int {
	slotCount := runtime.GOMAXPROCS(0) * 2 / 3
	if hasRaceDetector() {
		slotCount = runtime.GOMAXPROCS(0) / 4
	}
	return min(max(slotCount, 2), 12)
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestMain(m *testing.M) {
	if os.Getenv(runCommandVariable) != "" {
		os.Exit(cli.Main())
	}
	// A race-enabled process otherwise sleeps for a second before it exits.
	if err := errors.Join(os.Setenv(runCommandVariable, "1"), os.Setenv("GORACE", "atexit_sleep_ms=0")); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// longSubtests holds the *testing.T of each subtest of runLongSubtests.
var longSubtests sync.Map

// runLongSubtests runs one subtest for each name, all at once. A subtest that called t.Parallel would queue behind every
// top-level test, and a long one would then delay the end of the run.
func runLongSubtests(t *testing.T, names []string, run func(t *testing.T, name string)) {
	t.Parallel()
	var subtests sync.WaitGroup
	for _, name := range names {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				longSubtests.Store(t, nil)
				run(t, name)
			})
		})
	}
	subtests.Wait()
}

// acquireClusterSlot marks t as parallel, and waits until it may start a cluster.
func acquireClusterSlot(t *testing.T) {
	skipOutsideShortSuite(t)
	if _, isLong := longSubtests.Load(t); !isLong {
		t.Parallel()
	}
	clusterSlots <- struct{}{}
	startTime := time.Now()
	t.Cleanup(func() {
		// The time that `go test` reports includes the wait for the slot.
		t.Logf("slot_duration=%.1fs", time.Since(startTime).Seconds())
		<-clusterSlots
	})
}
