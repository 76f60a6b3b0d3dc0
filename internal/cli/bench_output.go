package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

// benchOutput selects the optional parts of a JSON report.
type benchOutput struct {
	includeTimeSeries bool
	includeSamples    bool
}

func (o *benchOutput) registerFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.includeTimeSeries, "time-series", false, "add the figures of each second to the JSON report")
	command.Flags().BoolVar(&o.includeSamples, "samples", false, "add the histograms that 'bench merge' needs (the default with several workers)")
}

// printBenchReport returns an error if any answer was wrong, or a restored record differs.
func printBenchReport(app *application, report *benchmark.Report, output benchOutput) error {
	if !output.includeTimeSeries {
		report.TimeSeries = nil
	}
	if !output.includeSamples {
		report.Samples = nil
	}
	if report.SchedulingLagP99 > report.CheckP99/2 {
		app.printProgress("warning: scheduling_lag_p99_ms=%.2f is more than half of check_p99_ms=%.2f, so the generator or its machine limits this result",
			report.SchedulingLagP99, report.CheckP99)
	}
	for _, example := range report.FailureExamples {
		app.printProgress("failed %s", example)
	}
	for _, example := range report.WrongExamples {
		app.printProgress("wrong answer %s", example)
	}
	if err := app.printResult(report, func(output io.Writer) { printFields(output, buildBenchFields(report)...) }); err != nil {
		return err
	}
	if report.WrongCount > 0 {
		return withExitCode(exitFailure, fmt.Errorf("verification failed: wrong_count=%d, expected 0", report.WrongCount))
	}
	if restore := report.RestoreFigures; restore != nil && restore.MismatchCount > 0 {
		return withExitCode(exitFailure, fmt.Errorf("verification failed: mismatch_count=%d, expected 0:\n%s", restore.MismatchCount, strings.Join(restore.MismatchExamples, "\n")))
	}
	return nil
}

func buildBenchFields(report *benchmark.Report) []field {
	var fields []field
	add := func(name, format string, args ...any) {
		fields = append(fields, field{name, fmt.Sprintf(format, args...)})
	}
	protocol := string(report.Protocol)
	if report.ConnectionCount > 0 {
		protocol += fmt.Sprintf(", %d connections", report.ConnectionCount)
	}
	add("load", "%s data, %d accounts, %d tokens, %d s, protocol %s, %s path",
		report.Dataset, report.AccountCount, report.TokenCount, report.DurationSeconds, protocol, report.Path)
	if report.Incomplete {
		add("incomplete", "the run ended early")
	}
	if len(report.CoreSets) > 0 {
		add("cores", "%s", formatCoreSets(report.CoreSets))
	}
	if report.CheckCount > 0 {
		add("checks", "%.0f/s, %.1f%% invalid, %.1f%% recently written", report.ChecksPerSecond, 100*report.InvalidFraction, 100*report.RecentFraction)
		add("check latency", "%s, worst second's p99 %.2f ms", formatPercentiles(report.CheckP50, report.CheckP99, report.CheckP999), report.WorstSecondP99)
	}
	if report.WriteCount > 0 {
		add("writes", "%.0f/s", report.WritesPerSecond)
		add("write latency", "%s", formatPercentiles(report.WriteP50, report.WriteP99, report.WriteP999))
		add("revoke latency", "%s", formatPercentiles(report.RevokeP50, report.RevokeP99, report.RevokeP999))
	}
	add("wrong", "%d", report.WrongCount)
	add("failed", "%d checks, %d writes", report.FailedCheckCount, report.FailedWriteCount)
	if report.FailedCount > 0 {
		add("of these", "%d checks and %d writes timed out; %d were revocations", report.TimedOutCheckCount, report.TimedOutWriteCount, report.FailedRevocationCount)
	}
	add("server CPU", "%.1f cores, %.1f µs per check, %.0f µs per write", report.ServerCores, report.ServerPerCheck, report.ServerPerWrite)
	if report.AgentPerCheck > 0 {
		add("agent CPU", "%.1f µs per check", report.AgentPerCheck)
	}
	add("gateway memory", "%s", formatMemory(report.MemoryFigures))
	add("generator", "%.1f cores, %.1f µs per check, scheduling lag %s", report.GeneratorCores, report.GeneratorPerCheck,
		formatPercentiles(report.SchedulingLagP50, report.SchedulingLagP99, report.SchedulingLagP999))
	if report.ConnectionCount > 0 {
		add("lag until the write", "%s", formatPercentiles(report.SendLagP50, report.SendLagP99, report.SendLagP999))
	}
	if report.ReadLagP99 > 0 {
		add("lag until the read", "p50 %.2f ms, p99 %.2f ms", report.ReadLagP50, report.ReadLagP99)
	}
	if report.ProxyLagP99 > 0 {
		add("link proxy's lag", "p50 %.2f ms, p99 %.2f ms", report.ProxyLagP50, report.ProxyLagP99)
	}
	if report.PreloadSeconds > 0 {
		add("preload", "%.1f s", report.PreloadSeconds)
	}
	if fault := report.Fault; fault != nil {
		all, surviving, others, before := fault.All, fault.Surviving, fault.OtherZones, fault.OtherZonesBefore
		add("fault", "%s, failed gateways %v, --failover=%t", fault.Kind, fault.FailedGateways, report.Failover)
		add("all checks, next 10 s", "%d failed, %s", all.FailedCheckCount, formatPercentiles(all.CheckP50, all.CheckP99, all.CheckP999))
		add("all writes, next 10 s", "%d failed, longest %.0f ms, revoke p99 %.2f ms", all.FailedWriteCount, all.WriteMax, all.RevokeP99)
		add("other zones, from 2 s on", "check p99 %.2f ms (before %.2f), revoke p99 %.2f ms (before %.2f), %d failed",
			others.CheckP99, before.CheckP99, others.RevokeP99, before.RevokeP99, others.FailedCount)
		add("surviving checks", "%d failed, %s", surviving.FailedCheckCount, formatPercentiles(surviving.CheckP50, surviving.CheckP99, surviving.CheckP999))
		add("surviving writes", "%d failed, longest stall %.0f ms, revoke p99 %.2f ms", surviving.FailedWriteCount, fault.LongestWriteStall, surviving.RevokeP99)
		if storm := fault.Storm; storm != nil {
			add("new callers", "%d of %d failed, first answer p50 %.0f ms, p99 %.0f ms", storm.FailedCount, storm.CallerCount, storm.ConnectP50, storm.ConnectP99)
		}
		if fault.MinorityLastAnswer != nil {
			add("minority's last answer", "after %.0f ms", *fault.MinorityLastAnswer)
		}
		if fault.MinorityFirstRefusal != nil {
			add("minority's first refusal", "after %.0f ms", *fault.MinorityFirstRefusal)
		}
	}
	if start := report.ColdStart; start != nil {
		add("cold start", "%s ready in %.1f s, %s", start.Node, start.ReadySeconds, formatMemory(start.MemoryFigures))
	}
	addVaultFields(report, add)
	return fields
}

