package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	maxCachedPrincipals = 100_000
	principalsPerCall   = 5000
)

var errUnknownPrincipal = errors.New("the vault's history has neither a write of it nor its token")

// principalAccounts caches the accounts of the principals that are tokens.
type principalAccounts struct {
	vault    *vaultClient
	timeout  time.Duration
	accounts map[string]string
	// otherCopiesTimeout bounds the wait for further copies after an incomplete answer.
	otherCopiesTimeout time.Duration
}

func newPrincipalAccounts(vault *vaultClient, timeout time.Duration) *principalAccounts {
	return &principalAccounts{vault: vault, timeout: timeout, accounts: map[string]string{}, otherCopiesTimeout: 2 * time.Second}
}

// load looks up the principals that are not cached. The accounts only annotate other output, so it ignores a failure.
func (p *principalAccounts) load(ctx context.Context, principals []string) {
	if len(p.accounts) > maxCachedPrincipals {
		clear(p.accounts)
	}
	missing := slices.DeleteFunc(slices.Clone(principals), func(principal string) bool {
		_, isToken := registry.CutTokenPrincipal(principal)
		return !isToken || p.accounts[principal] != ""
	})
	slices.Sort(missing)
	for chunk := range slices.Chunk(slices.Compact(missing), principalsPerCall) {
		maps.Copy(p.accounts, p.findAccounts(ctx, chunk))
	}
}

// findAccounts merges the copies' answers until they are complete, because the first to answer may not have archived an issuance yet.
func (p *principalAccounts) findAccounts(ctx context.Context, principals []string) map[string]string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	accounts := map[string]string{}
	_, _ = callFirstCopy(ctx, p.vault, p.timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (none struct{}, err error) {
		found, err := vaultv1.NewEventServiceClient(connection).FindPrincipalAccounts(ctx, &vaultv1.FindPrincipalAccountsRequest{Principals: principals})
		mutex.Lock()
		defer mutex.Unlock()
		if maps.Copy(accounts, found.GetAccounts()); err == nil && len(accounts) < len(principals) {
			time.AfterFunc(p.otherCopiesTimeout, cancel)
			return none, errUnknownPrincipal
		}
		return none, err
	})
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(accounts)
}

// requireKnownPrincipal is checkPrincipal, but accepts the principal if no copy with a complete history answers.
func (c *vaultClient) requireKnownPrincipal(ctx context.Context, timeout time.Duration, principal string) error {
	if isConclusive, err := c.checkPrincipal(ctx, timeout, principal); isConclusive {
		return err
	}
	return nil
}

// checkPrincipal fails unless the principal is an archived token or has an archived write, because a command that selects by
// it would succeed and do nothing. isConclusive reports whether a copy with a complete history lacks it.
func (c *vaultClient) checkPrincipal(ctx context.Context, timeout time.Duration, principal string) (isConclusive bool, err error) {
	var isUnknown, isHistoryComplete atomic.Bool
	_, err = callFirstCopy(ctx, c, timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (none struct{}, err error) {
		found, err := vaultv1.NewEventServiceClient(connection).FindPrincipalAccounts(ctx, &vaultv1.FindPrincipalAccountsRequest{Principals: []string{principal}})
		if err != nil || len(found.GetAccounts()) > 0 {
			return none, err
		}
		// No difference between the clocks may hide the newest write.
		request := &vaultv1.GetTimelineRequest{EndSecond: time.Now().AddDate(1, 0, 0).Unix(), Principal: principal}
		timeline, err := vaultv1.NewAuditServiceClient(connection).GetTimeline(ctx, request)
		if err != nil || len(timeline.GetSeries()) > 0 {
			return none, err
		}
		isHistoryComplete.CompareAndSwap(false, !timeline.GetHasGap())
		isUnknown.Store(true)
		return none, errUnknownPrincipal
	})
	switch {
	case err == nil:
		return false, nil
	case isUnknown.Load():
		return isHistoryComplete.Load(), withExitCode(exitFailure, fmt.Errorf("nothing matched principal=%s: %w; check for a typing error", principal, errUnknownPrincipal))
	default:
		return false, fmt.Errorf("look up principal=%s: %w", principal, err)
	}
}

func (p *principalAccounts) get(principal string) string { return p.accounts[principal] }

// findPrincipalAccounts returns, by principal, the accounts of those that are tokens.
func (app *application) findPrincipalAccounts(ctx context.Context, copyName string, principals []string) accountsByPrincipal {
	vault, err := app.openVaultClient(copyName)
	if err != nil {
		return nil
	}
	defer vault.Close()
	found := newPrincipalAccounts(vault, app.timeout)
	found.load(ctx, principals)
	return found.accounts
}

type accountsByPrincipal map[string]string

// describe returns the principal, followed by its account if that is known.
func (a accountsByPrincipal) describe(principal string) string {
	if account := a[principal]; account != "" {
		return fmt.Sprintf("%s (%s)", principal, account)
	}
	return principal
}
