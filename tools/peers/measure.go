package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/loadgen"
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
	cpuTime, err := measureCPU(o, load.StartTime().Add(warmUp))
	result := load.Stop()
	if isPeer := o.system == "postgresql" || o.system == "valkey"; isPeer && len(result.WrongExamples) > 0 {
		return fmt.Errorf("system=%s gave a wrong answer: %s", o.system, result.WrongExamples[0])
	}
	if err != nil {
		return err
	}
	sum := result.Series().Slice(warmUp, warmUp+o.duration).Sum()
	answerCount := float64(sum.CheckLatency.Count() - sum.FailedCheckCount)
	return printJSON(map[string]any{
		"checks_per_second": math.Round(answerCount / o.duration.Seconds()), "failed_count": sum.FailedCheckCount,
		"check_p50_ms": sum.CheckLatency.PercentileMilliseconds(50), "check_p99_ms": sum.CheckLatency.PercentileMilliseconds(99),
		"server_cpu_us_per_check": cpuTime.servers * 1e6 / max(answerCount, 1), "server_cpu_cores": cpuTime.servers / o.duration.Seconds(),
		"generator_cpu_us_per_check": cpuTime.generator * 1e6 / max(answerCount, 1), "send_lag_p99_ms": sum.SendLag.PercentileMilliseconds(99),
	})
}

func openChecker(ctx context.Context, o *options, callerIndex, callerCount int) (loadgen.Pool, error) {
	config, err := o.loadClientTLS()
	if err != nil {
		return nil, err
	}
	addresses := o.listAddresses()
	target := loadgen.UnaryOptions{Address: addresses[callerIndex%len(addresses)], TLS: config, ConnectionCount: max(o.connectionCount/callerCount, 1)}
	target.CheckRate = cmp.Or(o.rate/callerCount, loadgen.Peak)
	dial, found := dialBySystem[o.system]
	if !found {
		// The empty gRPC servers ignore this token, but decode its header.
		target.AdminToken, _ = token.Generate(0, o.buildDataset().Expiry)
		return loadgen.OpenGRPCChecker(ctx, target)
	}
	pool := loadgen.PoolOptions{
		ConnectionCount: target.ConnectionCount, Concurrency: max(target.ConnectionCount, o.concurrency/callerCount/o.batchSize), BatchSize: o.batchSize,
		CheckRate: target.CheckRate,
		Dial:      func(ctx context.Context, _ int) (net.Conn, loadgen.Session, error) { return dial(ctx, target) },
	}
	if o.isFleet {
		pool.ReplacementPeriod = loadgen.FleetReplacementPeriod
	}
	return loadgen.OpenPool(ctx, pool)
}

// cpuSeconds includes child processes, also those that have exited.
type cpuSeconds struct{ servers, generator float64 }

// measureCPU returns the CPU time used for o.duration from startTime.
func measureCPU(o *options, startTime time.Time) (cpuSeconds, error) {
	time.Sleep(time.Until(startTime))
	before, err := readCPUSeconds(o)
	if err != nil {
		return cpuSeconds{}, err
	}
	time.Sleep(time.Until(startTime.Add(o.duration)))
	after, err := readCPUSeconds(o)
	return cpuSeconds{after.servers - before.servers, after.generator - before.generator}, err
}

func readCPUSeconds(o *options) (seconds cpuSeconds, err error) {
	// ticksPerSecond is USER_HZ, which is the same on every Linux.
	const ticksPerSecond = 100
	processes, err := procfs.AllProcs()
	roots := strings.Fields(o.processIDs)
	for _, process := range processes {
		// A process that has exited meanwhile has no statistics.
		switch stat, err := process.Stat(); {
		case err != nil:
		case stat.PID == os.Getpid():
			seconds.generator = stat.CPUTime()
		case slices.Contains(roots, strconv.Itoa(stat.PID)) || slices.Contains(roots, strconv.Itoa(stat.PPID)):
			seconds.servers += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	return seconds, err
}
