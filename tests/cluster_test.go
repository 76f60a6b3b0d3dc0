package tests

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	testShardCount = 3
	// keepClustersVariable keeps the directory of a failed test's cluster.
	keepClustersVariable = "TESSALY_KEEP_FAILED_CLUSTERS"
	logTailLineCount     = 40
	maxProbationWait     = 15 * time.Second
)

// testCluster is a local cluster whose helper methods fail the test on an error.
type testCluster struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
	// operator fails over among all gateways.
	operator  *client.Client
	hasLeases bool
}

// startCluster starts a cluster without a vault, and removes it when the test ends.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	options.DisableVault = true
	return startClusterWithVault(t, options)
}

// startClusterWithVault is startCluster with a vault, unless options disable it.
func startClusterWithVault(t *testing.T, options devcluster.Options) *testCluster {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	options.ZoneRTT, options.ShardCount = devcluster.DefaultZoneRTT, cmp.Or(options.ShardCount, testShardCount)
	cluster, err := devcluster.UpTemporary(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { inspectAndDestroy(t, cluster) })
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx, hasLeases: options.EnableLeases}
	c.operator = c.openClient(func(*client.Options) {})
	if c.hasLeases {
		c.waitForFirstLeases()
	}
	return c
}

// avoidElections returns options with which no leader is replaced because a busy machine has stalled it.
func avoidElections(options devcluster.Options) devcluster.Options {
	options.ConfigOverrides = map[string]any{"raft.election_timeout": "10s"}
	return options
}

// runOnBothPaths runs scenario on a cluster with leases, and on one with only the barrier path.
func runOnBothPaths(t *testing.T, options devcluster.Options, scenario func(*testing.T, *testCluster)) {
	t.Parallel()
	for name, enableLeases := range map[string]bool{"lease": true, "barrier": false} {
		t.Run(name, func(t *testing.T) {
			pathOptions := options
			pathOptions.EnableLeases = enableLeases
			scenario(t, startCluster(t, pathOptions))
		})
	}
}

// inspectAndDestroy fails the test if a node crashed, reported a data race or logged a token.
func inspectAndDestroy(t *testing.T, cluster *devcluster.Cluster) {
	require.NoError(t, cluster.Refresh())
	logs := map[string]string{}
	for _, node := range cluster.Manifest().Nodes {
		content, err := os.ReadFile(node.LogFile)
		if logs[node.Name] = string(content); err != nil || node.Crashed {
			t.Errorf("node=%s: crashed=%t, log error=%v", node.Name, node.Crashed, err)
		}
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: ", "tsr_"} {
			if index := strings.Index(logs[node.Name], marker); index >= 0 {
				t.Errorf("log of node=%s contains %q:\n%.6000s", node.Name, marker, logs[node.Name][index:])
			}
		}
	}
	destroyCluster(t, cluster)
}

