package placement

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

type membershipService struct {
	nodepb.UnimplementedMembershipServiceServer
	manager *Manager
}

func (s *membershipService) Probe(ctx context.Context, request *nodepb.ProbeRequest) (*nodepb.ProbeResponse, error) {
	options := &s.manager.options
	if len(request.Contradictions) > 0 && !s.isCallerRemoved(ctx) {
		_ = options.Topology.RecordContradictions("", request.Contradictions) // The next probe repeats a failed write.
	}
	// In this order, a response that omits evidence because of a new epoch has that epoch.
	contradictions := options.Topology.ListReportableContradictions()
	current := options.Topology.Get()
	response := &nodepb.ProbeResponse{Node: options.Self, TopologyVersion: current.GetVersion()}
	options.Monitor.DescribeClocks(response)
	if own := options.Credentials.GetOwnDenyList(); own.Hash != request.DenyListHash {
		response.DenyList = &nodepb.DenyList{Hash: own.Hash, Entries: own.Entries}
	}
	if options.Host != nil {
		response.ComparedShards = options.DescribeComparedShards(request.DescribePositions)
	}
	if current == nil {
		response.ConfiguredMembers = options.ConfiguredMembers
		return response, nil
	}
	response.Contradictions = contradictions
	if current.Version > request.TopologyVersion {
		response.Topology = current
	}
	response.AcceptsLeaders = s.manager.acceptsLeaders()
	response.LowOnSpace = options.Host != nil && options.IsLowOnSpace()
	response.DiskStalled = options.Host != nil && options.Host.Status().DiskStalled
	response.OutOfSpace = options.Host != nil && options.IsOutOfSpace()
	groups := ListGroups(current)
	for _, status := range s.manager.listLedReplicas() {
		response.LedGroups = append(response.LedGroups, describeLedGroup(status, groups[status.Group].StoreIds))
	}
	for group, placed := range groups {
		if !slices.Contains(placed.StoreIds, options.Self.StoreId) {
			continue
		}
		if replica := options.Host.Replica(uint32(group)); replica == nil || !replica.IsDurableVoterAmong(placed.StoreIds) {
			response.UnsettledGroups = append(response.UnsettledGroups, uint32(group))
		}
	}
	if options.ReportBacklog != nil {
		response.BacklogReport, response.Disk = options.ReportBacklog(), options.ReportDisk()
	}
	if request.DescribeSpace && options.Host != nil {
		response.Space = options.DescribeSpace()
	}
	if request.DescribeBacklogs && options.Host != nil {
		response.Backlogs, response.DescribesBacklogs = options.DescribeBacklogs(), true
	}
	return response, nil
}

func (s *membershipService) isCallerRemoved(ctx context.Context) bool {
	caller, _ := s.manager.options.Credentials.IdentifyCaller(ctx) // The server has authenticated it.
	_, isFinal := s.manager.options.Topology.FindRemoval(caller.Name)
	return caller.Role == pki.RoleNode && isFinal
}

func (s *membershipService) ProposeBootstrap(ctx context.Context, proposed *nodepb.Topology) (*nodepb.Topology, error) {
	options := &s.manager.options
	if caller, err := options.Credentials.IdentifyCaller(ctx); err != nil || caller.Role != pki.RoleNode {
		return nil, apierror.New(reasonDenied, "caller=%s may not bootstrap a cluster", caller)
	}
	clusterID := options.Credentials.Identity().ClusterID
	if proposed.Version != 1 || proposed.ClusterId != clusterID {
		return nil, apierror.New(reasonInvalid, "bootstrap: version=%d cluster_id=%q, expected 1 and %q", proposed.Version, proposed.ClusterId, clusterID)
	}
	if !slices.ContainsFunc(proposed.Nodes, func(node *nodepb.Node) bool { return isDescribedBy(node, options.Self) }) {
		return nil, apierror.New(reasonUnavailable, "bootstrap: node %q has changed since it was probed", options.Self.Name)
	}
	if err := options.Topology.Update(proposed); err != nil {
		return nil, apierror.New(reasonUnavailable, "bootstrap: %v", err)
	}
	return options.Topology.Get(), nil
}

func (s *membershipService) ChangeTopology(ctx context.Context, change *nodepb.TopologyChange) (*nodepb.Topology, error) {
	caller, err := s.manager.options.Credentials.IdentifyCaller(ctx)
	switch updated := change.GetUpdateNode(); {
	case err != nil:
		err = apierror.New(reasonDenied, "change topology: %v", err)
	case caller.Role == pki.RoleGateway:
		err = s.manager.authorizeGatewayChange(ctx, caller.Name, change)
	case updated != nil && caller.Name != updated.Name:
		err = apierror.New(reasonDenied, "caller=%q may not update node %q", caller.Name, updated.Name)
	case updated != nil:
		err = s.manager.requireNoOtherProcess(ctx, updated)
	}
	if err != nil {
		return nil, err
	}
	return s.manager.commitChange(ctx, change)
}
