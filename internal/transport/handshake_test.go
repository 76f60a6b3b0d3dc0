package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
)

// idleMethod sends one message, and then waits for the end of the stream.
var idleMethod = grpc.StreamDesc{StreamName: "Idle", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
	err := stream.SendMsg(new(emptypb.Empty))
	<-stream.Context().Done()
	return err
}}

// mixedCluster has the server of a node "new". The node "old" offers the protocols of an earlier release.
type mixedCluster struct {
	*testing.T
	members                        *topology.Cache
	authority                      *pkitest.Cluster
	newCredentials, oldCredentials *pki.Credentials
	newAddress                     string
}

func startMixedCluster(t *testing.T) *mixedCluster {
	c := &mixedCluster{T: t, members: topology.NewCache(), authority: pkitest.NewCluster(t)}
	c.newCredentials = c.authority.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "new"})
	c.oldCredentials = c.authority.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "old"})
	server := NewNodeServer(c.newCredentials)
	server.RequireFormatLevel(c.members)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: nodeServicePrefix + "Test", Streams: []grpc.StreamDesc{idleMethod}}, nil)
	c.newAddress = c.serve(server.Serve, server.Stop)
	return c
}

func (c *mixedCluster) serve(accept func(net.Listener) error, stop func()) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c, err)
	go func() { _ = accept(listener) }()
	c.Cleanup(stop)
	return listener.Addr().String()
}

func (c *mixedCluster) publishLevels(levels map[string]uint32) {
	next := &nodepb.Topology{Version: c.members.Get().GetVersion() + 1}
	for name, level := range levels {
		next.Nodes = append(next.Nodes, &nodepb.Node{Name: name, FormatLevel: level})
	}
	require.NoError(c, c.members.Update(next))
}

func (c *mixedCluster) checkHealth(connection grpc.ClientConnInterface, err error) error {
	require.NoError(c, err)
	_, err = grpc_health_v1.NewHealthClient(connection).Check(c.Context(), new(grpc_health_v1.HealthCheckRequest))
	return err
}

// offerLevel makes config announce level, as the release with that level does. Below level 5 there was no announcement.
func offerLevel(config *tls.Config, level uint32) *tls.Config {
	if level >= 5 {
		config.NextProtos = []string{getGRPCProtocol(level)}
	}
	return config
}

func (c *mixedCluster) callAtLevel(caller *pki.Credentials, level uint32) error {
	connection, err := grpc.NewClient("passthrough:///"+c.newAddress, grpc.WithPerRPCCredentials(wireVersionSender{}),
		grpc.WithTransportCredentials(caller.TransportCredentials(offerLevel(caller.ClientConfig(pki.RoleNode, "new"), level))))
	c.Cleanup(func() { require.NoError(c, connection.Close()) })
	return c.checkHealth(connection, err)
}

func TestEarlierExecutableIsRefusedInBothDirections(t *testing.T) {
	for _, test := range []struct {
		oldLevel      uint32
		levels        map[string]uint32
		expectedError string
	}{
		{5, map[string]uint32{"new": 6, "old": 5}, ""},
		{5, nil, ""},
		{5, map[string]uint32{"new": 6, "old": 5, "dead": 4}, "upgrade is incomplete"},
		{5, map[string]uint32{"new": 6, "old": 6}, "format_level=5, expected at least 6"},
		{5, map[string]uint32{"new": 6}, "format_level=5, expected at least 6"},
		{4, map[string]uint32{"new": 4, "old": 4}, "format_level=4, expected at least 5"},
		{4, map[string]uint32{"new": 5, "old": 5}, "format_level=4, expected at least 5"},
		{4, nil, "format_level=4, expected at least 5"},
	} {
		t.Run(fmt.Sprint(test.oldLevel, test.levels), func(t *testing.T) {
			c := startMixedCluster(t)
			c.publishLevels(test.levels)
			oldServer := grpc.NewServer(grpc.Creds(c.oldCredentials.TransportCredentials(offerLevel(c.oldCredentials.NodeServerConfig(), test.oldLevel))))
			grpc_health_v1.RegisterHealthServer(oldServer, health.NewServer())
			pool := NewPool(c.newCredentials, c.members, map[string]string{"new": c.newAddress, "old": c.serve(oldServer.Serve, oldServer.Stop)})
			t.Cleanup(func() { require.NoError(t, pool.Close()) })

			for code, err := range map[codes.Code]error{
				codes.FailedPrecondition: c.callAtLevel(c.oldCredentials, test.oldLevel),
				codes.Unavailable:        c.checkHealth(pool.DialNode("old", LaneControl)),
			} {
				if test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
					require.Equal(t, code, status.Code(err))
				}
			}
			require.NoError(t, c.checkHealth(pool.DialNode("new", LaneControl)), "the current executable, whatever it has published")
			vault := c.authority.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "vault-a", Copy: "a"})
			require.NoError(t, c.callAtLevel(vault, 5))
			require.ErrorContains(t, c.callAtLevel(vault, 4), "format_level=4, expected at least 5")
		})
	}
}

func TestStreamOfAnEarlierExecutableEndsWhenTheRequiredLevelRises(t *testing.T) {
	c := startMixedCluster(t)
	c.publishLevels(map[string]uint32{"new": 6, "old": 5})
	connection, err := DialAddress(c.oldCredentials, "new", c.newAddress)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	connection.directCredentials = c.oldCredentials.TransportCredentials(connection.newClientConfig(c.oldCredentials, getDirectProtocol(5)))
	openStream := func() grpc.ClientStream {
		stream, err := connection.NewStream(t.Context(), &idleMethod, "/"+nodeServicePrefix+"Test/Idle", DirectStream)
		require.NoError(t, err)
		return stream
	}
	stream := openStream()
	require.NoError(t, stream.RecvMsg(new(emptypb.Empty)))

	c.publishLevels(map[string]uint32{"new": 6})
	require.Error(t, stream.RecvMsg(new(emptypb.Empty)))
	require.ErrorContains(t, openStream().RecvMsg(new(emptypb.Empty)), "format_level=5, expected at least 6")
}
