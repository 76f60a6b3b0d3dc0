package node

import (
	"context"
	"errors"
	"fmt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

const (
	reasonInvalid     = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonUnavailable = tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
)

type clusterService struct {
	tessalyv1.UnimplementedClusterServiceServer
	node *node
}

// authorizeOperator needs no registry data, so operators can act on a cluster that has no quorum.
func (n *node) authorizeOperator(ctx context.Context) (pki.Identity, error) {
	identity, err := n.credentials.IdentifyCaller(ctx)
	switch {
	case err != nil && !errors.Is(err, pki.ErrNoCertificate):
		return identity, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "%v", err)
	case identity.Role != pki.RoleOperator:
		return identity, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "this method requires an operator certificate")
	}
	return identity, nil
}

// authorizeAdministration is authorizeOperator for a call that other nodes carry out.
func (n *node) authorizeAdministration(ctx context.Context) (pki.Identity, error) {
	identity, err := n.authorizeOperator(ctx)
	if err == nil && n.self.Restricted {
		return identity, apierror.ErrRestrictedGateway
	}
	return identity, err
}

// recognizeCaller is transport.Guard.RecognizeCaller.
func (n *node) recognizeCaller(ctx context.Context) bool {
	identity, err := n.credentials.IdentifyCaller(ctx)
	if ticket := connlimit.FromContext(ctx); err == nil && ticket.IsAnonymous() {
		ticket.SetPrincipal(identity.String())
	}
	return err == nil || n.gateway != nil && n.gateway.RecognizeAdminToken(ctx)
}

// authenticateCaller accepts any principal with a permission or, without a gateway, only an operator.
func (n *node) authenticateCaller(ctx context.Context) (err error) {
	if n.gateway != nil {
		_, err = n.gateway.Authenticate(ctx)
	} else {
		_, err = n.authorizeOperator(ctx)
	}
	return err
}

func (s *clusterService) ListEndpoints(ctx context.Context, _ *tessalyv1.ListEndpointsRequest) (*tessalyv1.ListEndpointsResponse, error) {
	if err := s.node.authenticateCaller(ctx); err != nil {
		return nil, err
	}
	current := s.node.topology.Get()
	if current == nil {
		return nil, apierror.New(reasonUnavailable, "node %q has no topology yet", s.node.self.Name)
	}
	response := &tessalyv1.ListEndpointsResponse{MaxTokenLifetimeSeconds: uint64(s.node.topology.GetMaxTokenLifetime().Seconds())}
	for _, member := range current.Nodes {
		if member.Gateway {
			response.Endpoints = append(response.Endpoints,
				&tessalyv1.Endpoint{Name: member.Name, Zone: member.Zone, GrpcAddress: member.GrpcAddress, HttpAddress: member.HttpAddress})
		}
	}
	return response, nil
}

func (s *clusterService) GetNodeStatus(ctx context.Context, _ *tessalyv1.GetNodeStatusRequest) (*tessalyv1.NodeStatus, error) {
	if _, err := s.node.authorizeOperator(ctx); err != nil {
		return nil, err
	}
	return s.node.buildNodeStatus(), nil
}

func (s *clusterService) GetClusterStatus(ctx context.Context, _ *tessalyv1.GetClusterStatusRequest) (*tessalyv1.ClusterStatus, error) {
	if _, err := s.node.authorizeOperator(ctx); err != nil {
		return nil, err
	}
	return s.node.buildClusterStatus(ctx), nil
}

func (s *clusterService) Bootstrap(ctx context.Context, request *tessalyv1.BootstrapRequest) (*tessalyv1.BootstrapResponse, error) {
	if _, err := s.node.authorizeAdministration(ctx); err != nil {
		return nil, err
	}
	return s.node.placement.Bootstrap(ctx, request)
}

func (s *clusterService) AddNode(ctx context.Context, request *tessalyv1.AddNodeRequest) (*tessalyv1.ChangeMembershipResponse, error) {
	return s.changeMembership(ctx, "add", request.Name, func() (*nodepb.Topology, error) { return s.node.placement.AddNode(ctx, request) })
}

func (s *clusterService) DrainNode(ctx context.Context, request *tessalyv1.DrainNodeRequest) (*tessalyv1.ChangeMembershipResponse, error) {
	action := "drain"
	if request.Cancel {
		action = "cancel drain"
	}
	return s.changeMembership(ctx, action, request.Name, func() (*nodepb.Topology, error) { return s.node.placement.DrainNode(ctx, request) })
}

func (s *clusterService) RemoveNode(ctx context.Context, request *tessalyv1.RemoveNodeRequest) (*tessalyv1.ChangeMembershipResponse, error) {
	return s.changeMembership(ctx, "remove", request.Name, func() (*nodepb.Topology, error) { return s.node.placement.RemoveNode(ctx, request) })
}

func (s *clusterService) SetVotersPerZone(ctx context.Context, request *tessalyv1.SetVotersPerZoneRequest) (*tessalyv1.ChangeMembershipResponse, error) {
	action := fmt.Sprint("set voters_per_zone=", request.VotersPerZone)
	return s.changeMembership(ctx, action, "", func() (*nodepb.Topology, error) { return s.node.placement.SetVotersPerZone(ctx, request) })
}

func (s *clusterService) changeMembership(
	ctx context.Context, action, name string, change func() (*nodepb.Topology, error),
) (*tessalyv1.ChangeMembershipResponse, error) {
	operator, err := s.node.authorizeAdministration(ctx)
	if err != nil {
		return nil, err
	}
	// Only a gateway notices that a call without an attempt time has waited through a pause.
	if s.node.gateway != nil {
		if err := s.node.gateway.CheckCallDelay(ctx); err != nil {
			return nil, err
		}
	}
	changed, err := change()
	if err != nil {
		return nil, err
	}
	s.node.logger.Info("changed the membership", "operator", operator.Name, "action", action, "member", name, "topology_version", changed.Version)
	return &tessalyv1.ChangeMembershipResponse{TopologyVersion: changed.Version}, nil
}

func (s *clusterService) ForceVerification(ctx context.Context, request *tessalyv1.ForceVerificationRequest) (*tessalyv1.ForceVerificationResponse, error) {
	operator, err := s.node.authorizeAdministration(ctx)
	if err != nil {
		return nil, err
	}
	return s.node.recovery.TrustDisks(ctx, request, operator.String())
}

func (n *node) requireStore() error {
	if n.store == nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, "node %q is not a store", n.self.Name)
	}
	return nil
}
