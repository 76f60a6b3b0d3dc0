package tests

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
)

func (c *testCluster) issueGatewayCertificate(name string) pki.Files {
	prefix := filepath.Join(c.t.TempDir(), name)
	c.newRunner().runText(exitSuccess, "cluster", "issue-certificate", "gateway", name, "--dir", c.Directory(), "--host", "127.0.0.1", "--output", prefix)
	return pki.Files{CertificateFile: prefix + ".crt", KeyFile: prefix + ".key", LiveCAFile: c.Manifest().CAFile}
}

// startRestrictedGateway returns the process, and a client that uses only it.
func (c *testCluster) startRestrictedGateway(name string, files pki.Files) (*exec.Cmd, *client.Client) {
	grpcAddress, output := loopbacktest.ReserveAddress(c.t), new(bytes.Buffer)
	runner := c.newRunner()
	runner.ctx = context.WithoutCancel(c.ctx)
	command := runner.buildCommand("serve", "--config", writeTemporaryFile(c.t, fmt.Sprintf(`name = %q
zone = "zone-a"
roles = ["gateway"]
data_directory = %q
seeds = [%q, %q]
listen = {grpc_address = %q, http_address = %q, node_address = %q}
tls = {certificate_file = %q, key_file = %q, ca_file = %q}
`, name, c.t.TempDir(), loopbacktest.ReserveAddress(c.t), c.getNode("b1").NodeAddress,
		grpcAddress, loopbacktest.ReserveAddress(c.t), loopbacktest.ReserveAddress(c.t), files.CertificateFile, files.KeyFile, files.LiveCAFile)))
	command.Stderr = output
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		if _, _ = command.Process.Kill(), command.Wait(); c.t.Failed() {
			c.t.Log(output)
		}
	})
	return command, c.openClient(func(options *client.Options) { options.Endpoints = []client.Endpoint{{Address: grpcAddress}} })
}

// waitForGateway returns the member's gRPC address, or "" once the name is no member.
func (c *testCluster) waitForGateway(name string, isExpected func(grpcAddress string) bool) (grpcAddress string) {
	c.waitUntil(func() error {
		response, err := tessalyv1.NewClusterServiceClient(c.dialGateway("c1")).ListEndpoints(c.ctx, new(tessalyv1.ListEndpointsRequest))
		if err != nil {
			return err
		}
		grpcAddress = ""
		if index := slices.IndexFunc(response.GetEndpoints(), func(endpoint *tessalyv1.Endpoint) bool { return endpoint.GetName() == name }); index >= 0 {
			grpcAddress = response.GetEndpoints()[index].GetGrpcAddress()
		}
		return expectTrue(isExpected(grpcAddress), "gateway=%s has grpc_address=%q", name, grpcAddress)
	})
	return grpcAddress
}

func TestGatewayJoinsAndLeavesByItself(t *testing.T) {
	c := startClusterWithVault(t, devcluster.Options{ShardCount: 2})
	issued, files := c.createAccountWithToken(ledgerAccount), c.issueGatewayCertificate("edge")
	isMember, isAbsent := func(address string) bool { return address != "" }, func(address string) bool { return address == "" }
	process, caller := c.startRestrictedGateway("edge", files)
	firstAddress := c.waitForGateway("edge", isMember)
	runner := c.newRunner()
	runner.runText(exitSuccess, "cluster", "status", "--wait")
	require.True(t, c.checkUntilAnswered(caller, issued.Token).Valid)
	require.NoError(t, c.writeUntilAnswered(caller, client.RevokeToken{TokenID: issued.TokenID}))
	c.requireInvalid(issued.Token, client.InvalidRevoked)
	require.False(t, c.checkUntilAnswered(caller, issued.Token).Valid)
	for _, command := range [][]string{{"restore", "status"}, {"cluster", "drain-node", "a1", "--yes"}, {"recovery", "status"}} {
		// The command repeats a refused call until its timeout, which can also end before the first refusal.
		c.waitUntil(func() error {
			_, stderr := runner.runText(exitUnavailable, append(command, "--endpoint", firstAddress, "--timeout", "1s")...)
			return expectTrue(strings.Contains(stderr, "gateway certificate"), "command=%q stderr=%q, expected the gateway's refusal", command, stderr)
		})
	}
	// An operator's client tries its other endpoints.
	_, err := c.openClient(func(options *client.Options) {
		options.Endpoints = []client.Endpoint{{Address: firstAddress, Zone: "near"}, {Address: c.getNode("b1").GRPCAddress, Zone: "far"}}
		options.Zone, options.RequestTimeout = "near", time.Minute
	}).ListRestores(c.ctx)
	require.NoError(t, err)

	// A replacement on another machine takes the name.
	require.NoError(t, process.Process.Kill())
	process, _ = c.startRestrictedGateway("edge", files)
	c.waitForGateway("edge", func(address string) bool { return isMember(address) && address != firstAddress })
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	c.waitForGateway("edge", isAbsent)
	runner.runText(exitSuccess, "cluster", "status", "--wait")
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	c.waitForGateway("edge", isMember)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
	c.waitForGateway("edge", isAbsent)
}

func TestGatewayCertificateAdministersNothing(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	dialStore := func(name string) *transport.Connection {
		credentials, err := pki.Load(c.issueGatewayCertificate(name))
		require.NoError(t, err)
		connection, err := transport.DialAddress(credentials, "a1", c.getNode("a1").NodeAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	requireDenied := func(connection *transport.Connection, method string, request any) {
		_, err := callUntilAnswered(c, func() (any, error) { return nil, connection.Invoke(c.ctx, method, request, new(emptypb.Empty)) })
		require.Equal(t, codes.PermissionDenied, status.Code(err), "method=%s request=%v: %v", method, request, err)
	}
	edge := dialStore("edge")
	for _, method := range []string{
		nodepb.RaftService_InspectReplicas_FullMethodName, nodepb.RecoveryPeerService_ReplaceTopology_FullMethodName,
		nodepb.RestoreControlService_ServiceDesc.ServiceName + "/" + nodepb.RestoreControlService_ServiceDesc.Methods[0].MethodName,
		nodepb.RecoveryImportService_ListImports_FullMethodName, nodepb.MembershipService_ProposeBootstrap_FullMethodName,
	} {
		requireDenied(edge, filepath.Join("/", method), new(emptypb.Empty))
	}
	for _, change := range []*nodepb.TopologyChange{
		{Change: &nodepb.TopologyChange_AddNode{AddNode: &nodepb.Node{Name: "edge", Gateway: true}}},
		{Change: &nodepb.TopologyChange_AddNode{AddNode: &nodepb.Node{Name: "edge", Gateway: true, Restricted: true, StoreId: 1}}},
		{Change: &nodepb.TopologyChange_UpdateNode{UpdateNode: &nodepb.Node{Name: "b1", Gateway: true, Restricted: true}}},
		{Change: &nodepb.TopologyChange_RemoveNode{RemoveNode: &tessalyv1.RemoveNodeRequest{Name: "b1"}}},
		{Change: &nodepb.TopologyChange_DrainNode{DrainNode: &tessalyv1.DrainNodeRequest{Name: "edge"}}},
		{Change: &nodepb.TopologyChange_SetVotersPerZone{SetVotersPerZone: &tessalyv1.SetVotersPerZoneRequest{VotersPerZone: 2}}},
	} {
		requireDenied(edge, nodepb.MembershipService_ChangeTopology_FullMethodName, change)
	}
	requireDenied(dialStore("b1"), nodepb.MembershipService_Probe_FullMethodName, new(nodepb.ProbeRequest))
}
