package tests

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/provision"
)

// The copy takes a minute, and the survivors' stalled disks prevent an election.
func TestChecksContinueWithoutALeaderDuringAMove(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2, ConfigOverrides: map[string]any{"raft.snapshot_rate": "64KiB"}})
	issued, document := c.createAccountWithToken(ledgerAccount), make([]byte, 1<<20)
	for range 4 {
		_, _ = rand.Read(document) // It never fails.
		c.commitWrite(client.IssueToken{Account: ledgerAccount, Document: document})
	}
	c.waitUntilHealthy()
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	c.newRunner().runText(exitSuccess, "--timeout", "1m", "--yes", "cluster", "drain-node", voters[0], "--detach")
	c.waitUntil(func() error {
		if slices.ContainsFunc(voters, func(name string) bool { return len(c.getReplica(name, ledgerAccount).GetLearners()) == 0 }) {
			return fmt.Errorf("the replica of node=%s has not begun to move", voters[0])
		}
		return nil
	})
	leader := c.waitForLeader(ledgerAccount, voters[1:]...)
	survivors := slices.DeleteFunc(voters, func(name string) bool { return name == leader })
	c.requireValid(issued.Token)
	for _, name := range survivors {
		require.NoError(t, c.SetSyncDelay(c.ctx, name, time.Hour))
	}
	require.NoError(t, c.KillNodes(leader))
	for _, gateway := range survivors {
		require.True(t, c.checkUntilAnswered(c.openGatewayClient(gateway), issued.Token).Valid)
	}
	require.Empty(t, c.GetLeaders(c.ctx)[0])
}

func TestStoreWithAnUncomparedClockRefusesNoCheckElsewhere(t *testing.T) {
	const offset = 2 * time.Hour
	c := startCluster(t, devcluster.Options{})
	shortLived := c.createAccountWithToken(ledgerAccount)
	c.waitUntilHealthy()
	require.NoError(t, c.StopNodes("a1"))
	path := provision.Directory(c.Directory()).NodeConfigFile("a1")
	configuration, err := config.LoadNode(path)
	require.NoError(t, err)
	// a1 accepts connections but cannot open any, so it never reads another clock.
	configuration.Peers["b1"], configuration.Peers["c1"] = loopbacktest.ReserveAddress(t), loopbacktest.ReserveAddress(t)
	configuration.Testing.ClockOffsetSeconds = int64(offset.Seconds())
	require.NoError(t, config.Write(path, configuration))
	c.startNodes("a1")
	c.waitForProblem("a1", "cannot prove that it is fresh")

	connection := c.dialGateway("b1")
	c.waitUntil(func() (err error) {
		// A gateway connects to a restarted store within this time.
		for start := time.Now(); time.Since(start) < 2*time.Second && err == nil; {
			_, err = sendCheck(c.ctx, connection, shortLived.Token)
		}
		return err
	})
}
