package tests

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/provision"
)

func TestRebootWhileAZoneIsDownNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, stopNodes := range map[string]func(*devcluster.Cluster, ...string) error{
		"orderly": (*devcluster.Cluster).StopNodes, "crash": (*devcluster.Cluster).KillNodes,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 1})
			c.waitUntilVerified(c.listGateways()...)
			require.NoError(t, c.KillNodes("c1"))
			subject := c.createAccountWithToken(ledgerAccount)
			require.NoError(t, stopNodes(c.Cluster, "a1"))
			require.NoError(t, c.ClearRuntimeDirectory("a1"))
			c.startNodes("a1")
			c.getReplica("a1", ledgerAccount)

			if name == "orderly" {
				c.commitWrite(client.IssueToken{Account: ledgerAccount})
				require.True(t, c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
			} else {
				isAnswered := c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout)
				knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isAnswered, "two running zones refuse checks") })
			}
			c.startNodes("c1")
			c.requireValid(subject.Token)
		})
	}
}

func TestVoterThatMissedTheBootstrapServesWithOnePeer(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	// Until its restart, c1 answers the others but cannot call them, so it stops before it has verified its new replicas.
	path, node := provision.Directory(c.Directory()).NodeConfigFile("c1"), c.loadNodeConfiguration("c1")
	peers := node.Peers
	node.Peers = map[string]string{"a1": peers["b1"], "b1": peers["a1"]}
	require.NoError(t, config.Write(path, node))
	c.replaceDisks(c.listGateways()...)
	service := tessalyv1.NewClusterServiceClient(c.dialGateway("a1"))
	c.waitUntil(func() error {
		_, err := service.Bootstrap(c.ctx, &tessalyv1.BootstrapRequest{ShardCount: 1})
		return err
	})
	require.NoError(t, c.KillNodes("c1"))
	subject := c.createAccountWithToken(ledgerAccount)
	node.Peers = peers
	require.NoError(t, errors.Join(config.Write(path, node), c.KillNodes("a1")))
	c.startNodes("c1")
	c.getReplica("c1", ledgerAccount)

	c.commitWrite(client.IssueToken{Account: ledgerAccount})
	require.True(t, c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
	c.startNodes("a1")
	c.requireValid(subject.Token)
}
