// Package tokenfile keeps a valid token in a file, by exchanging a workload's JWT at a gateway.
package tokenfile

import (
	"context"
	"errors"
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
	// renewTime and expireTime have no monotonic reading, because that clock stops while a machine is suspended.
	renewTime, expireTime time.Time
	// written is nil until the file has had a token from this process.
	written atomic.Pointer[writtenToken]
}

type writtenToken struct {
	secret     string
	expireTime time.Time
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

// CheckReady fails unless this process has written a token that has not expired, and that no gateway reports as invalid.
func (r *Renewer) CheckReady(ctx context.Context) error {
	written := r.written.Load()
	switch {
	case written == nil:
		return errors.New("the token file has not been written yet")
	case !time.Now().Before(written.expireTime):
		return fmt.Errorf("the token in token_file=%s has expired; the agent's log says why it was not renewed", r.options.TokenFile)
	case r.isInvalid(ctx, written.secret, time.Now().Add(checkInterval)):
		return fmt.Errorf("the token in token_file=%s is invalid, and has not been replaced yet", r.options.TokenFile)
	}
	return nil
}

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
	if !time.Now().Before(r.renewTime) || r.isInvalid(ctx, r.secret, r.renewTime) {
		assertion, err := readAssertion(r.options.IdentityFile)
		if err != nil {
			return err
		}
		start := time.Now().Round(0)
		secret, lifetime, err := r.exchange(ctx, assertion)
		if err != nil {
			return err
		}
		r.secret, r.renewTime, r.expireTime = secret, start.Add(addJitter(lifetime/2)), start.Add(lifetime)
	}
	if content, _ := os.ReadFile(r.options.TokenFile); string(content) == r.secret { // An unreadable file is replaced.
		return nil
	}
	if err := atomicfile.Write(r.options.TokenFile, []byte(r.secret), fileMode); err != nil {
		return err
	}
	r.written.Store(&writtenToken{r.secret, r.expireTime})
	r.logger.Info("wrote the token file", "token_file", r.options.TokenFile, "renew_time", r.renewTime)
	return nil
}

// isInvalid is false without an answer before deadline, and if the agent's credential may not check the token's account.
func (r *Renewer) isInvalid(ctx context.Context, secret string, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	result, err := r.checkToken(ctx, secret)
	return err == nil && !result.Valid && result.Reason != client.InvalidOutsideCallerPrefix
}

// addJitter shortens duration by up to a fifth, so that agents that started together do not renew together.
func addJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/5+1) }
