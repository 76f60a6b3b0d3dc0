package transport

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
)

// removedNodeMethods let a node learn of its removal, show the status, and report the uses of its last checks. They neither
// return nor change a record.
var removedNodeMethods = []string{
	grpc_health_v1.Health_Check_FullMethodName, nodepb.MembershipService_Probe_FullMethodName, nodepb.NodeStatusService_GetNodeStatus_FullMethodName,
	nodepb.LastUseService_ReportUses_FullMethodName,
}

// recoveryServices let a node whose removal is not final offer its log and its revocations.
var recoveryServices = []string{nodepb.RecoveryPeerService_ServiceDesc.ServiceName, nodepb.MembershipService_ServiceDesc.ServiceName}

func isAllowedByMembership(members *topology.Cache, name, fullMethod string) bool {
	isRemoved, isFinal := members.FindRemoval(name)
	return !isRemoved || slices.Contains(removedNodeMethods, fullMethod) || !isFinal && slices.Contains(recoveryServices, parseService(fullMethod))
}

func parseService(fullMethod string) string {
	service, _, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	return service
}

// checkCaller applies the rules that depend on the topology, and so can change during a stream.
func (n *NodeServer) checkCaller(ctx context.Context, caller pki.Identity, fullMethod string) error {
	if caller.Role == pki.RoleNode && n.members != nil && !isAllowedByMembership(n.members, caller.Name, fullMethod) {
		// A removed gateway passes the code on, and its clients must fail over.
		return status.Errorf(codes.Unavailable, "node=%q was removed from the cluster; 'tessaly cluster add-node' admits it again", caller.Name)
	}
	return n.checkCallerFormatLevel(ctx, caller)
}

// watchCaller ends stream when checkCaller fails, as after the removal of the caller or of the last member with an old release.
func (n *NodeServer) watchCaller(stream *directStream, caller pki.Identity, fullMethod string) {
	for {
		_, replaced := n.members.Watch()
		if err := n.checkCaller(stream.ctx, caller, fullMethod); err != nil {
			stream.cancel(err)
		}
		select {
		case <-replaced:
		case <-stream.ctx.Done():
			return
		}
	}
}

// watchedServerStream is a stream of grpc-go, which its server cannot cancel. So it authorizes the call again for each message.
type watchedServerStream struct {
	grpc.ServerStream
	server *NodeServer
	method string
}

func (s *watchedServerStream) SendMsg(message any) error {
	if err := s.server.authorizeCall(s.Context(), s.method); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (s *watchedServerStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.server.authorizeCall(s.Context(), s.method)
}
