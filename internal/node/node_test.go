package node_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// fetchPath returns the status code and body of an HTTPS request without a client certificate.
func (c *testCluster) fetchPath(name, path string) (int, string) {
	anonymous, err := pki.Load(pki.Files{LiveCAFile: c.directory.CAFile()})
	require.NoError(c.t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous.ClientConfig(pki.RoleNode, name), DisableKeepAlives: true}}
	response, err := client.Get("https://" + c.loadConfig(name).Listen.HTTPAddress + path)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(body)
}

func (c *testCluster) setFaults(name string, request *nodepb.SetFaultsRequest) error {
	operator, err := pki.Load(pki.Files{
		LiveCAFile: c.directory.CAFile(), CertificateFile: c.directory.OperatorCertificateFile(), KeyFile: c.directory.OperatorKeyFile(),
	})
	require.NoError(c.t, err)
	connection, err := grpc.NewClient(c.loadConfig(name).Listen.GRPCAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(operator.ClientConfig(pki.RoleNode, name))))
	require.NoError(c.t, err)
	defer connection.Close()
	_, err = nodepb.NewTestingServiceClient(connection).SetFaults(c.t.Context(), request, grpc.WaitForReady(true))
	return err
}

func hasEvenLeaders(status clusterStatus) bool {
	for _, node := range status.Nodes {
		if node.LeaderCount != shardCount/len(status.Nodes) {
			return false
		}
	}
	return status.isSettled()
}

