package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/demo"
)

func newDemoCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show and verify the system's promises on a temporary cluster",
		Long: `Start a temporary three-zone cluster on this machine, take it through a zone failure, a mass deletion and its
restore, and verify every answer. The cluster is removed at the end, also after an interrupt.
The exit code is 1 if a step fails.`,
		Example: `  tessaly demo
  tessaly demo --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			narration := app.stdout
			if app.jsonOutput {
				narration = app.stderr
			}
			report, runErr := demo.Run(command.Context(), narration, Run)
			printErr := app.printResult(report, func(output io.Writer) {
				if report.Passed {
					fmt.Fprintf(output, "All %d steps passed. For a cluster that stays up: tessaly dev up --dir DIR\n", len(report.Steps))
				}
			})
			return withExitCode(exitFailure, errors.Join(runErr, printErr))
		},
	}
}
