package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/agent"
	"github.com/tessaly/registry/internal/base/memory"
)

// agentHeapHeadroomBytes lasts about 20,000 checks. With the runtime's default, a busy agent collects often enough
// for that to be its p99.
const agentHeapHeadroomBytes = 64 << 20

var renewalFlags = []string{"identity-file", "token-file", "token-account", "token-scope", "token-audience"}

func newAgentCommand(app *application) *cobra.Command {
	var options agent.Options
	var level string
	command := &cobra.Command{
		Use:   "agent --config PROFILE --listen ADDRESS",
		Short: "Serve checks to the programs on this host",
		Long: `Serve /v1/auth, /v1/check, introspection and TokenReview without TLS, and forward each check to the gateways, with
batching and failover. The agent caches nothing. It accepts only a loopback address or a Unix socket, and only a
profile whose credential can do nothing but check (exit code 4). /readyz reports whether a gateway answers.

With --identity-file and --token-file, also exchange the workload's JWT for a token under a federation rule, and
keep a valid token in that file. /readyz then waits for the first one.`,
		Example: `  tessaly agent --config /etc/tessaly-agent/client.toml --listen 127.0.0.1:7410
  tessaly agent --config client.toml --listen unix:/run/tessaly-agent/http.sock --grpc-listen 127.0.0.1:7411
  tessaly agent --config client.toml --listen 127.0.0.1:7410 --identity-file identity.jwt --token-file /run/tessaly/token`,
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
			if renewal := options.Renewal; (renewal.IdentityFile == "" || renewal.TokenFile == "") && slices.ContainsFunc(renewalFlags, command.Flags().Changed) {
				return newUsageError("--identity-file=%q and --token-file=%q, expected both for a token file", renewal.IdentityFile, renewal.TokenFile)
			}
			if options.Renewal.TokenFile != "" {
				if err := options.Renewal.CheckFiles(); err != nil {
					return withExitCode(exitUsage, err)
				}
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
	command.Flags().StringVar(&options.Renewal.IdentityFile, "identity-file", "", "`file` with the workload's JWT")
	command.Flags().StringVar(&options.Renewal.TokenFile, "token-file", "", "`file` in which to keep a valid token")
	command.Flags().StringVar(&options.Renewal.Account, "token-account", "", "the token's `account`, if rules of several accounts match the JWT")
	command.Flags().StringArrayVar(&options.Renewal.Scopes, "token-scope", nil, "limit the token to this `scope` (repeatable)")
	command.Flags().StringArrayVar(&options.Renewal.Audiences, "token-audience", nil, "limit the token to this `audience` (repeatable)")
	command.Flags().StringVar(&level, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	return command
}