func TestBootstrap(t *testing.T) {
	c := newTestCluster(t)
	c.editConfig("a1", func(node *config.Node) { node.Testing = config.Testing{} })
	c.startNode("a1")
	c.startNode("b1")
	c.waitForStatus("two nodes", func(s clusterStatus) bool { return s.findNode("a1").Reachable && s.findNode("b1").Reachable })
	c.requireFailure(3, `node "c1" is unreachable`, "cluster", "bootstrap", "--timeout", "3s", "--endpoint", c.loadConfig("a1").Listen.GRPCAddress)
	code, body := c.fetchPath("a1", "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, "tessaly cluster bootstrap")

	// Of two concurrent bootstraps that disagree, exactly one succeeds.
	c.startNode("c1")
	exitCodes := make(chan int)
	for name, count := range map[string]string{"b1": "3", "c1": "6"} {
		address := c.loadConfig(name).Listen.GRPCAddress
		go func() {
			exitCode, _, _ := c.run("", "cluster", "bootstrap", "--shards", count, "--endpoint", address)
			exitCodes <- exitCode
		}()
	}
	require.ElementsMatch(t, []int{0, 1}, []int{<-exitCodes, <-exitCodes})
	require.Contains(t, c.runSuccessfully("cluster", "bootstrap"), "was already bootstrapped")
	require.Positive(t, c.waitForStatus("a healthy cluster", clusterStatus.isSettled).Nodes[0].CPUSeconds)
	c.requireChecks("a1", c.issueTokens("first"))

	for path, expected := range map[string]int{"/livez": http.StatusOK, "/metrics": http.StatusOK, "/debug/pprof/": http.StatusForbidden} {
		code, _ := c.fetchPath("a1", path)
		require.Equal(t, expected, code, path)
	}
	require.Equal(t, codes.Unimplemented, status.Code(c.setFaults("a1", &nodepb.SetFaultsRequest{})))
}

func TestBootstrapNeedsANodeThatListsEveryPeer(t *testing.T) {
	c := newTestCluster(t)
	c.editConfig("c1", func(node *config.Node) { delete(node.Peers, "b1") })
	for _, name := range []string{"a1", "b1", "c1"} {
		c.startNode(name)
	}
	c.requireFailure(1, `node "a1" has peers=["a1" "b1" "c1"]`, "cluster", "bootstrap", "--endpoint", c.loadConfig("c1").Listen.GRPCAddress)
	c.runSuccessfully("cluster", "bootstrap", "--endpoint", c.loadConfig("a1").Listen.GRPCAddress)
}

func TestClientCertificateIsLimitedAndCanBeDenied(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	prefix := filepath.Join(c.root, "edge")
	issued := c.runSuccessfully("cluster", "issue-certificate", "client", "edge", "--dir", string(c.directory), "--scope", "tessaly:check", "--output", prefix)
	require.NoError(t, config.Write(prefix+".toml", &config.Profile{
		CAFile: c.directory.CAFile(), CertificateFile: prefix + ".crt", KeyFile: prefix + ".key",
		Endpoints: []config.Endpoint{{Address: c.loadConfig("a1").Listen.GRPCAddress}},
	}))
	for _, command := range []string{"status", "bootstrap", "drain-node a1", "remove-node a1 --yes"} {
		c.requireFailure(4, "operator certificate", append([]string{"--config", prefix + ".toml", "cluster"}, strings.Fields(command)...)...)
	}
	var secret string
	for secret = range expected {
		exitCode, _, stderr := c.run(secret, "token", "check", "--config", prefix+".toml")
		require.Equal(t, expected[secret], exitCode, stderr)
	}

	require.NoError(t, os.WriteFile(c.loadConfig("a1").TLS.DenyListFile, regexp.MustCompile("serial:.*").Find([]byte(issued)), 0o600))
	require.Eventually(t, func() bool {
		exitCode, _, _ := c.run(secret, "token", "check", "--config", prefix+".toml", "--timeout", "1s")
		return exitCode == 4
	}, testTimeout, pollInterval)
}

func TestRollingRestartRestoresEvenLeaders(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	for _, name := range []string{"a1", "b1", "c1"} {
		c.stopNode(name)
		require.False(t, c.waitForStatus("the outage", func(s clusterStatus) bool { return !s.findNode(name).Reachable }).Healthy)
		c.runSuccessfully("account", "create", "without/"+name)
		c.startNode(name)
		c.waitForStatus("a healthy cluster", clusterStatus.isSettled)
		c.requireChecks(name, expected)
	}
	c.waitForStatus("even leaders", hasEvenLeaders)
}

func TestEmptyDiskRejoins(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	c.stopNode("a1")
	require.NoError(t, os.RemoveAll(c.loadConfig("a1").DataDirectory))
	c.startNode("a1")
	require.Contains(t, c.runSuccessfully("cluster", "bootstrap", "--endpoint", c.loadConfig("a1").Listen.GRPCAddress), "was already bootstrapped")
	c.waitForStatus("a1's replicas", func(s clusterStatus) bool { return s.isSettled() && s.findNode("a1").ReplicaCount == shardCount })

	// Every quorum now needs the new store.
	c.stopNode("b1")
	c.requireChecks("a1", expected)
	c.requireChecks("c1", c.issueTokens("second"))
}

// The copy has the store ID of the bootstrap but no replicas, so the node creates them a second time.
func TestDiskFromBeforeTheBootstrapCatchesUp(t *testing.T) {
	c := newTestCluster(t)
	dataDirectory, backup := c.loadConfig("a1").DataDirectory, filepath.Join(c.root, "backup")
	c.startNode("a1")
	c.waitForStatus("a1", func(s clusterStatus) bool { return s.findNode("a1").Reachable })
	c.stopNode("a1")
	require.NoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	for _, name := range []string{"a1", "b1", "c1"} {
		c.startNode(name)
	}
	c.runSuccessfully("cluster", "bootstrap", "--shards", fmt.Sprint(shardCount))
	c.waitForStatus("a healthy cluster", clusterStatus.isSettled)
	expected := c.issueTokens("first")

	c.stopNode("a1")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(backup, dataDirectory))
	c.startNode("a1")
	c.waitForStatus("even leaders", hasEvenLeaders)
	c.stopNode("b1")
	c.requireChecks("a1", expected)
}