// destroyCluster logs the end of each node's log if the test has failed. keepClustersVariable then keeps the directory.
func destroyCluster(t *testing.T, cluster *devcluster.Cluster) {
	if t.Failed() {
		for _, node := range cluster.Manifest().Nodes {
			content, _ := os.ReadFile(node.LogFile) // A node that never started has no log.
			lines := strings.Split(string(content), "\n")
			t.Logf("end of the log of node=%s:\n%s", node.Name, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
		}
		if os.Getenv(keepClustersVariable) != "" {
			t.Logf("keeping directory=%s", cluster.Directory())
			require.NoError(t, cluster.Down())
			return
		}
	}
	require.NoError(t, cluster.Destroy())
}

// withTest returns the cluster for use in a subtest.
func (c *testCluster) withTest(t *testing.T) *testCluster {
	return &testCluster{Cluster: c.Cluster, t: t, ctx: c.ctx, operator: c.operator, hasLeases: c.hasLeases}
}

// waitUntil polls until condition returns nil, and fails with its last error at the test's timeout.
func (c *testCluster) waitUntil(condition func() error) {
	c.t.Helper()
	var lastErr error
	for {
		err := condition()
		if err == nil {
			return
		}
		if c.ctx.Err() != nil {
			require.FailNow(c.t, "timed out", "%v", cmp.Or(lastErr, err))
		}
		lastErr = err
		time.Sleep(pollInterval)
	}
}

// callUntilAnswered repeats an idempotent call while the gateway is unavailable.
func callUntilAnswered[Response any](c *testCluster, call func() (Response, error)) (response Response, err error) {
	c.t.Helper()
	c.waitUntil(func() error {
		if response, err = call(); client.ReasonOf(err) == client.ReasonUnavailable {
			return err
		}
		return nil
	})
	return response, err
}

// writeUntilAnswered is for a write that may be rejected, and that may take effect twice. After an attempt without an answer,
// the client reports an unknown outcome instead of a rejection that no shard has recorded.
func (c *testCluster) writeUntilAnswered(writer *client.Client, operation client.Operation) error {
	c.t.Helper()
	_, err := callUntilAnswered(c, func() (client.WriteResult, error) { return writer.Write(c.ctx, operation) })
	return err
}

// checkUntilAnswered is for a client of one gateway, which returns a refusal instead of retrying it.
func (c *testCluster) checkUntilAnswered(registryClient *client.Client, secret string) client.CheckResult {
	c.t.Helper()
	result, err := callUntilAnswered(c, func() (client.CheckResult, error) { return registryClient.Check(c.ctx, secret) })
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) listGateways() []string {
	return devcluster.ListNames(c.ListNodes(devcluster.RoleGateway))
}

func (c *testCluster) getNode(name string) devcluster.Node {
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	return node
}

// startNodes returns once each vault node among names listens or has exited, because vault commands make a single attempt.
func (c *testCluster) startNodes(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.StartNode(name))
	}
	for _, name := range names {
		if node := c.getNode(name); node.HasRole(devcluster.RoleVault) {
			c.waitUntil(func() error { return c.checkListensOrExited(node) })
		}
	}
}

func (c *testCluster) checkListensOrExited(node devcluster.Node) error {
	connection, err := new(net.Dialer).DialContext(c.ctx, "tcp", node.GRPCAddress)
	if err == nil {
		return connection.Close()
	}
	return cmp.Or(c.Refresh(), expectTrue(c.getNode(node.Name).PID == 0, "node=%s: %v", node.Name, err))
}

// waitForLeases waits until every gateway holds a lease on every shard, if leases are enabled.
func (c *testCluster) waitForLeases() {
	c.t.Helper()
	if !c.hasLeases {
		return
	}
	for _, name := range c.listGateways() {
		c.waitUntil(func() error { return c.checkLeases(name) })
	}
}

func (c *testCluster) checkLeases(gateway string) error {
	status, err := c.GetNodeStatus(c.ctx, gateway)
	if count := int(status.GetGateway().GetLeasedShardCount()); err == nil && count != c.Manifest().ShardCount {
		return fmt.Errorf("node=%s: leased_shard_count=%d, expected %d", gateway, count, c.Manifest().ShardCount)
	}
	return err
}

// waitForFirstLeases is waitForLeases, except that it does not outwait probations: while the CPUs are saturated, stores
// keep finding some gateway late. A test that needs the lease of one gateway waits for that itself.
func (c *testCluster) waitForFirstLeases() {
	c.t.Helper()
	deadline := time.Now().Add(maxProbationWait)
	hasProbation := func(store devcluster.Node) bool {
		return c.readMetric(store.Name, "tessaly_store_gateways_on_probation") > 0
	}
	for _, name := range c.listGateways() {
		c.waitUntil(func() error {
			err := c.checkLeases(name)
			if err != nil && time.Now().After(deadline) && slices.ContainsFunc(c.ListNodes(devcluster.RoleStore), hasProbation) {
				c.t.Logf("continuing during a probation: %v", err)
				return nil
			}
			return err
		})
	}
}

// pinLeader makes the named store the leader of account's shard, and suspends balancing.
func (c *testCluster) pinLeader(account, name string) {
	// A store that has just been started may not listen yet.
	c.waitUntil(func() error { return c.SetBalancingSuspended(c.ctx, true) })
	require.NoError(c.t, c.TransferLeader(c.ctx, c.GetShard(account), name))
}

