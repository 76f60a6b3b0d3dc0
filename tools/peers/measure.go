package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tessaly/registry/internal/loadgen"
	"github.com/tessaly/registry/internal/token"
)

const (
	warmUp = 2 * time.Second
	// minCallerCount callers share the rate, as with a cluster's three gateways.
	minCallerCount = 3
)

var dialBySystem = map[string]func(context.Context, loadgen.UnaryOptions) (net.Conn, loadgen.Session, error){
	"postgresql": dialPostgres, "valkey": dialValkey, "tls": dialEcho,
}

// measureChecks prints its figures under the names that tessaly bench uses.
func measureChecks(ctx context.Context, o *options) error {
	model, err := buildModel(ctx, o)
	if err != nil {
		return err
	}
	callers := make([]loadgen.Caller, max(len(o.listAddresses()), minCallerCount))
	for index := range callers {
		checker, err := openChecker(ctx, o, index, len(callers))
		if err != nil {
			return err
		}
		defer checker.Close()
		callers[index].Checker = checker
	}
	workload := loadgen.Workload{CheckRate: o.rate, Concurrency: o.concurrency}
	if o.rate == 0 {
		workload.CheckRate = loadgen.Peak
	}
	load, err := loadgen.Start(model, workload, callers, time.Time{})
	if err != nil {
		return err
	}
	cpuSeconds, err := measureCPU(o, load.StartTime().Add(warmUp))
	result := load.Stop()
	if isPeer := o.system == "postgresql" || o.system == "valkey"; isPeer && len(result.WrongExamples) > 0 {
		return fmt.Errorf("system=%s gave a wrong answer: %s", o.system, result.WrongExamples[0])
	}
	if err != nil {
		return err
	}
	sum := result.Series().Slice(warmUp, warmUp+o.duration).Sum()
	answerCount := float64(sum.CheckLatency.Count() - sum.FailedCheckCount)
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(map[string]any{
		"checks_per_second": math.Round(answerCount / o.duration.Seconds()), "failed_count": sum.FailedCheckCount,
		"check_p50_ms": sum.CheckLatency.PercentileMilliseconds(50), "check_p99_ms": sum.CheckLatency.PercentileMilliseconds(99),
		"server_cpu_us_per_check": cpuSeconds * 1e6 / max(answerCount, 1), "server_cpu_cores": cpuSeconds / o.duration.Seconds(),
	})
}

func openChecker(ctx context.Context, o *options, callerIndex, callerCount int) (*loadgen.UnaryChecker, error) {
	config, err := o.loadClientTLS()
	if err != nil {
		return nil, err
	}
	addresses := o.listAddresses()
	target := loadgen.UnaryOptions{Address: addresses[callerIndex%len(addresses)], TLS: config, ConnectionCount: max(o.connectionCount/callerCount, 1)}
	dial, found := dialBySystem[o.system]
	if !found {
		// The empty gRPC servers ignore this token, but decode its header.
		target.AdminToken, _ = token.Generate(0, o.buildDataset().Expiry)
		return loadgen.OpenGRPCChecker(ctx, target)
	}
	return loadgen.OpenUnaryChecker(ctx, loadgen.PoolOptions{
		ConnectionCount: target.ConnectionCount, Concurrency: max(target.ConnectionCount, o.concurrency/callerCount/o.batchSize), BatchSize: o.batchSize,
		Dial: func(ctx context.Context) (net.Conn, loadgen.Session, error) { return dial(ctx, target) },
	})
}

// measureCPU returns the CPU time of the servers and their children for o.duration from startTime.
func measureCPU(o *options, startTime time.Time) (seconds float64, err error) {
	time.Sleep(time.Until(startTime))
	before, err := readCPUSeconds(o)
	if err != nil {
		return 0, err
	}
	time.Sleep(time.Until(startTime.Add(o.duration)))
	after, err := readCPUSeconds(o)
	for processID, afterSeconds := range after {
		seconds += afterSeconds - before[processID]
	}
	return seconds, err
}

func readCPUSeconds(o *options) (map[int]float64, error) {
	processes, err := procfs.AllProcs()
	roots, seconds := strings.Fields(o.processIDs), map[int]float64{}
	for _, process := range processes {
		// A process that has exited meanwhile has no statistics.
		if stat, err := process.Stat(); err == nil && (slices.Contains(roots, strconv.Itoa(stat.PID)) || slices.Contains(roots, strconv.Itoa(stat.PPID))) {
			seconds[stat.PID] = stat.CPUTime()
		}
	}
	return seconds, err
}