func TestRebootDuringOutageWaitsForOperator(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	// b1 reboots on an older copy of its disk.
	directory, backup := c.loadConfig("b1").DataDirectory, t.TempDir()
	c.stopNode("b1")
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	c.startNode("b1")
	c.waitForStatus("the restart", clusterStatus.isSettled)
	c.stopNode("c1")
	c.stopNode("b1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
	require.NoError(t, os.RemoveAll(c.loadConfig("b1").RuntimeDirectory))
	c.startNode("b1")
	c.waitForStatus("b1 to name the store that it waits for", func(s clusterStatus) bool {
		return strings.Contains(fmt.Sprint(s.findNode("b1").Problems), "shards [metadata 0 1 2 3 4 5]: waiting for stores [c1]")
	})
	c.requireFailure(2, "confirmation required", "cluster", "trust-disk", "b1")
	c.runSuccessfully("cluster", "trust-disk", "b1", "--yes", "--witness-stopped")
	c.runSuccessfully("recovery", "accept", "--missing-since", "2000-01-01T00:00:00Z", "--yes")
	c.requireChecks("b1", expected)
}

func TestAddDrainAndRemove(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	c.requireFailure(1, "at least 3 zones", "cluster", "drain-node", "a1")
	c.requireFailure(1, "still has a replica", "cluster", "remove-node", "a1", "--yes")
	c.requireFailure(1, "not a member", "cluster", "remove-node", "z9", "--yes")

	c.provisionNodes("prepare-node", "a2,roles=store", "b2,roles=gateway")
	for _, name := range []string{"a2", "b2"} {
		c.startNode(name)
		c.runSuccessfully("cluster", "add-node", name, "--address", c.loadConfig(name).Listen.NodeAddress)
	}
	c.waitForStatus("even replicas", func(s clusterStatus) bool {
		return s.isSettled() && s.findNode("a1").ReplicaCount == shardCount/2 && s.findNode("a2").ReplicaCount == shardCount/2
	})
	c.runSuccessfully("cluster", "drain-node", "a1")
	c.runSuccessfully("cluster", "remove-node", "a1", "--yes")
	c.stopNode("a1")
	require.Len(t, c.waitForStatus("a healthy cluster", clusterStatus.isSettled).Nodes, 4)

	c.stopNode("b1")
	c.requireChecks("b2", expected)
	c.requireChecks("b2", c.issueTokens("second"))
}

// The drained store learns of each change later than the node that answers.
func TestStatusShowsTheDrainOfItsTopologyVersion(t *testing.T) {
	c := startTestCluster(t, "a2,roles=store")
	endpoint := c.loadConfig("b1").Listen.GRPCAddress
	for _, flag := range slices.Repeat([]string{"--detach", "--cancel"}, 4) {
		c.runSuccessfully("cluster", "drain-node", "a2", flag, "--endpoint", endpoint)
		var status clusterStatus
		require.NoError(t, json.Unmarshal([]byte(c.runSuccessfully("cluster", "status", "--json", "--endpoint", endpoint)), &status))
		require.Equal(t, flag == "--detach", status.findNode("a2").Draining, "flag=%s", flag)
	}
}

func TestDeadStoreIsReplacedAndRefilled(t *testing.T) {
	c := newTestCluster(t, "a2")
	for _, name := range []string{"a1", "a2", "b1", "c1"} {
		c.editConfig(name, func(node *config.Node) { node.Placement.ReplaceStoreAfter.Duration = 2 * time.Second })
		c.startNode(name)
	}
	c.runSuccessfully("cluster", "bootstrap", "--shards", fmt.Sprint(shardCount))
	expected := c.issueTokens("first")
	c.stopNode("a1")
	c.waitForStatus("a2 to vote in every shard", func(s clusterStatus) bool {
		for _, shard := range s.Shards {
			if fmt.Sprint(shard.Voters) != "[a2 b1 c1]" {
				return false
			}
		}
		return true
	})
	later := c.issueTokens("second")
	c.startNode("a1")
	c.waitForStatus("even replicas", func(s clusterStatus) bool {
		return s.isSettled() && s.findNode("a1").ReplicaCount == shardCount/2 && s.findNode("a2").ReplicaCount == shardCount/2
	})
	c.stopNode("b1")
	c.requireChecks("a1", expected)
	c.requireChecks("a1", later)
}

func TestStoreWithWrongClockReportsIt(t *testing.T) {
	c := startTestCluster(t)
	require.NoError(t, c.setFaults("b1", &nodepb.SetFaultsRequest{ClockOffset: new(int64(time.Hour))}))
	skewed := c.waitForStatus("b1 to report its clock and keep its leaders", func(s clusterStatus) bool {
		return s.findNode("b1").LeaderCount > 0 && strings.Contains(fmt.Sprint(s.findNode("b1").Problems), "wall clock")
	})
	require.InDelta(t, time.Hour.Seconds(), skewed.findNode("b1").ClockOffsetSeconds, 1)
	require.NoError(t, c.setFaults("b1", &nodepb.SetFaultsRequest{ClockOffset: new(int64(0))}))
	c.waitForStatus("even leaders, and b1 to report no problem", func(s clusterStatus) bool {
		return hasEvenLeaders(s) && len(s.findNode("b1").Problems) == 0
	})
}

func TestServeRejectsWrongFiles(t *testing.T) {
	c := newTestCluster(t)
	serve := []string{"serve", "--config", c.directory.NodeConfigFile("b1")}
	original := c.loadConfig("b1")
	other := c.loadConfig("a1")
	c.requireFailure(2, `unknown key "ca_file"`, "serve")

	c.editConfig("b1", func(node *config.Node) { node.TLS = other.TLS })
	c.requireFailure(1, "identity=node:a1, expected node:b1", serve...)

	c.startNode("a1")
	c.waitForStatus("a1", func(s clusterStatus) bool { return s.findNode("a1").Reachable })
	c.editConfig("b1", func(node *config.Node) { node.TLS, node.Listen = original.TLS, other.Listen })
	c.requireFailure(1, "listen.node_address", serve...)

	c.editConfig("b1", func(node *config.Node) { node.Listen, node.DataDirectory = original.Listen, other.DataDirectory })
	c.requireFailure(1, "another process may be using", serve...)
	c.stopNode("a1")
	c.requireFailure(1, `it belongs to node "a1"`, serve...)
}

func TestProvisioningRejectsBadInput(t *testing.T) {
	c := newTestCluster(t)
	fresh := filepath.Join(c.root, "fresh")
	const twoZones = "--node name=a1,zone=a,host=127.0.0.1 --node name=b1,zone=b,host=127.0.0.2 "
	for third, expected := range map[string]string{
		"name=b2,zone=b,host=127.0.0.3":            "at least 3 zones",
		"name=a1,zone=c,host=127.0.0.3":            "same name",
		"name=c1,zone=c,host=127.0.0.2":            "also has node_address",
		"name=c1,zone=c,host=127.0.0.3:80":         "without a port",
		"name=c1,zone=c,host=127.0.0.3,port=65535": `port="65535"`,
		"name=c1,zone=c,host=127.0.0.3,color=blue": `"color=blue"`,
		"name=../c1,zone=c,host=127.0.0.3":         `name="../c1"`,
	} {
		c.requireFailure(2, expected, append([]string{"cluster", "init", "--no-vault", "--dir", fresh}, strings.Fields(twoZones+"--node "+third)...)...)
		require.NoDirExists(t, fresh)
	}
	for _, vaultFlags := range []string{"", "--no-vault --vault-ca-file vault-ca.crt "} {
		c.requireFailure(2, "--no-vault", append([]string{"cluster", "init", "--dir", fresh}, strings.Fields(vaultFlags+twoZones+"--node name=c1,zone=c,host=127.0.0.3")...)...)
		require.NoDirExists(t, fresh)
	}
	directory := string(c.directory)
	c.requireFailure(1, "already exists",
		append([]string{"cluster", "init", "--no-vault", "--dir", directory}, strings.Fields(twoZones+"--node name=c1,zone=c,host=127.0.0.3")...)...)
	c.requireFailure(2, "same name", "cluster", "prepare-node", "--dir", directory, "--node", "name=a1,zone=a,host=127.0.0.9")

	for arguments, expected := range map[string]string{
		"vault-operator x":               `role="vault-operator"`,
		"client x":                       "at least one --scope",
		"client x --scope ledger:read":   "expected a reserved scope",
		"client x --scope tessaly:admin": `"tessaly:admin"`,
		"node x":                         "at least one --host",
	} {
		c.requireFailure(2, expected, append([]string{"cluster", "issue-certificate", "--dir", directory}, strings.Fields(arguments)...)...)
	}
	issue := []string{"cluster", "issue-certificate", "operator", "x", "--dir", directory, "--output"}
	c.requireFailure(2, "confirmation required", append(issue, filepath.Join(directory, "operator"))...)
	c.requireFailure(2, "key of a CA", append(issue, filepath.Join(directory, "ca"), "--yes")...)
}
