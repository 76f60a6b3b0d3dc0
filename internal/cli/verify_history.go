package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/verify"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

func newVerifyHistoryCommand(app *application) *cobra.Command {
	var clockError time.Duration
	command := &cobra.Command{
		Use:   "history FILE...",
		Short: "Check saved histories, without a cluster",
		Long: `Checks one history, or merges several that were recorded at the same time. A merge assumes that the wall clocks
of any two recorders differed by at most --clock-error. A bound that is too low can report a false violation, and a
higher one misses stale answers that are younger than it.`,
		Example: `  tessaly verify history run.jsonl
  tessaly verify history machine1.jsonl machine2.jsonl faults.jsonl --clock-error 5ms --json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if clockError < 0 || len(paths) > 1 && !command.Flags().Changed("clock-error") {
				return newUsageError("several histories require --clock-error, of 0 or more")
			}
			histories := make([]*history.History, len(paths))
			for index, path := range paths {
				var err error
				if histories[index], err = loadHistory(path); err != nil {
					return newUsageError("read history: path=%s: %w", path, err)
				}
			}
			merged, err := history.Merge(histories, clockError)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return checkAndPrint(app, merged)
		},
	}
	command.Flags().DurationVar(&clockError, "clock-error", 0, "the most by which two recorders' clocks differed")
	return command
}

func loadHistory(path string) (*history.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	recorded, err := history.Decode(file)
	return recorded, errors.Join(err, file.Close())
}

func printRecording(app *application, path string, recorded *history.History) error {
	document := map[string]any{"history_file": path, "seed": recorded.Seed, "event_count": len(recorded.Events)}
	return app.printResult(document, func(output io.Writer) {
		fmt.Fprintf(output, "saved %d events in %s; nothing was checked\n", len(recorded.Events), path)
	})
}

// checkAndPrint returns an error if a promise was violated.
func checkAndPrint(app *application, recorded *history.History) error {
	app.printProgress("Checking %d events", len(recorded.Events))
	report := verify.BuildReport(recorded)
	if err := app.printResult(report, func(output io.Writer) { printVerifyReport(output, report) }); err != nil {
		return err
	}
	if !report.Passed {
		return fmt.Errorf("verification failed: seed=%d, checkers=%s", report.Seed, strings.Join(report.ListFailedCheckers(), ","))
	}
	return nil
}

func printVerifyReport(output io.Writer, report *verify.Report) {
	var faults []string
	for _, name := range slices.Sorted(maps.Keys(report.FaultCounts)) {
		faults = append(faults, fmt.Sprintf("%s %d", name, report.FaultCounts[name]))
	}
	printFields(output,
		field{"seed", strconv.FormatUint(report.Seed, 10)},
		field{"operations", fmt.Sprintf("%d, of which %d were answered", report.OperationCount, report.AnsweredCount)},
		field{"restores", strconv.Itoa(report.Outcomes[history.ApplyRestore][history.OK])},
		field{"faults", strings.Join(faults, ", ")},
	)
	var rows [][]string
	for _, result := range report.Checkers {
		verdict := "passed"
		if result.ViolationCount > 0 {
			verdict = "FAILED"
		} else if result.ObservationCount == 0 {
			verdict = "not exercised"
		}
		rows = append(rows, []string{result.Name, verdict, strconv.Itoa(result.ObservationCount), strconv.Itoa(result.ViolationCount)})
	}
	fmt.Fprintln(output)
	printTable(output, []string{"CHECKER", "RESULT", "OBSERVATIONS", "VIOLATIONS"}, rows)
	for _, result := range report.Checkers {
		for _, violation := range result.Violations {
			fmt.Fprintf(output, "\n%s: %s\n", result.Name, escapeControls(violation.Message))
			for _, line := range violation.Excerpt {
				fmt.Fprintf(output, "  %s\n", escapeControls(line))
			}
		}
	}
}
