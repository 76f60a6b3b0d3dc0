package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

const (
	defaultCheckConcurrency = 8192
	defaultWriteConcurrency = 1024
	// defaultVerifyingCheckRate is the rate of the checks that verify the writes of bench write.
	defaultVerifyingCheckRate = 2000
)

func newBenchCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under load, and verify every answer",
		Long: `Without --config, a benchmark starts, loads and removes its own local cluster. With --config it
drives that cluster, where its accounts stay under the prefix bench/. TESSALY_CONFIG and
TESSALY_VAULT_CONFIG apply only together with --state-file.`,
		Example: `  tessaly bench check --accounts 20000 --tokens 300000 --duration 10s
  tessaly bench write --accounts 20000 --tokens 300000 --duration 10s --rate 0`,
	}
	command.AddCommand(
		newBenchCheckCommand(app),
		newBenchWriteCommand(app),
		newBenchRestoreCommand(app),
		newBenchChurnCommand(app),
		newBenchLoadCommand(app),
		newBenchMergeCommand(app),
	)
	return command
}

func newBenchCheckCommand(app *application) *cobra.Command {
	settings := newBenchSettings()
	command := &cobra.Command{
		Use:   "check",
		Short: "Measure checks while tokens are issued and revoked",
		Long: `Sends checks and writes in an open loop, and compares every answer with the writes that were sent.
The defaults are the standard load. The exit code is 1 if any answer was wrong, or a restored record differs.`,
		Example: `  tessaly bench check
  tessaly bench check --accounts 200000 --tokens 3000000 --duration 10s --json
  tessaly bench check --protocol fleet --dataset varied
  tessaly bench check --rate 0 --write-rate 0 --gateway-cores 2
  tessaly bench check --dataset varied --restore-bytes 1GiB
  tessaly bench check --failover --fault kill-zone --duration 20s --server-binary ./tessaly-old
  tessaly bench check --tokens 3000000 --document-bytes 1024 --fault isolate-vault --fault-duration 10m
  tessaly bench check --config client.toml --state-file dataset.json`,
		Args: cobra.NoArgs,
	}
	setCheckLoad(app, command, settings)
	restore := benchmark.StandardRestoreOptions()
	restore.OverwriteUnderLoad = true
	command.Flags().TextVar((*config.ByteSize)(&restore.Bytes), "restore-bytes", config.ByteSize(0),
		"during the load, overwrite and restore a range with documents of this total `size`, and then compare it")
	command.Flags().IntVar(&settings.options.ImportTokenCount, "import-tokens", 0, "during the load, pipe this `number` of tokens to 'tessaly token import'")
	command.PreRun = func(*cobra.Command, []string) {
		if restore.Bytes != 0 {
			settings.options.Restore = restore
		}
	}
	return command
}

// setCheckLoad gives command the flags and the action of a benchmark whose --rate is that of the checks.
func setCheckLoad(app *application, command *cobra.Command, settings *benchSettings) {
	workload := &settings.options.Workload
	command.RunE = func(command *cobra.Command, _ []string) error {
		if workload.WriteRate < 0 {
			return newUsageError("--write-rate=%d, expected 0 or more", workload.WriteRate)
		}
		return runBenchmark(app, command, settings, &workload.CheckRate)
	}
	flags := command.Flags()
	flags.IntVar(&workload.CheckRate, "rate", workload.CheckRate, "checks per second; 0 finds the peak in a closed loop")
	flags.IntVar(&workload.WriteRate, "write-rate", workload.WriteRate, "writes per second; 0 sends none")
	flags.IntVar(&workload.Concurrency, "concurrency", defaultCheckConcurrency, "checks in flight with --rate 0")
	settings.registerRunFlags(command)
}

