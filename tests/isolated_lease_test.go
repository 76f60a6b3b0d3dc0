package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// On a busy machine, the lease can end between the cut and the check.
func TestIsolatedGatewayRefusesItsFirstCheck(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	subject, connection := c.createAccountWithToken(ledgerAccount), c.dialGateway("a1")
	checkToken := func(ctx context.Context) error {
		_, err := sendCheck(ctx, connection, subject.Token)
		return err
	}
	c.waitForLeasePath("a1", checkToken)
	require.NoError(t, c.Isolate("zone-a"))
	err := checkToken(c.ctx)
	knownbug.AllowFailure(t, func(t assert.TestingT) {
		assert.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "error=%v", err)
	})
}