// waitForLeader waits until one of candidates leads account's shard, and returns it.
func (c *testCluster) waitForLeader(account string, candidates ...string) (leader string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if leader = c.GetLeaders(c.ctx)[c.GetShard(account)]; !slices.Contains(candidates, leader) {
			return fmt.Errorf("leader=%q, expected one of %v", leader, candidates)
		}
		return nil
	})
	return leader
}

// getReplica returns the named store's status of account's shard.
func (c *testCluster) getReplica(name, account string) (found *tessalyv1.ReplicaStatus) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, name)
		for _, replica := range status.GetStore().GetReplicas() {
			if replica.GetGroup() == c.GetShard(account)+1 {
				found = replica
				return nil
			}
		}
		return cmp.Or(err, fmt.Errorf("node=%s has no replica of shard=%d", name, c.GetShard(account)))
	})
	return found
}

// openClient returns a Go client with the operator's profile as changed by adjust.
func (c *testCluster) openClient(adjust func(*client.Options)) *client.Client {
	options, err := client.LoadProfile(c.ClientConfigFile())
	require.NoError(c.t, err)
	options.RequestTimeout, options.CheckTimeout = testTimeout, testTimeout
	adjust(&options)
	registryClient, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, registryClient.Close()) })
	return registryClient
}

// openGatewayClient returns a Go client that uses only the named gateway.
func (c *testCluster) openGatewayClient(name string) *client.Client {
	return c.openClient(func(options *client.Options) {
		options.Endpoints = []client.Endpoint{{Address: c.getNode(name).GRPCAddress}}
	})
}

// dialGateway returns the operator's plain gRPC connection, which neither retries nor fails over.
func (c *testCluster) dialGateway(name string) *grpc.ClientConn {
	connection, err := c.DialNode(name)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (c *testCluster) commitWrite(operation client.Operation) client.WriteResult {
	c.t.Helper()
	result, err := c.operator.Write(c.ctx, operation)
	require.NoError(c.t, err)
	return result
}

// createAccountWithToken returns a token that has all of the new account's scopes.
func (c *testCluster) createAccountWithToken(account string, scopes ...string) client.WriteResult {
	c.t.Helper()
	c.commitWrite(client.CreateAccount{Name: account, Scopes: scopes})
	return c.commitWrite(client.IssueToken{Account: account, Scopes: scopes})
}

// sendCheck makes one unary check with a send time, so that a lease may answer it.
func sendCheck(ctx context.Context, connection *grpc.ClientConn, secret string) (*tessalyv1.CheckResponse, error) {
	return tessalyv1.NewCheckServiceClient(connection).Check(ctx, &tessalyv1.CheckRequest{Token: secret, SendTimeUnixNanos: time.Now().UnixNano()})
}

// checkOnEveryGateway returns each gateway's first answer. Refusals are retried; answers never are.
func (c *testCluster) checkOnEveryGateway(secret string) map[string]*tessalyv1.CheckResponse {
	c.t.Helper()
	responses := map[string]*tessalyv1.CheckResponse{}
	for _, name := range c.listGateways() {
		connection := c.dialGateway(name)
		c.waitUntil(func() (err error) {
			responses[name], err = sendCheck(c.ctx, connection, secret)
			return err
		})
	}
	return responses
}

func (c *testCluster) requireValid(secret string) {
	c.t.Helper()
	for name, response := range c.checkOnEveryGateway(secret) {
		require.Equal(c.t, tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetResult(), "gateway=%s, response=%v", name, response)
	}
}

func (c *testCluster) requireInvalid(secret string, expected tessalyv1.InvalidReason) {
	c.t.Helper()
	for name, response := range c.checkOnEveryGateway(secret) {
		require.Equal(c.t, tessalyv1.CheckResult_CHECK_RESULT_INVALID, response.GetResult(), "gateway=%s", name)
		require.Equal(c.t, expected, response.GetInvalidReason(), "gateway=%s", name)
	}
}