func addVaultFields(report *benchmark.Report, add func(name, format string, args ...any)) {
	if lag := report.VaultLagFigures; lag != nil {
		add("vault lag", "p50 %.2f s, p99 %.2f s, maximum %.2f s", lag.VaultLagP50, lag.VaultLagP99, lag.VaultLagMax)
	}
	if outage := report.VaultOutage; outage != nil {
		reported := "no gap reported"
		if outage.GapReportedSeconds != nil {
			reported = fmt.Sprintf("gap reported after %.1f s", *outage.GapReportedSeconds)
		}
		add("vault outage", "%.0f s, %s, caught up in %.1f s, %d permanent gaps", outage.OutageSeconds, reported, outage.CatchUpSeconds, outage.PermanentGapCount)
		add("during the outage", "%s", formatTraffic(outage.Outage))
		add("during the catch-up", "%s", formatTraffic(outage.CatchUp))
	}
	if figures := report.ImportFigures; figures != nil {
		add("import", "%.1f s, %.0f tokens/s", figures.ImportSeconds, figures.ImportsPerSecond)
		add("during the import", "%s", formatTraffic(figures.ImportTraffic))
	}
	restore := report.RestoreFigures
	if restore == nil {
		return
	}
	if restore.DeleteTraffic != nil {
		add("deletions", "%.0f/s", restore.DeletesPerSecond)
		add("during the deletions", "%s", formatTraffic(*restore.DeleteTraffic))
	}
	if restore.OverwriteTraffic != nil {
		add("during the overwrite", "%s", formatTraffic(*restore.OverwriteTraffic))
	}
	add("restore", "%d accounts and %s in %.2f s (plan %.2f s), %s/s, archived after %.2f s", restore.RestoredAccountCount,
		formatRestoredBytes(float64(restore.RestoredBytes)), restore.RestoreSeconds, restore.PlanSeconds,
		formatRestoredBytes(restore.RestoredBytesPerSecond), restore.RestoreArchivedSeconds)
	add("during the restore", "%s", formatTraffic(restore.RestoreTraffic))
	if restore.DiskBytesPerSecond > 0 {
		add("disk limit", "%s/s; writing each byte %d times, the restore reached %.2f of it",
			formatRestoredBytes(restore.DiskBytesPerSecond), restore.WritesPerRestoredByte, restore.DiskLimitRatio)
	}
	add("mismatches", "%d", restore.MismatchCount)
}

func formatTraffic(traffic benchmark.TrafficFigures) string {
	return fmt.Sprintf("checks %s; revoke p99 %.2f ms; %d failed", formatPercentiles(traffic.CheckP50, traffic.CheckP99, traffic.CheckP999), traffic.RevokeP99, traffic.FailedCount)
}

func formatPercentiles(p50, p99, p999 float64) string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms", p50, p99, p999)
}

func formatMemory(memory benchmark.MemoryFigures) string {
	process := "gateway-only process"
	if memory.IsAlsoStore {
		process = "process with its store"
	}
	return fmt.Sprintf("index %.1f B per token, %s %.1f B per token", memory.IndexBytesPerToken, process, memory.ResidentBytesPerToken)
}

func formatCoreSets(coreSets map[string]string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(coreSets)) {
		parts = append(parts, name+"="+coreSets[name])
	}
	return strings.Join(parts, " ")
}
