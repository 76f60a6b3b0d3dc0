// Package cli implements the tessaly command, with one file per command group.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/base/buildinfo"
)

// Main runs the command line of the process and returns its exit code. The first SIGINT or SIGTERM
// cancels the command's context, and the second terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run executes one command line, without the program name, and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{stdin: stdin, stdout: stdout, stderr: stderr, commandLine: args}
	defer app.flushServerOutput()
	root := newRootCommand(app)
	root.SetArgs(append([]string{}, args...)) // With nil, cobra would read os.Args.
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !app.hasStarted {
		// Flag parsing stops at the first error, possibly before --json.
		app.jsonOutput = app.jsonOutput || slices.Contains(args, "--json")
		err = newUsageError("%w (see '%s --help')", err, command.CommandPath())
	}
	return app.reportError(err)
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "tessaly",
		Short: "A replicated registry of service accounts and tokens",
		Long: `Tessaly Registry stores service accounts and their tokens, and answers whether a token is valid.

Exit codes:
  0  success, or a valid token
  1  invalid token, rejected request or failed verification
  2  usage error
  3  unavailable, or unknown outcome
  4  not authenticated or not permitted`,
		Example: `  tessaly demo
  tessaly dev up --dir /tmp/cluster
  export TESSALY_CONFIG=/tmp/cluster/client.toml
  tessaly account create payments/prod/ledger --scope ledger:read
  tessaly token issue payments/prod/ledger | tessaly token check`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	app.registerFlags(root)
	root.AddCommand(
		newAccountCommand(app),
		newTokenCommand(app),
		newFederationCommand(app),
		newServeCommand(app),
		newAgentCommand(app),
		newClusterCommand(app),
		newVaultCommand(app),
		newRestoreCommand(app),
		newRecoveryCommand(app),
		newConsoleCommand(app),
		newDevCommand(app),
		newDemoCommand(app),
		newBenchCommand(app),
		newVerifyCommand(app),
	)
	prepareCommands(app, root)
	return root
}

// prepareCommands makes every command of the tree record that it has started, which separates usage
// errors from failures, and makes command groups reject an unknown subcommand.
func prepareCommands(app *application, command *cobra.Command) {
	command.Flags().VisitAll(extendFlag)
	command.PersistentFlags().VisitAll(extendFlag)
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			if app.timeout <= 0 {
				return newUsageError("--timeout=%s, expected a positive duration", app.timeout)
			}
			if err := validateCommandLine(command.Flags(), app.commandLine, args); err != nil {
				return err
			}
			app.hasStarted = true
			// Without --timeout, the wait of a status command has no limit.
			if flags := command.Flags(); command.Name() == "status" && flags.Changed("wait") && flags.Changed("timeout") {
				ctx, cancel := context.WithTimeout(command.Context(), app.timeout)
				defer cancel()
				command.SetContext(ctx)
			}
			return run(command, args)
		}
	} else if command.Run == nil {
		command.Args = cobra.ArbitraryArgs
		command.SuggestionsMinimumDistance = 2
		command.RunE = func(command *cobra.Command, args []string) error { return runGroup(app, command, args) }
	}
	for _, child := range command.Commands() {
		prepareCommands(app, child)
	}
}

func runGroup(app *application, group *cobra.Command, args []string) error {
	if len(args) == 0 {
		if app.jsonOutput {
			return newUsageError("a subcommand is required")
		}
		return group.Help()
	}
	if suggestions := group.SuggestionsFor(args[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; did you mean %s?", args[0], strings.Join(suggestions, " or "))
	}
	return newUsageError("unknown command %q", args[0])
}
