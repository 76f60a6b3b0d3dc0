package tests

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestChecksOfAShardWithoutAQuorumFailBeforeTheirTimeout(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 2})
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	listVoters := func(name string) []string { return c.getReplica(c.waitForLeader(name, stores...), name).GetVoters() }
	downSecret, stopped := c.createAccountWithToken("checker", "tessaly:check").Token, listVoters("checker")[:2]
	names := slices.DeleteFunc(c.createAccountOnEveryShard(), func(name string) bool {
		voters := listVoters(name)
		return slices.Contains(voters, stopped[0]) && slices.Contains(voters, stopped[1])
	})
	servedSecret := c.issueTokenOnEach(names)[0]
	certificateCaller := c.openClient(func(*client.Options) {})
	tokenCaller := c.openClient(func(options *client.Options) { options.AdminToken = downSecret })
	require.True(t, c.checkUntilAnswered(tokenCaller, servedSecret).Valid)
	require.NoError(t, c.KillNodes(stopped...))

	expectedText := fmt.Sprintf("shard=%d, which holds the token or the caller's admin token, is down", c.GetShard("checker"))
	for caller, secret := range map[*client.Client]string{certificateCaller: downSecret, tokenCaller: servedSecret} {
		var err error
		c.waitUntil(func() error {
			_, err = caller.Check(c.ctx, secret)
			return expectTrue(err != nil, "a lease still answers the check")
		})
		require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))
		require.ErrorContains(t, err, expectedText)
	}
	_, stderr := c.newRunner().withStdin(downSecret).runText(exitUnavailable, "--timeout", testTimeout.String(), "token", "check")
	require.Contains(t, stderr, expectedText)
	require.True(t, c.checkUntilAnswered(certificateCaller, servedSecret).Valid)

	c.startNodes(stopped...)
	require.True(t, c.checkUntilAnswered(certificateCaller, downSecret).Valid)
	require.True(t, c.checkUntilAnswered(tokenCaller, servedSecret).Valid)
}
