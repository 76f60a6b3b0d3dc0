package benchmark

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// settleDuration separates the last write from the check-only period.
	settleDuration       = 2 * time.Second
	maxCheckOnlyDuration = 5 * time.Second
)

// period is a range of offsets from the start of the load, with the CPU time used in it.
type period struct {
	start, end time.Duration
	cpuTime    CPUTime
	proxyLags  linkproxy.LagCounts
	isComplete bool
}

// measurement is one load: a warm-up, the measured period and, if that had writes, a check-only period
// that separates the CPU cost of checks from that of writes.
type measurement struct {
	options *Options
	target  *Target
	callers *CallerSet
	// restore and bulkImport are nil unless the options have one.
	restore    *restoreRun
	bulkImport *importRun

	load     *loadgen.Load
	measured period
	// measuredDone is closed at the end of the measured period.
	measuredDone chan struct{}
	checkOnly    period
	// isFaultInjected is set with failedNodes, the names of the nodes that the fault stops or cuts off.
	isFaultInjected bool
	failedNodes     []string
	outage          *vaultOutage
	storm           *loadgen.StormResult
	lagSamples      []lagSample
}

// run returns a report whenever the load has started, also with an error, so that no wrong answer goes unreported.
func (m *measurement) run(ctx context.Context, model *loadgen.Model) (*Report, error) {
	options := m.options
	workload := options.Workload
	workload.CheckRate, workload.WriteRate = options.computeShare(workload.CheckRate), options.computeShare(workload.WriteRate)
	workload.Concurrency = options.computeShare(workload.Concurrency)
	m.measured.start = roundUpToSecond(options.WarmUp)
	m.measured.end = m.measured.start + roundUpToSecond(options.Duration)

	if !options.StartTime.IsZero() && time.Until(options.StartTime) < 0 {
		return nil, fmt.Errorf("start_at=%s passed before this worker was ready", options.StartTime.Format(time.RFC3339))
	}
	var err error
	if m.load, err = loadgen.Start(model, workload, m.callers.Callers, options.StartTime); err != nil {
		return nil, err
	}
	options.printProgress("warming up for %s from %s, then measuring for at least %s",
		m.measured.start, m.load.StartTime().Format(time.RFC3339), m.measured.end-m.measured.start)
	err = m.observePeriods(ctx)
	stopOffset := roundUpToSecond(time.Since(m.load.StartTime()))
	result := m.load.Stop()
	if err != nil && !m.measured.isComplete {
		m.measured.end = max(stopOffset, m.measured.start)
	}
	return m.buildReport(model.Dataset(), result), err
}

func (m *measurement) observePeriods(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	m.measuredDone = make(chan struct{})
	group.Go(func() error {
		if err := m.measurePeriod(groupContext, &m.measured, m.runProcedure); err != nil {
			return err
		}
		m.load.StopWrites()
		close(m.measuredDone)
		if workload := m.options.Workload; workload.WriteRate == 0 || workload.CheckRate == 0 {
			return nil
		}
		m.checkOnly.start = m.measured.end + settleDuration
		m.checkOnly.end = m.checkOnly.start + min(m.measured.end-m.measured.start, maxCheckOnlyDuration)
		m.options.printProgress("measuring CPU per check without writes")
		return m.measurePeriod(groupContext, &m.checkOnly, func(context.Context) error { return nil })
	})
	if m.options.Fault != "" && m.options.Fault != FaultIsolateVault {
		group.Go(func() error { return m.injectFault(groupContext) })
	}
	if m.options.ProfileDirectory != "" {
		group.Go(func() error { return m.captureProfiles(groupContext) })
	}
	if m.target.vault != nil {
		defer m.startLagSampler(ctx)()
	}
	return group.Wait()
}

// runProcedure runs the restore, the import or the vault outage, if the options have one.
func (m *measurement) runProcedure(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*MaxDuration)
	defer cancel()
	switch {
	case m.restore != nil:
		err = m.restore.run(ctx, m.load.StartTime())
	case m.bulkImport != nil:
		err = m.bulkImport.run(ctx, m.load.StartTime())
	case m.options.Fault == FaultIsolateVault:
		if err = m.injectFault(ctx); err == nil {
			m.outage, err = m.target.observeVaultOutage(ctx, m.options, m.load.StartTime())
		}
	}
	return err
}

func (m *measurement) sleepUntilOffset(ctx context.Context, offset time.Duration) error {
	return loadgen.SleepUntil(ctx, m.load.StartTime().Add(offset))
}

