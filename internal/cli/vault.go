package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/setup"
)

const vaultProfileVariable = "TESSALY_VAULT_CONFIG"

func newVaultCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "vault",
		Short: "Run and operate the recovery vault",
		Long: `The vault keeps the history of every write under its own CA, keys and operators. Commands that call it use
the vault operator's profile, from --vault-config or ` + vaultProfileVariable + `. It refuses every credential of the
live cluster.`,
		Example: `  export TESSALY_VAULT_CONFIG=/tmp/cluster/vault-client.toml
  tessaly vault status
  tessaly vault verify`,
	}
	command.AddCommand(
		newVaultInitCommand(app),
		newVaultServeCommand(app),
		newVaultStatusCommand(app),
		newVaultVerifyCommand(app),
		newVaultTimelineCommand(app),
		newVaultHistoryCommand(app),
		newVaultEventsCommand(app),
		newVaultRevocationsCommand(app),
		newVaultRetentionCommand(app),
		newVaultHoldCommand(app),
		newVaultClockCommand(app),
		newVaultEpochCommand(app),
		newVaultKeyCommand(app),
		newVaultCertificateCommand(app),
	)
	return command
}

func newVaultServeCommand(app *application) *cobra.Command {
	var level string
	var acceptsLostManifests bool
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run a vault node",
		Long: `Run the vault node that a configuration file describes; 'tessaly vault init' writes such files. Logs go to
stderr, as JSON lines with --json. On SIGINT or SIGTERM the node seals its open segments and exits with code 0.`,
		Example: `  tessaly vault serve --config /etc/tessaly/vault.toml`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := app.loadVaultNodeConfig()
			if err != nil {
				return err
			}
			logger, err := app.newServerLogger(level)
			if err != nil {
				return err
			}
			configuration.AcceptsLostManifests = acceptsLostManifests
			defer memory.TuneHeap(vault.HeapHeadroomBytes)()
			defer context.AfterFunc(command.Context(), func() { logger.Info("stopping") })()
			err = vault.Serve(command.Context(), configuration, new(clock.Clock), logger)
			if err != nil || !app.jsonOutput {
				return withExitCode(exitFailure, err)
			}
			return app.printJSON(map[string]string{"name": configuration.Name, "state": "stopped"})
		},
	}
	command.Flags().StringVar(&level, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	command.Flags().BoolVar(&acceptsLostManifests, "accept-lost-manifests", false, "start although the object store lacks its newest manifests, and sign their loss")
	return command
}

// loadVaultNodeConfig ignores TESSALY_CONFIG, which names a client profile.
func (app *application) loadVaultNodeConfig() (*setup.Config, error) {
	if app.configPath == "" {
		return nil, newUsageError("this command requires --config FILE, a vault node's configuration")
	}
	configuration, err := setup.LoadConfig(app.configPath)
	return configuration, withExitCode(exitUsage, err)
}

// vaultClient reaches each copy of the vault through any of its nodes.
type vaultClient struct {
	role   pki.Role
	copies []*vaultCopy
	// alternatives are the copies that the caller asks if these fail.
	alternatives []*vaultCopy
	// credentials and stopReloading are set only in a client that has opened its connections.
	credentials   *pki.Credentials
	stopReloading context.CancelFunc
}

// vaultCopy holds the profile's endpoints of one zone.
type vaultCopy struct {
	name        string
	connections []*grpc.ClientConn
}

// openVaultClient returns a client for the vault operator's profile, limited to copyName unless that is empty.
// It reloads the profile's TLS files until the caller closes it, because a command can outlast its certificate.
func (app *application) openVaultClient(copyName string) (*vaultClient, error) {
	opened, err := app.openVaultClientWithTLS(copyName, func(credentials *pki.Credentials, role pki.Role) *tls.Config {
		return credentials.ClientConfig(role, "")
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	opened.stopReloading = cancel
	go opened.credentials.Watch(ctx, slog.New(slog.DiscardHandler))
	return opened, nil
}

func (app *application) openVaultClientWithTLS(copyName string, buildConfig func(*pki.Credentials, pki.Role) *tls.Config) (*vaultClient, error) {
	path := cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable))
	if path == "" {
		return nil, newUsageError("no vault profile: pass --vault-config FILE or set %s ('tessaly dev up --dir DIR' writes DIR/vault-client.toml)", vaultProfileVariable)
	}
	profile, err := config.LoadProfile(path)
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	credentials, err := pki.Load(profile.TLSFiles(pki.DomainVault))
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	opened := &vaultClient{role: credentials.Identity().Role, credentials: credentials}
	for _, endpoint := range profile.Endpoints {
		if copyName != "" && endpoint.Zone != copyName {
			continue
		}
		connection, err := vault.DialWithConfig(credentials, buildConfig(credentials, pki.RoleVaultNode), endpoint.Address)
		if err != nil {
			return nil, errors.Join(withExitCode(exitUsage, err), opened.Close())
		}
		index := slices.IndexFunc(opened.copies, func(known *vaultCopy) bool { return known.name == endpoint.Zone })
		if index < 0 {
			index, opened.copies = len(opened.copies), append(opened.copies, &vaultCopy{name: endpoint.Zone})
		}
		opened.copies[index].connections = append(opened.copies[index].connections, connection)
	}
	if len(opened.copies) == 0 {
		return nil, newUsageError("profile %s has no endpoint with zone=%q", path, copyName)
	}
	return opened, nil
}

