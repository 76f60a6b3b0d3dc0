package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tessaly/registry/client"
)

const (
	profileVariable = "TESSALY_CONFIG"
	defaultTimeout  = 10 * time.Second
)

// application holds the standard streams and the global flags, which all commands share.
type application struct {
	stdin  io.Reader
	stdout io.Writer
	stderr io.Writer

	commandLine []string // Without the program name.

	jsonOutput      bool          // --json
	configPath      string        // --config; see getProfilePath
	vaultConfigPath string        // --vault-config; see openVaultClient
	endpoint        string        // --endpoint
	assumeYes       bool          // --yes
	timeout         time.Duration // --timeout

	hasStarted       bool // Arguments and flags were accepted, and the command began to run.
	hasPrintedResult bool // stdout has its JSON document, so an error must not add another.
}

func (app *application) registerFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.BoolVar(&app.jsonOutput, "json", false, "print one JSON document on stdout, also on failure")
	flags.StringVar(&app.configPath, "config", "", "TOML configuration `file` (default $"+profileVariable+")")
	flags.StringVar(&app.vaultConfigPath, "vault-config", "", "the vault operator's profile `file` (default $"+vaultProfileVariable+")")
	flags.StringVar(&app.endpoint, "endpoint", "", "use only the gateway at this gRPC `address`, with no failover")
	flags.BoolVarP(&app.assumeYes, "yes", "y", false, "skip confirmations")
	flags.DurationVar(&app.timeout, "timeout", defaultTimeout, "timeout of each request, including its retries; if given, also of 'status --wait'")
	cobra.CheckErr(root.MarkPersistentFlagFilename("config", "toml"))
}

// getProfilePath returns the value of --config or else of TESSALY_CONFIG, which may be empty.
func (app *application) getProfilePath() string {
	if app.configPath != "" {
		return app.configPath
	}
	return os.Getenv(profileVariable)
}

// loadClientOptions reads the profile and applies --endpoint and --timeout to it.
func (app *application) loadClientOptions() (client.Options, error) {
	path := app.getProfilePath()
	if path == "" {
		return client.Options{}, newUsageError(
			"no client profile: pass --config FILE or set %s ('tessaly dev up --dir DIR' writes DIR/client.toml)", profileVariable)
	}
	options, err := client.LoadProfile(path)
	if err != nil {
		return client.Options{}, withExitCode(exitUsage, err)
	}
	if app.endpoint != "" {
		options.Endpoints = []client.Endpoint{{Address: app.endpoint}}
		options.DiscoverEndpoints = false
	}
	options.RequestTimeout = min(app.timeout, client.MaxRequestTimeout)
	return options, nil
}

// openClient returns a client for the selected profile. The caller closes it.
func (app *application) openClient() (*client.Client, error) {
	options, err := app.loadClientOptions()
	if err != nil {
		return nil, err
	}
	registryClient, err := client.New(options)
	return registryClient, withExitCode(exitUsage, err)
}

// confirm asks a yes-or-no question on stderr and returns nil if the user agrees or passed --yes.
// Without a terminal on stdin it refuses, because piped data is not consent.
func (app *application) confirm(ctx context.Context, format string, args ...any) error {
	if app.assumeYes {
		return nil
	}
	question := escapeControls(fmt.Sprintf(format, args...))
	if !isTerminal(app.stdin) {
		return newUsageError("confirmation required, but stdin is not a terminal; pass --yes to confirm: %s", question)
	}
	_, _ = fmt.Fprintf(app.stderr, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(app.stdin).ReadString('\n') // A read error declines.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed; nothing changed")
}

// isTerminal reports whether stream is a file that refers to a terminal.
func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