// measurePeriod calls procedure at the start of interval, and extends interval until that has returned.
func (m *measurement) measurePeriod(ctx context.Context, interval *period, procedure func(context.Context) error) error {
	readCPUAt := func(offset time.Duration) (cpuReading, error) {
		if err := m.sleepUntilOffset(ctx, offset); err != nil {
			return cpuReading{}, err
		}
		reading, err := m.target.readCPU(ctx)
		reading.agents = m.callers.readAgentCPU()
		return reading, err
	}
	first, err := readCPUAt(interval.start)
	if err != nil {
		return err
	}
	firstLags := m.target.readProxyLags()
	if err := procedure(ctx); err != nil {
		return err
	}
	if m.restore != nil || m.bulkImport != nil || m.outage != nil {
		interval.end = max(interval.end, roundUpToSecond(time.Since(m.load.StartTime())))
	}
	last, err := readCPUAt(interval.end)
	interval.cpuTime, interval.isComplete = last.subtract(first), err == nil
	interval.proxyLags = m.target.readProxyLags().Subtract(firstLags)
	return err
}

func (m *measurement) getFaultOffset() time.Duration {
	return m.measured.start + roundUpToSecond(m.options.FaultOffset)
}

func (m *measurement) injectFault(ctx context.Context) (err error) {
	if err := m.sleepUntilOffset(ctx, m.getFaultOffset()); err != nil {
		return err
	}
	if m.options.Fault == FaultReconnectStorm {
		m.runStorm(ctx)
		return nil
	}
	if m.failedNodes, err = m.target.injectFault(ctx, m.options.Fault, m.callers); err != nil {
		return fmt.Errorf("inject fault=%s: %w", m.options.Fault, err)
	}
	m.isFaultInjected = true
	if m.options.Fault == FaultFlapGateway {
		return m.flapGateway(ctx)
	}
	if callers := m.options.Callers; callers.Protocol == ProtocolFleet && callers.Failover && m.options.Fault.stopsNodes() {
		return m.target.lendCoresToGenerator(m.failedNodes)
	}
	return nil
}

// captureProfiles only prints a failure, because a node that a fault has killed cannot deliver its profile.
func (m *measurement) captureProfiles(ctx context.Context) error {
	if err := m.sleepUntilOffset(ctx, m.measured.start); err != nil {
		return err
	}
	if err := m.target.captureProfiles(ctx, m.options.ProfileDirectory, roundUpToSecond(m.options.Duration)); err != nil {
		m.options.printProgress("warning: %v", err)
	}
	return nil
}

func (m *measurement) buildReport(dataset loadgen.Dataset, result *loadgen.Result) *Report {
	options, series := m.options, result.Series()
	report := &Report{
		Version: reportVersion,
		Settings: Settings{
			Dataset:         dataset.Kind,
			Failover:        options.Callers.Failover,
			RequireScopes:   options.Workload.RequireScopes,
			Protocol:        options.Callers.Protocol,
			Path:            options.Callers.Path,
			Seed:            dataset.Seed,
			AccountCount:    dataset.AccountCount,
			TokenCount:      dataset.TokenCount,
			ConnectionCount: m.callers.ConnectionCount,
			CoreSets:        m.target.coreSets.formatCoreSets(),
			DocumentBytes:   options.Workload.DocumentBytes,
			DurationSeconds: int((m.measured.end - m.measured.start) / time.Second),
			WorkerIndexes:   []int{options.WorkerIndex},
		},
		WrongExamples:   result.WrongExamples,
		FailureExamples: result.FailureExamples,
		ProxyLagP50:     m.measured.proxyLags.PercentileMilliseconds(50),
		ProxyLagP99:     m.measured.proxyLags.PercentileMilliseconds(99),
	}
	if options.Workload.WriteRate == 0 {
		m.checkOnly = m.measured
	}
	report.setFigures(&Samples{
		Series:           series.Slice(m.measured.start, m.measured.end),
		CPUTime:          m.measured.cpuTime,
		CheckOnlyCount:   series.Slice(m.checkOnly.start, m.checkOnly.end).Sum().CheckLatency.Count(),
		CheckOnlyCPUTime: m.checkOnly.cpuTime,
		TotalWrongCount:  series.Sum().WrongCount,
		VaultLags:        selectLags(m.lagSamples, m.measured),
	})
	if m.restore != nil {
		report.RestoreFigures = m.restore.completeFigures(series)
	}
	if m.bulkImport != nil {
		report.ImportFigures = m.bulkImport.computeFigures(series)
	}
	if m.outage != nil {
		report.VaultOutage = m.outage.completeFigures(series)
	}
	if m.isFaultInjected {
		report.Fault = m.computeFaultFigures(result)
	}
	return report
}
