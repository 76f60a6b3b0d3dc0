package transport

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport/codec"
)

const (
	// MaxMessageSize bounds every gRPC message, in bytes.
	MaxMessageSize = 32 << 20

	// Static windows turn off gRPC's bandwidth estimation, which sends a ping for most messages.
	nodeStreamWindow = 4 << 20
	connectionWindow = 16 << 20
	// nodeBufferSize is the size of the read and write buffers of a connection between nodes.
	nodeBufferSize = 128 << 10
	// streamWorkerCount goroutines are reused for calls, which saves growing a new stack for each.
	streamWorkerCount = 256
	handshakeTimeout  = 10 * time.Second

	// wireVersion changes when nodes of two releases can no longer talk to each other.
	wireVersion       = "1"
	wireVersionHeader = "tessaly-wire-version"

	nodeServicePrefix = "tessaly.node.v1."
)

// vaultServices are the services on the node listener that vault nodes, and only they, may call.
var vaultServices = []string{
	nodepb.FeedService_ServiceDesc.ServiceName, nodepb.RestoreApplyService_ServiceDesc.ServiceName, nodepb.RecoveryImportService_ServiceDesc.ServiceName,
}

// gatewayServices are the services on the node listener that a gateway certificate may call.
var gatewayServices = []string{
	nodepb.ShardService_ServiceDesc.ServiceName, nodepb.MembershipService_ServiceDesc.ServiceName, nodepb.NodeStatusService_ServiceDesc.ServiceName,
	nodepb.LastUseService_ServiceDesc.ServiceName,
}

// NewNodeServer returns the server for the node listener. Vault nodes may call only the vault-facing services, gateway
// certificates only gatewayServices, and nodes all other services of package tessaly.node.v1.
func NewNodeServer(credentials *pki.Credentials) *NodeServer {
	server := &NodeServer{credentials: credentials, directHandlers: map[string]func(grpc.ServerStream) error{}, silenceTimeout: maxSilentIntervals * probeInterval}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	config := credentials.NodeServerConfig()
	config.NextProtos = slices.Concat(listProtocols(getDirectProtocol), listProtocols(getGRPCProtocol)) // gRPC adds HTTP/2.
	config.DynamicRecordSizingDisabled = true
	options := append(newServerOptions(),
		grpc.Creds(LimitHandshakes(dispatchingCredentials{credentials.TransportCredentials(config), server})),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * time.Second, Timeout: 3 * time.Second}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := server.authorizeCall(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := server.authorizeCall(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handler(service, &watchedServerStream{ServerStream: stream, server: server, method: info.FullMethod})
		}))
	server.server = grpc.NewServer(options...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	return server
}

func newServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec.Codec{}),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
		grpc.StaticStreamWindowSize(nodeStreamWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.ReadBufferSize(nodeBufferSize),
		grpc.WriteBufferSize(nodeBufferSize),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}
}

func (n *NodeServer) authorizeCall(ctx context.Context, fullMethod string) error {
	identity, err := n.credentials.IdentifyCaller(ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if !isServiceAllowed(identity.Role, parseService(fullMethod)) {
		return status.Errorf(codes.PermissionDenied, "identity=%s may not call %s", identity, fullMethod)
	}
	if identity.Role == pki.RoleGateway && n.members != nil {
		if member, found := n.members.NodeByName(identity.Name); found && !member.GetRestricted() {
			return status.Errorf(codes.PermissionDenied, "identity=%s has the name of a member with a node certificate; remove that member first", identity)
		}
	}
	if versions := metadata.ValueFromIncomingContext(ctx, wireVersionHeader); len(versions) != 1 || versions[0] != wireVersion {
		return status.Errorf(codes.FailedPrecondition, "wire_version=%q, expected %q", strings.Join(versions, ","), wireVersion)
	}
	return n.checkCaller(ctx, identity, fullMethod)
}

func isServiceAllowed(role pki.Role, service string) bool {
	switch {
	case service == grpc_health_v1.Health_ServiceDesc.ServiceName:
		return true
	case slices.Contains(vaultServices, service):
		return role == pki.RoleVaultNode
	case role == pki.RoleGateway:
		return slices.Contains(gatewayServices, service)
	default:
		return role == pki.RoleNode && strings.HasPrefix(service, nodeServicePrefix)
	}
}
