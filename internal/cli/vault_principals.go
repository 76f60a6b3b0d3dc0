package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	maxCachedPrincipals = 100_000
	principalsPerCall   = 5000
)

// principalAccounts caches the accounts of the principals that are tokens.
type principalAccounts struct {
	vault    *vaultClient
	timeout  time.Duration
	accounts map[string]string
}

func newPrincipalAccounts(vault *vaultClient, timeout time.Duration) *principalAccounts {
	return &principalAccounts{vault: vault, timeout: timeout, accounts: map[string]string{}}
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
		found, _ := callFirstCopy(ctx, p.vault, p.timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PrincipalAccounts, error) {
			return vaultv1.NewEventServiceClient(connection).FindPrincipalAccounts(ctx, &vaultv1.FindPrincipalAccountsRequest{Principals: chunk})
		})
		for principal, account := range found.GetAccounts() {
			p.accounts[principal] = account
		}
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
