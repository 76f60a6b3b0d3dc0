package cli

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func newBenchChurnCommand(app *application) *cobra.Command {
	settings := newBenchSettings()
	var churn benchmark.ChurnOptions
	var sweepDelay time.Duration
	command := &cobra.Command{
		Use:   "churn",
		Short: "Measure memory and disk while short-lived tokens are issued and never deleted",
		Long: `Issues tokens in batches, and samples the gateways' memory and the stores' disks. Up to 50 of the tokens
per second are checked, revoked and checked again. The exit code is 1 if any answer was wrong.`,
		Example: `  tessaly bench churn --duration 2h
  tessaly bench churn --ttl 1m --sweep-delay 1m --duration 10m --json
  tessaly bench churn --accounts 1 --rate 50000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := settings.buildOptions(app, command)
			if err != nil {
				return err
			}
			if sweepDelay < 0 || sweepDelay > 0 && options.Profile != nil {
				return newUsageError("--sweep-delay=%s, expected a positive duration and no --config", sweepDelay)
			} else if sweepDelay > 0 {
				options.Cluster.ConfigOverrides = map[string]any{"testing.watermark_lag": sweepDelay.String()}
			}
			report, err := benchmark.RunChurn(command.Context(), options, churn)
			if report != nil {
				err = errors.Join(printChurnReport(app, report), err)
			}
			return classifyBenchError(err)
		},
	}
	flags, options := command.Flags(), &settings.options
	flags.SortFlags = false
	flags.IntVar(&churn.IssuanceRate, "rate", 20_000, "issuances per second")
	flags.DurationVar(&churn.Lifetime, "ttl", 5*time.Minute, "lifetime of a token")
	flags.IntVar(&options.Dataset.AccountCount, "accounts", 10_000, "accounts that get the tokens in turn")
	flags.DurationVar(&options.Duration, "duration", 15*time.Minute, "length of the load")
	flags.DurationVar(&churn.SampleInterval, "sample-interval", 30*time.Second, "time between two samples")
	flags.DurationVar(&sweepDelay, "sweep-delay", 0, "own cluster: replace the hour from a token's expiry to its deletion from disk")
	flags.StringVar(&options.Cluster.Binary, "server-binary", "", "own cluster: configure and run the servers with this tessaly `executable`")
	flags.BoolVar(&options.Cluster.DisableVault, "no-vault", false, "own cluster: run no vault")
	flags.IntVar(&options.Cluster.ShardCount, "shards", options.Cluster.ShardCount, "own cluster: number of shards")
	flags.IntVar(&options.Cluster.GatewaysPerZone, "gateways-per-zone", 1, "own cluster: gateway-only nodes; 0 makes the stores the gateways")
	return command
}

// printChurnReport returns an error if any answer was wrong.
func printChurnReport(app *application, report *benchmark.ChurnReport) error {
	err := app.printResult(report, func(output io.Writer) {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintln(table, "seconds\tissuances/s\ttokens\tindex MiB\tgateway MiB\tstate MiB\tlog MiB\tcheck p99 ms\trevocation p99 ms\t")
		for _, sample := range report.Samples {
			fmt.Fprintf(table, "%.0f\t%.0f\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t\n", sample.ElapsedSeconds, sample.IssuancesPerSecond, sample.TokenCount,
				sample.IndexBytes>>20, sample.ResidentBytes>>20, sample.StateBytes>>20, sample.LogBytes>>20, sample.CheckP99, sample.RevocationP99)
		}
		_ = table.Flush() // printResult reports the errors of its output.
		fmt.Fprintf(output, "%d requests failed, and %d answers were wrong\n", report.FailedCount, report.WrongCount)
	})
	if err == nil && report.WrongCount > 0 {
		return withExitCode(exitFailure, fmt.Errorf("verification failed: wrong_count=%d, expected 0", report.WrongCount))
	}
	return err
}
