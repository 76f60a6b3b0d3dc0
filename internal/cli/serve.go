package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/node"
)

func newServeCommand(app *application) *cobra.Command {
	var level string
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run a gateway, a store or both",
		Long: `Run the node that a configuration file describes; 'tessaly cluster init' writes such files. Logs go to
stderr, as JSON lines with --json. On SIGINT or SIGTERM the node hands over its leaderships, returns its
leases and exits with code 0.`,
		Example: `  tessaly serve --config /etc/tessaly/node.toml`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// TESSALY_CONFIG names a client profile, so it does not apply here.
			if app.configPath == "" {
				return newUsageError("serve requires --config FILE, the node's configuration")
			}
			logger, err := app.newServerLogger(level)
			if err != nil {
				return err
			}
			configuration, err := config.LoadNode(app.configPath)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			defer memory.TuneHeap(int(configuration.HeapHeadroom))()
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go memory.FollowLimit(ctx, func(limitBytes int64) { budget.SetAvailableBytes(configuration.ComputeRequestMemory(limitBytes)) })
			if err := node.Run(ctx, configuration, logger); err != nil {
				return withExitCode(exitFailure, err)
			}
			if !app.jsonOutput {
				return nil
			}
			return app.printJSON(map[string]string{"name": configuration.Name, "state": "stopped"})
		},
	}
	command.Flags().StringVar(&level, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	return command
}