// Close closes every connection.
func (c *vaultClient) Close() error {
	if c.stopReloading != nil {
		c.stopReloading()
	}
	var errs []error
	for _, vaultCopy := range c.copies {
		for _, connection := range vaultCopy.connections {
			errs = append(errs, connection.Close())
		}
	}
	return errors.Join(errs...)
}

// copyResult is one copy's answer.
type copyResult[T any] struct {
	copyName string
	value    T
	err      error
}

// slowHandshakeTimeout is how long a command waits while the handshakes with all copies time out, as they can on a busy machine.
const slowHandshakeTimeout = 10 * time.Second

// callVaultCopies calls every copy in parallel, trying a copy's next node while one is unavailable.
func callVaultCopies[T any](ctx context.Context, c *vaultClient, call func(context.Context, grpc.ClientConnInterface) (T, error)) []copyResult[T] {
	hasOtherResult := func(result copyResult[T]) bool {
		return result.err == nil || !strings.Contains(result.err.Error(), "handshake failed: "+context.DeadlineExceeded.Error())
	}
	c.connectAlternatives()
	for start := time.Now(); ; {
		results := callVaultCopiesOnce(ctx, c, call)
		if slices.ContainsFunc(results, hasOtherResult) || c.connectAlternatives() ||
			time.Since(start) > slowHandshakeTimeout || !wakeup.Sleep(ctx, recoveryPollInterval) {
			return results
		}
	}
}

// selectCopy returns a client that calls only the copy at index.
func (c *vaultClient) selectCopy(index int) *vaultClient {
	return &vaultClient{role: c.role, copies: c.copies[index : index+1], alternatives: slices.Concat(c.copies[:index], c.copies[index+1:])}
}

// callFirstCopy calls every copy in parallel, and returns the first success.
func callFirstCopy[T any](ctx context.Context, c *vaultClient, timeout time.Duration, call func(context.Context, grpc.ClientConnInterface) (T, error),
) (none T, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan copyResult[T], len(c.copies))
	for index := range c.copies {
		go func() { results <- callVaultCopies(ctx, c.selectCopy(index), call)[0] }()
	}
	for range c.copies {
		result := <-results
		if result.err == nil {
			return result.value, nil
		}
		err = selectError(err, result.err)
	}
	return none, err
}

// connectAlternatives starts their handshakes, and reports whether one has finished.
func (c *vaultClient) connectAlternatives() (isAnyReady bool) {
	for _, alternative := range c.alternatives {
		for _, connection := range alternative.connections {
			connection.Connect()
			isAnyReady = isAnyReady || connection.GetState() == connectivity.Ready
		}
	}
	return isAnyReady
}

func callVaultCopiesOnce[T any](ctx context.Context, c *vaultClient, call func(context.Context, grpc.ClientConnInterface) (T, error)) []copyResult[T] {
	results := make([]copyResult[T], len(c.copies))
	var calls sync.WaitGroup
	for index, vaultCopy := range c.copies {
		calls.Go(func() {
			result := &results[index]
			result.copyName = vaultCopy.name
			for _, connection := range vaultCopy.connections {
				if result.value, result.err = call(ctx, connection); status.Code(result.err) != codes.Unavailable {
					break
				}
			}
			result.err = c.describeError(vaultCopy.name, result.err)
		})
	}
	calls.Wait()
	return results
}

// describeError gives a refused certificate its own exit code. gRPC reports a failed handshake as UNAVAILABLE.
func (c *vaultClient) describeError(copyName string, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("vault copy %s: %w", copyName, err)
	switch {
	case status.Code(err) == codes.InvalidArgument:
		return withExitCode(exitUsage, err)
	case status.Code(err) != codes.Unavailable:
		return err
	case c.role.Domain() != pki.DomainVault:
		return withExitCode(exitDenied, fmt.Errorf("the profile has role=%q, but the vault accepts only %q: %w", c.role, pki.RoleVaultOperator, err))
	case strings.Contains(err.Error(), "remote error: tls:") || strings.Contains(err.Error(), "reject certificate"):
		return withExitCode(exitDenied, err)
	default:
		return err
	}
}

func registerCopyFlag(command *cobra.Command, copyName *string) {
	command.Flags().StringVar(copyName, "copy", "", "call only the copy in this `zone` (default every copy in the profile)")
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