func newBenchWriteCommand(app *application) *cobra.Command {
	settings := newBenchSettings()
	workload := &settings.options.Workload
	command := &cobra.Command{
		Use:   "write",
		Short: "Measure writes, with few checks that verify them",
		Long: `Sends the standard write mix: 40% issues, 30% revocations, 25% document updates and 5% account
operations. The exit code is 1 if any answer was wrong.`,
		Example: `  tessaly bench write --accounts 200000 --tokens 3000000
  tessaly bench write --document-bytes 0 --rate 0 --duration 10s --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if workload.CheckRate < 0 {
				return newUsageError("--check-rate=%d, expected 0 or more", workload.CheckRate)
			}
			return runBenchmark(app, command, settings, &workload.WriteRate)
		},
	}
	flags := command.Flags()
	flags.IntVar(&workload.WriteRate, "rate", workload.WriteRate, "writes per second; 0 finds the peak in a closed loop")
	flags.IntVar(&workload.WriteRate, "write-rate", workload.WriteRate, "the same as --rate")
	flags.IntVar(&workload.CheckRate, "check-rate", defaultVerifyingCheckRate, "checks per second; 0 sends none")
	flags.IntVar(&workload.Concurrency, "concurrency", defaultWriteConcurrency, "writes in flight with --rate 0")
	settings.registerRunFlags(command)
	command.MarkFlagsMutuallyExclusive("rate", "write-rate")
	return command
}

// runBenchmark takes the rate that --rate sets, for which zero selects the peak.
func runBenchmark(app *application, command *cobra.Command, settings *benchSettings, mainRate *int) error {
	switch {
	case *mainRate < 0:
		return newUsageError("--rate=%d, expected 0 or more", *mainRate)
	case *mainRate == 0:
		*mainRate = loadgen.Peak
	}
	options, err := settings.buildOptions(app, command)
	if err != nil {
		return err
	}
	report, err := benchmark.Run(command.Context(), options)
	if report != nil {
		settings.output.includeSamples = settings.output.includeSamples || options.WorkerCount > 1
		// A wrong answer comes first, so that it sets the exit code.
		err = errors.Join(printBenchReport(app, report, settings.output), err)
	}
	return classifyBenchError(err)
}

func classifyBenchError(err error) error {
	if errors.Is(err, benchmark.ErrInvalidOptions) || errors.Is(err, devcluster.ErrInvalidArgument) {
		return withExitCode(exitUsage, err)
	}
	return err
}

func newBenchLoadCommand(app *application) *cobra.Command {
	settings := newBenchSettings()
	command := &cobra.Command{
		Use:   "load --state-file FILE",
		Short: "Load a dataset into an existing cluster, for later runs",
		Long: `Loads accounts and tokens, and creates a state file that describes them. Each later run with that
file adds its writes to it, so that the next one can verify its answers. The tokens live for 12 hours.
They are derived from a random secret in the state file, which has mode 0600.`,
		Example: `  tessaly bench load --config client.toml --state-file dataset.json --accounts 200000 --tokens 3000000
  tessaly bench check --config client.toml --state-file dataset.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if settings.options.StateFile == "" {
				return newUsageError("--state-file is required")
			}
			options, err := settings.buildOptions(app, command)
			if err != nil {
				return err
			}
			report, err := benchmark.Load(command.Context(), options)
			if err != nil {
				return classifyBenchError(err)
			}
			return app.printResult(report, func(output io.Writer) {
				fmt.Fprintf(output, "loaded %d accounts and %d tokens under %s in %.1f s\n",
					report.AccountCount, report.TokenCount, report.Prefix, report.PreloadSeconds)
			})
		},
	}
	settings.registerDatasetFlags(command)
	return command
}

func newBenchMergeCommand(app *application) *cobra.Command {
	var output benchOutput
	command := &cobra.Command{
		Use:     "merge REPORT_FILE...",
		Short:   "Combine the JSON reports of workers that ran at the same time",
		Example: `  tessaly bench merge worker0.json worker1.json worker2.json --json`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			reports := make([]*benchmark.Report, len(paths))
			for index, path := range paths {
				reports[index] = &benchmark.Report{}
				data, err := os.ReadFile(path)
				if err == nil {
					err = json.Unmarshal(data, reports[index])
				}
				if err != nil {
					return newUsageError("read report: path=%s: %w", path, err)
				}
			}
			merged, err := benchmark.MergeReports(reports)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return printBenchReport(app, merged, output)
		},
	}
	output.registerFlags(command)
	return command
}
