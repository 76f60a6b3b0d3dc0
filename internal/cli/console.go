package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/operator/console"
)

const consoleHeaderTimeout = 10 * time.Second

func newConsoleCommand(app *application) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "console",
		Short: "Investigate and restore in a browser",
		Long: `Serve a web page on this machine that shows the health of the cluster and the vault, charts and lists the writes,
searches accounts and tokens, and plans, approves and follows a restore. It acts with your own profiles, and with one of
the two it can do that authority's part. Open the URL that it prints: its key is new at each start.`,
		Example: `  tessaly console
  tessaly console --listen 127.0.0.1:7420`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runConsole(command.Context(), app, address) },
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "loopback `address` to listen on; port 0 selects a free one")
	return command
}

func runConsole(ctx context.Context, app *application, address string) error {
	profiles := console.Profiles{Live: app.getProfilePath() != "", Vault: cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != ""}
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return newUsageError("--listen=%q, expected a loopback IP address and a port, as in 127.0.0.1:7420", address)
	} else if !profiles.Live && !profiles.Vault {
		return newUsageError("no profile: pass --config FILE or --vault-config FILE, or set %s or %s", profileVariable, vaultProfileVariable)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	options := console.Options{Address: listener.Addr().String(), Key: rand.Text(), RunCommand: app.runConsoleCommand, Profiles: profiles}
	server := &http.Server{Handler: console.NewHandler(options), ReadHeaderTimeout: consoleHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	// A browser sends no fragment, so the key reaches no log.
	url := fmt.Sprintf("http://%s/#%s", options.Address, options.Key)
	if err := app.printResult(map[string]string{"url": url}, func(output io.Writer) { _, _ = fmt.Fprintln(output, url) }); err != nil {
		return errors.Join(err, listener.Close())
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// runConsoleCommand is a console.CommandFunc that passes on the console's own global flags.
func (app *application) runConsoleCommand(ctx context.Context, args []string) (exitCode int, stdout, stderr []byte) {
	flags := slices.DeleteFunc([]string{
		"--json", "--timeout=" + app.timeout.String(), "--config=" + app.configPath, "--vault-config=" + app.vaultConfigPath, "--endpoint=" + app.endpoint,
	}, func(flag string) bool { return strings.Index(flag, "=") == len(flag)-1 })
	var output, messages bytes.Buffer
	exitCode = Run(ctx, append(flags, args...), strings.NewReader(""), &output, &messages)
	return exitCode, output.Bytes(), messages.Bytes()
}
