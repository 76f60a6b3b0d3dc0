// Package tokenfile keeps a valid token in a file, by exchanging a workload's JWT at a gateway.
package tokenfile

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/base/wakeup"
	"golang.org/x/sys/unix"
)

const (
	// fileMode lets a workload that runs as another user read the file through its group.
	fileMode = 0o640
	// checkInterval separates the checks of the current token.
	checkInterval = time.Second
	// minRetryDelay doubles after each failed renewal, up to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 5 * time.Second
)

// Options configures a Renewer.
type Options struct {
	// IdentityFile has the JWT. It is read for each exchange, because its issuer replaces it.
	IdentityFile string
	TokenFile    string
	// Account is needed only if federation rules of several accounts match the JWT.
	Account           string
	Scopes, Audiences []string
}

// Renewer maintains one token file.
type Renewer struct {
	options    Options
	logger     *slog.Logger
	checkToken func(ctx context.Context, secret string) (client.CheckResult, error)
	exchange   func(ctx context.Context, assertion string) (secret string, lifetime time.Duration, err error)

	secret string
	// renewTime has no monotonic reading, because that clock stops while a machine is suspended.
	renewTime  time.Time
	hasWritten atomic.Bool
}

// New returns a Renewer that uses the gateways of registryClient.
func New(options Options, registryClient *client.Client, logger *slog.Logger) *Renewer {
	registry := tessalyv1.NewRegistryServiceClient(registryClient.Connection())
	exchange := func(ctx context.Context, assertion string) (string, time.Duration, error) {
		issued, err := registry.ExchangeAssertion(ctx, &tessalyv1.ExchangeAssertionRequest{
			Assertion: assertion, Account: options.Account, Scopes: options.Scopes, Audiences: options.Audiences,
		})
		return issued.GetToken(), time.Duration(issued.GetLifetimeSeconds()) * time.Second, err
	}
	return &Renewer{options: options, logger: logger, checkToken: registryClient.Check, exchange: exchange}
}

// CheckFiles fails if IdentityFile is unusable, or if the directory of TokenFile is not writable.
func (o Options) CheckFiles() error {
	if _, err := readAssertion(o.IdentityFile); err != nil {
		return err
	}
	identity, _ := os.Stat(o.IdentityFile) // It was just read.
	if output, err := os.Stat(o.TokenFile); err == nil && (!output.Mode().IsRegular() || os.SameFile(identity, output)) {
		return fmt.Errorf("token_file=%s, expected a regular file other than identity_file", o.TokenFile)
	}
	if err := unix.Access(filepath.Dir(o.TokenFile), unix.W_OK); err != nil {
		return fmt.Errorf("directory of token_file=%s: %w", o.TokenFile, err)
	}
	return nil
}

func readAssertion(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("identity_file: %w", err)
	}
	fields := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	if len(fields) != 1 || strings.Count(fields[0], ".") != 2 || strings.Contains(fields[0], "\x00") {
		return "", fmt.Errorf("identity_file=%s, expected one JWT in UTF-8", path)
	}
	return fields[0], nil
}

// HasWritten reports whether the file has had a token from this process.
func (r *Renewer) HasWritten() bool { return r.hasWritten.Load() }

// Run maintains the file until ctx ends. The file keeps its token after a failure, and afterwards.
func (r *Renewer) Run(ctx context.Context) {
	retryDelay, loggedError := minRetryDelay, ""
	for delay := time.Duration(0); wakeup.Sleep(ctx, delay); {
		err := r.refreshFile(ctx)
		if err == nil {
			delay, retryDelay, loggedError = min(checkInterval, max(time.Until(r.renewTime), minRetryDelay)), minRetryDelay, ""
			continue
		}
		delay, retryDelay = addJitter(retryDelay), min(2*retryDelay, maxRetryDelay)
		if err.Error() != loggedError && ctx.Err() == nil {
			loggedError = err.Error()
			r.logger.Warn("cannot renew the token file", "token_file", r.options.TokenFile, "error", err)
		}
	}
}

// refreshFile never revokes the previous token, which requests in progress may still carry.
func (r *Renewer) refreshFile(ctx context.Context) error {
	if !time.Now().Before(r.renewTime) || r.isInvalid(ctx) {
		assertion, err := readAssertion(r.options.IdentityFile)
		if err != nil {
			return err
		}
		start := time.Now().Round(0)
		secret, lifetime, err := r.exchange(ctx, assertion)
		if err != nil {
			return err
		}
		r.secret, r.renewTime = secret, start.Add(addJitter(lifetime/2))
	}
	if content, _ := os.ReadFile(r.options.TokenFile); string(content) == r.secret { // An unreadable file is replaced.
		return nil
	}
	if err := atomicfile.Write(r.options.TokenFile, []byte(r.secret), fileMode); err != nil {
		return err
	}
	r.hasWritten.Store(true)
	r.logger.Info("wrote the token file", "token_file", r.options.TokenFile, "renew_time", r.renewTime)
	return nil
}

// isInvalid is false without an answer, and if the agent's credential may not check the token's account.
func (r *Renewer) isInvalid(ctx context.Context) bool {
	ctx, cancel := context.WithDeadline(ctx, r.renewTime)
	defer cancel()
	result, err := r.checkToken(ctx, r.secret)
	return err == nil && !result.Valid && result.Reason != client.InvalidOutsideCallerPrefix
}

// addJitter shortens duration by up to a fifth, so that agents that started together do not renew together.
func addJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/5+1) }
