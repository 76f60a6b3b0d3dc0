package cli

import (
	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/agent"
	"github.com/tessaly/registry/internal/base/memory"
)

// agentHeapHeadroomBytes lasts about 20,000 checks. With the runtime's default, a busy agent collects often enough
// for that to be its p99.
const agentHeapHeadroomBytes = 64 << 20

func newAgentCommand(app *application) *cobra.Command {
	var options agent.Options
	var level string
	command := &cobra.Command{
		Use:   "agent --config PROFILE --listen ADDRESS",
		Short: "Serve checks to the programs on this host",
		Long: `Serve /v1/auth, /v1/check, introspection and TokenReview without TLS, and forward each check to the gateways, with
batching and failover. The agent caches nothing. It accepts only a loopback address or a Unix socket, and only a
profile whose credential can do nothing but check (exit code 4). /readyz reports whether a gateway answers.`,
		Example: `  tessaly agent --config /etc/tessaly-agent/client.toml --listen 127.0.0.1:7410
  tessaly agent --config client.toml --listen unix:/run/tessaly-agent/http.sock --grpc-listen 127.0.0.1:7411`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := agent.ValidateAddress(options.HTTPAddress); err != nil {
				return newUsageError("--listen: %w", err)
			}
			if err := agent.ValidateAddress(options.GRPCAddress); options.GRPCAddress != "" && err != nil {
				return newUsageError("--grpc-listen: %w", err)
			}
			if options.GRPCAddress == options.HTTPAddress {
				return newUsageError("--grpc-listen=%q, expected another address than --listen", options.GRPCAddress)
			}
			if options.Logger, err = app.newServerLogger(level); err != nil {
				return err
			}
			if options.Client, err = app.loadClientOptions(); err != nil {
				return err
			}
			if command.Flags().Changed("timeout") {
				options.Client.CheckTimeout = app.timeout
			}
			defer memory.TuneHeap(agentHeapHeadroomBytes)()
			if err := agent.Run(command.Context(), options); err != nil || !app.jsonOutput {
				return err
			}
			return app.printJSON(map[string]string{"state": "stopped"})
		},
	}
	command.Flags().StringVar(&options.HTTPAddress, "listen", "", "`address` for HTTP: 127.0.0.1:PORT or unix:PATH")
	command.Flags().StringVar(&options.GRPCAddress, "grpc-listen", "", "`address` for gRPC Check and Envoy's authorization service")
	command.Flags().StringVar(&level, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	return command
}
