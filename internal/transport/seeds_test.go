package transport_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport"
)

// Stores wait only a few seconds for the vault after a cold start, so it must not spend them on removed machines.
func TestSilentSeedsDelayNoOtherSeed(t *testing.T) {
	seeds := transport.Seeds{
		Addresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Logger: slog.New(slog.DiscardHandler),
		Credentials: pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a1"}),
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// No request is sent, and none returns before all have started.
	var startedCount atomic.Int32
	seeds.Run(ctx, func() bool { return false }, func(context.Context, *transport.Connection) error {
		if int(startedCount.Add(1)) == len(seeds.Addresses) {
			cancel()
		}
		<-ctx.Done()
		return ctx.Err()
	})
	require.EqualValues(t, len(seeds.Addresses), startedCount.Load())
}
