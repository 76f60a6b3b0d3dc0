package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const (
	reasonInvalid      = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonDenied       = tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	reasonNotFound     = tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND
	reasonPrecondition = tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION
	reasonUnavailable  = tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
)

// applyChange returns a copy of the view's topology with the change, in the same version. The copy is
// equal to the original if the change has already been made.
func applyChange(view *clusterView, change *nodepb.TopologyChange) (*nodepb.Topology, error) {
	next := proto.CloneOf(view.topology)
	var err error
	switch change := change.Change.(type) {
	case *nodepb.TopologyChange_AddNode:
		err = addNode(next, change.AddNode)
	case *nodepb.TopologyChange_UpdateNode:
		err = updateNode(view, next, change.UpdateNode)
	case *nodepb.TopologyChange_DrainNode:
		if err = drainNode(next, change.DrainNode); err == nil {
			err = checkDrain(view.topology, next)
		}
	case *nodepb.TopologyChange_SetVotersPerZone:
		err = setVotersPerZone(next, change.SetVotersPerZone.GetVotersPerZone())
	case *nodepb.TopologyChange_RemoveNode:
		err = removeNode(view, next, change.RemoveNode.GetName())
	default:
		err = apierror.New(reasonInvalid, "change topology: change=%T is unknown", change)
	}
	if err != nil {
		return nil, err
	}
	if err := checkFormatLevel(view.topology, next); err != nil {
		return nil, err
	}
	if err := ValidateLayout(next.Nodes, next.ShardCount); err != nil {
		return nil, apierror.New(reasonPrecondition, "after this change, %v", err)
	}
	return next, nil
}

// checkFormatLevel refuses a new or changed member below the level that the cluster requires. An unchanged member may have
// been down since an earlier release.
func checkFormatLevel(current, next *nodepb.Topology) error {
	for _, node := range next.Nodes {
		if previous := findNode(current, node.Name); previous != nil && previous.FormatLevel == node.FormatLevel {
			continue
		}
		if err := topology.CheckFormatLevel(current, node.Name, node.FormatLevel); err != nil {
			return err
		}
	}
	return nil
}

func addNode(next *nodepb.Topology, added *nodepb.Node) error {
	existing := findNode(next, added.Name)
	if existing == nil {
		if slices.Contains(next.FormerStoreIds, added.StoreId) {
			return newFormerStoreError(added)
		}
		next.Nodes = append(next.Nodes, added)
		slices.SortFunc(next.Nodes, compareNames)
		// A gateway that joins by itself must not readmit the node certificate of its name.
		if !added.Restricted {
			delete(next.RemovedNodes, added.Name)
		}
	} else if !isDescribedBy(existing, added) {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS,
			"node %q is already a member, with zone=%q node_address=%q", existing.Name, existing.Zone, existing.NodeAddress)
	}
	return nil
}

// updateNode also handles a store that returns with another data directory: the new store ID takes over
// the placements of the old one, and so joins each of its groups as a learner. Only a store's zone is fixed, since the zone rule counts it.
func updateNode(view *clusterView, next *nodepb.Topology, updated *nodepb.Node) error {
	node := findNode(next, updated.Name)
	switch {
	case node == nil:
		return newUnknownNodeError(updated.Name)
	case node.Zone != updated.Zone && node.StoreId != 0:
		return apierror.New(reasonPrecondition, "node %q has zone=%q, expected %q: remove the node and add it again", node.Name, updated.Zone, node.Zone)
	case node.StoreId == updated.StoreId:
	case updated.StoreId == 0:
		if err := requireNoReplicas(view, node); err != nil {
			return err
		}
	case slices.Contains(next.FormerStoreIds, updated.StoreId):
		return newFormerStoreError(updated)
	case node.StoreId != 0:
		next.FormerStoreIds = append(next.FormerStoreIds, node.StoreId)
		recordFormerAddress(next, node, updated)
	}
	for _, placed := range ListGroups(next) {
		replaceStore(placed, node.StoreId, updated.StoreId)
	}
	draining := node.Draining && updated.StoreId != 0
	proto.Reset(node)
	proto.Merge(node, updated)
	node.Draining = draining
	return nil
}

func drainNode(next *nodepb.Topology, request *tessalyv1.DrainNodeRequest) error {
	node := findNode(next, request.Name)
	if node == nil {
		return newUnknownNodeError(request.Name)
	}
	node.Draining = !request.Cancel && node.StoreId != 0
	return nil
}

func removeNode(view *clusterView, next *nodepb.Topology, name string) error {
	if node := findNode(next, name); node.GetStoreId() != 0 {
		if err := requireNoReplicas(view, node); err != nil {
			return err
		}
	}
	if node := findNode(next, name); node != nil && !node.Restricted {
		if next.RemovedNodes == nil {
			next.RemovedNodes = map[string]uint64{}
		}
		next.RemovedNodes[name] = next.Version
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node *nodepb.Node) bool { return node.Name == name })
	return nil
}

// requireNoReplicas also asks the leaders, because a store stays a voter until its replacement has caught
// up, and a store that leaves the topology is cut off from its groups.
func requireNoReplicas(view *clusterView, node *nodepb.Node) error {
	for group, placed := range view.groups {
		led := view.leaders[uint32(group)]
		if slices.Contains(placed.StoreIds, node.StoreId) || slices.Contains(led.GetMemberIds(), node.StoreId) {
			if node.Draining {
				// The view can be older than the status that ended the caller's wait, so the caller retries.
				return apierror.New(reasonUnavailable, "node %q is draining, and still has a replica of group=%d", node.Name, group)
			}
			return apierror.New(reasonPrecondition, "node %q still has a replica of group=%d: run 'tessaly cluster drain-node %s' first", node.Name, group, node.Name)
		}
		if led == nil {
			return apierror.New(reasonUnavailable, "no leader of group=%d has confirmed that node %q has no replica", group, node.Name)
		}
		if view.hasOnlyPlacedMembers(uint32(group)) && !view.isPlacementDurable(uint32(group)) {
			return apierror.New(reasonUnavailable, "most voters of group=%d have not confirmed that they need no vote of node %q", group, node.Name)
		}
	}
	return requireArchivedLog(view, node)
}

// isDescribedBy compares a member with a node's description of itself, which has no draining state.
func isDescribedBy(member, description *nodepb.Node) bool {
	expected := proto.CloneOf(description)
	expected.Draining = member.Draining
	return proto.Equal(member, expected)
}

func newUnknownNodeError(name string) error {
	return apierror.New(reasonNotFound, "node %q is not a member of the cluster", name)
}
