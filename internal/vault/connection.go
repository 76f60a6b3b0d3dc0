package vault

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	operatorMethodPrefix = "/tessaly.vault.v1."
	connectTimeout       = 2 * time.Second
	keepaliveInterval    = 10 * time.Second
	// receiveWindowBytes is static, because gRPC's estimator widens its 64 KiB only at the highest rate that a connection has ever had.
	receiveWindowBytes = 4 << 20
)

// Dial returns a connection to a vault node's gRPC listener. An empty name accepts any vault node.
func Dial(credentials *pki.Credentials, name, address string) (*grpc.ClientConn, error) {
	return DialWithConfig(credentials, credentials.ClientConfig(pki.RoleVaultNode, name), address)
}

// DialWithConfig is Dial for the nodes that tlsConfig accepts.
func DialWithConfig(credentials *pki.Credentials, tlsConfig *tls.Config, address string) (*grpc.ClientConn, error) {
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(alertReportingCredentials{credentials.TransportCredentials(tlsConfig)}),
		grpc.WithContextDialer(dial.Connect),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: dial.ExtendTimeout(address, connectTimeout),
		}),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes),
		grpc.WithStaticConnWindowSize(4*receiveWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: connectTimeout}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallRecvMsgSize(transport.MaxMessageSize)))
	if err != nil {
		return nil, fmt.Errorf("dial vault node: address=%s: %w", address, err)
	}
	return connection, nil
}

// newGRPCServer returns a server whose handshake accepts only certificates of the vault CA.
func newGRPCServer(credentials *pki.Credentials) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(transport.LimitHandshakes(credentials.TransportCredentials(credentials.VaultServerConfig()))),
		grpc.ForceServerCodecV2(codec.Codec{}),
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(keepaliveInterval),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := authorizeCall(ctx, credentials, info.FullMethod); err != nil {
				return nil, err
			}
			response, err := handler(ctx, request)
			if errors.Is(err, indexfile.ErrUnavailable) {
				err = status.Error(codes.Unavailable, err.Error())
			}
			return response, err
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := authorizeCall(stream.Context(), credentials, info.FullMethod); err != nil {
				return err
			}
			return handler(service, stream)
		}))
}

// auditorMethods change nothing and return no document.
var auditorMethods = []string{
	vaultv1.VaultService_GetStatus_FullMethodName, vaultv1.AuditService_GetTimeline_FullMethodName, vaultv1.AuditService_GetKeyHistory_FullMethodName,
	vaultv1.EventService_GetEventHorizon_FullMethodName, vaultv1.EventService_ListEvents_FullMethodName,
	vaultv1.EventService_FindPrincipalAccounts_FullMethodName, vaultv1.RestoreService_FindEarlierWrites_FullMethodName,
}

// authorizeCall opens the operator API to vault operators and to the nodes of this copy, which forward their
// calls. A node of another copy can only read, so one stolen node key cannot change another copy's policy.
func authorizeCall(ctx context.Context, credentials *pki.Credentials, fullMethod string) error {
	caller, err := credentials.IdentifyCaller(ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	isNode := caller.Role == pki.RoleVaultNode
	if strings.HasPrefix(fullMethod, operatorMethodPrefix) && (caller.Role == pki.RoleVaultOperator || isNode && caller.Copy == credentials.Identity().Copy) ||
		strings.HasPrefix(fullMethod, "/"+vaultpb.PeerService_ServiceDesc.ServiceName+"/") && isNode ||
		caller.Role == pki.RoleVaultAuditor && slices.Contains(auditorMethods, fullMethod) {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "identity=%s may not call %s", caller, fullMethod)
}
