// Package workload lets workloads obtain and revoke their own tokens, with a client secret, a token or a JWT.
//
// It reads the gateway's index only to refuse requests cheaply. Each token is issued by an ordinary write, in which the shard's
// leader checks the parent again. See journal/token-endpoint.md.
package workload

import (
	"context"

	"github.com/tessaly/registry/internal/nodepb"
)

type principalKey struct{}

// GetPrincipal returns the workload for which this package has built the write of ctx, or nil for any other call.
func GetPrincipal(ctx context.Context) *nodepb.Principal {
	principal, _ := ctx.Value(principalKey{}).(*nodepb.Principal)
	return principal
}
