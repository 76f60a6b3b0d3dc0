package tests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// faultTolerance is what `tessaly cluster status` says that the cluster survives.
type faultTolerance struct {
	StoreCount   int  `json:"store_count"`
	Zone         bool `json:"zone"`
	ZoneAndStore bool `json:"zone_and_store"`
	PowerLoss    bool `json:"power_loss"`
}

var (
	sixVoters  = devcluster.Options{VotersPerZone: 2, ShardCount: 2}
	nineVoters = devcluster.Options{VotersPerZone: 3, ShardCount: 1}

	survivesOneStore     = faultTolerance{StoreCount: 1, Zone: true, PowerLoss: true}
	survivesTwoStores    = faultTolerance{StoreCount: 2, Zone: true, PowerLoss: true}
	survivesZoneAndStore = faultTolerance{StoreCount: 4, Zone: true, ZoneAndStore: true, PowerLoss: true}
)

// waitForVoters waits until every group has a leader and voterCount voters, and the status reports the expected tolerance.
func (c *testCluster) waitForVoters(voterCount int, expected faultTolerance, flags ...string) {
	c.t.Helper()
	type groupStatus struct {
		Leader string   `json:"leader"`
		Voters []string `json:"voters"`
	}
	c.waitUntil(func() error {
		var status struct {
			FaultTolerance faultTolerance `json:"fault_tolerance"`
			Shards         []groupStatus  `json:"shards"`
			Metadata       groupStatus    `json:"metadata"`
		}
		c.newRunner().decodeJSON(&status, exitSuccess, append(flags, "--timeout", testTimeout.String(), "cluster", "status")...)
		differs := func(group groupStatus) bool { return group.Leader == "" || len(group.Voters) != voterCount }
		if status.FaultTolerance != expected || slices.ContainsFunc(append(status.Shards, status.Metadata), differs) {
			return fmt.Errorf("status=%+v, expected voter_count=%d fault_tolerance=%+v", status, voterCount, expected)
		}
		return nil
	})
}

// bootMachines starts killed nodes as after a power loss.
func (c *testCluster) bootMachines(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.ClearRuntimeDirectory(name))
	}
	c.startNodes(names...)
}

func (l *steadyLoad) killAndContinue(names ...string) {
	require.NoError(l.cluster.t, l.cluster.KillNodes(names...))
	l.waitForProgress()
}

func TestSixVotersServeThroughCompoundFailures(t *testing.T) {
	runOnBothPaths(t, sixVoters, func(_ *testing.T, c *testCluster) {
		c.waitForVoters(6, survivesTwoStores)
		load := c.startSteadyLoad()
		load.killAndContinue("a1", "b2")
		c.bootMachines("a1", "b2")
		c.waitForVoters(6, survivesTwoStores)

		load.killAndContinue("c1", "c2")
		for _, name := range []string{"a1", "b1"} {
			c.waitForVoters(5, faultTolerance{StoreCount: 1})
			load.waitForProgress()
			load.killAndContinue(name)
			c.bootMachines(name)
		}
		c.bootMachines("c1", "c2")
		c.waitForVoters(6, survivesTwoStores)
		load.finish("c1")
	})
}

func TestNineVotersServeThroughAZoneAndAMachineAtOnce(t *testing.T) {
	c := startCluster(t, nineVoters)
	c.waitForVoters(9, survivesZoneAndStore)
	load := c.startSteadyLoad()
	load.killAndContinue("c1", "c2", "c3", "a1")
	c.bootMachines("a1")
	c.waitForVoters(9, faultTolerance{StoreCount: 1})
	load.killAndContinue("b1")
	load.finish("a1")
}

func TestIntactMajorityResumesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, options := range []devcluster.Options{sixVoters, nineVoters} {
		t.Run(fmt.Sprint("voters_per_zone=", options.VotersPerZone), func(t *testing.T) {
			options.DisableVault = true
			c := startIdleRestoreCluster(t, options)
			first, second := c.createAccountWithToken("first"), c.createAccountWithToken("second")
			c.waitUntilHealthy()
			names := c.listGateways()
			lastZone := names[2*options.VotersPerZone:]

			require.NoError(t, c.KillNodes(lastZone...))
			c.commitWrite(client.RevokeToken{TokenID: first.TokenID})
			c.replaceDisks("a1")
			c.bootMachines(lastZone...)
			c.requireInvalid(first.Token, reasonRevoked)
			c.waitUntilHealthy()

			require.NoError(t, c.KillNodes(names...))
			c.bootMachines(names[1:]...)
			gateway := c.openGatewayClient("b1")
			require.True(t, c.checkUntilAnswered(gateway, second.Token).Valid)
			c.commitWrite(client.RevokeToken{TokenID: second.TokenID})
			for _, revoked := range []client.WriteResult{first, second} {
				require.False(t, c.checkUntilAnswered(gateway, revoked.Token).Valid)
			}
		})
	}
}

func TestVotersPerZoneChangesUnderLoad(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 3, ShardCount: 2})
	runner, load := c.newRunner(), c.startSteadyLoad()
	for _, step := range []struct {
		votersPerZone int
		expected      faultTolerance
	}{{2, survivesTwoStores}, {3, survivesZoneAndStore}, {1, survivesOneStore}} {
		runner.runText(exitSuccess, "--timeout", testTimeout.String(), "cluster", "set-voters-per-zone", fmt.Sprint(step.votersPerZone))
		c.waitForVoters(3*step.votersPerZone, step.expected)
		load.waitForProgress()
	}
	load.finish("a1")
	_, stderr := runner.runText(exitUsage, "cluster", "set-voters-per-zone", "4")
	require.Contains(t, stderr, `voters_per_zone="4", expected 1 to 3`)
}

func TestDrainWithoutASpareStoreLeavesFiveVoters(t *testing.T) {
	c := startCluster(t, sixVoters)
	runner, load := c.newRunner(), c.startSteadyLoad()
	drain := []string{"--timeout", testTimeout.String(), "cluster", "drain-node"}
	runner.runText(exitSuccess, append(drain, "a1")...)
	c.waitForVoters(5, survivesTwoStores)
	_, _, stderr := runner.runProcess(append(drain, "b1")...)
	require.Contains(t, stderr, "two zones are no majority")
	runner.runText(exitSuccess, append(drain, "a1", "--cancel")...)
	stdout, _ := runner.runText(exitSuccess, "--timeout", testTimeout.String(), "cluster", "status", "--wait")
	require.Equal(t, sixVoters.ShardCount+1, strings.Count(stdout, "a1,a2,b1,b2,c1,c2"), stdout)
	load.finish("a1")
}

// Zones a and b cannot rule out that one of them was restored after it had committed with zone c.
func TestTrustedDisksEndTheWaitOfTwoRebootedZones(t *testing.T) {
	c := startCluster(t, sixVoters)
	revoked, valid := c.createAccountWithToken("revoked"), c.createAccountWithToken("valid")
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	c.waitForVoters(6, survivesTwoStores)
	require.NoError(t, c.KillNodes(c.listGateways()...))
	runner, trust := c.newRunner(), []string{"--timeout", testTimeout.String(), "cluster", "trust-disk", "--yes", "--witness-stopped"}

	c.bootMachines("a1", "a2", "b1")
	c.waitForProblem("a1", "waiting for stores [b2 c1 c2]")
	_, _, stderr := runner.runProcess(trust...)
	require.Contains(t, stderr, "too few stores are reachable", "an operator could trust the other half too")

	c.bootMachines("b2")
	for _, name := range []string{"a1", "a2", "b1", "b2"} {
		c.waitForProblem(name, "waiting for stores [c1 c2]")
	}
	runner.runText(exitSuccess, trust...)
	c.waitForVoters(4, faultTolerance{StoreCount: 1, PowerLoss: true})
	c.bootMachines("c1", "c2")
	c.waitForVoters(6, survivesTwoStores)
	c.requireInvalid(revoked.Token, reasonRevoked)
	c.requireValid(valid.Token)
}
