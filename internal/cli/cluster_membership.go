package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
)

// membershipOutput is the JSON result of a membership change.
type membershipOutput struct {
	Name            string `json:"name"`
	State           string `json:"state"`
	TopologyVersion uint64 `json:"topology_version"`
}

func (app *application) printMembershipChange(name, state string, response *tessalyv1.ChangeMembershipResponse) error {
	return app.printResult(membershipOutput{name, state, response.TopologyVersion}, func(output io.Writer) {
		fmt.Fprintf(output, "node %s: %s\n", name, state)
	})
}

func newAddNodeCommand(app *application) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "add-node NAME --address HOST:PORT",
		Short: "Make a running node a member",
		Long: `Make a running node a member; 'tessaly cluster prepare-node' writes its files. Replicas and leaders then
move to a new store in the background. A member that returns with an empty disk needs no command.`,
		Example: `  tessaly cluster add-node a2 --address 10.0.1.2:7402`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := config.ValidateDialAddress("--address", address); err != nil {
				return withExitCode(exitUsage, err)
			}
			return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
				response, err := cluster.AddNode(command.Context(), &tessalyv1.AddNodeRequest{Name: args[0], NodeAddress: address})
				if err != nil {
					return err
				}
				return app.printMembershipChange(args[0], "added", response)
			})
		},
	}
	command.Flags().StringVar(&address, "address", "", "the node's node_address, as `HOST:PORT`")
	return command
}

func newDrainNodeCommand(app *application) *cobra.Command {
	request := &tessalyv1.DrainNodeRequest{}
	var detach bool
	command := &cobra.Command{
		Use:   "drain-node NAME",
		Short: "Move every replica off a store",
		Long: `Move every replica off a store, which may be down, and wait until it has none. The move continues if the
command is interrupted. It is refused if fewer than three zones would keep a store, so add a replacement first.
With several voters per zone and no spare store there, the zone stays one voter short until a store is added. That is
refused if two zones would then be no majority.`,
		Example: `  tessaly cluster drain-node a1
  tessaly cluster drain-node a1 --cancel`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request.Name = args[0]
			return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
				response, err := cluster.DrainNode(command.Context(), request)
				switch {
				case err != nil:
					return err
				case request.Cancel:
					return app.printMembershipChange(request.Name, "active", response)
				case detach:
					return app.printMembershipChange(request.Name, "draining", response)
				}
				if err := waitUntilDrained(command.Context(), app, request.Name); err != nil {
					return err
				}
				return app.printMembershipChange(request.Name, "drained", response)
			})
		},
	}
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "let the store hold replicas again")
	command.Flags().BoolVar(&detach, "detach", false, "return without waiting")
	return command
}

func waitUntilDrained(ctx context.Context, app *application, name string) error {
	err := app.pollClusterStatus(ctx, func(status *tessalyv1.ClusterStatus) string { return describeRemainingDrain(status, name) })
	if err != nil {
		return fmt.Errorf("the drain of node %q continues: %w", name, err)
	}
	return nil
}

// describeRemainingDrain returns an empty text once the node is drained.
func describeRemainingDrain(status *tessalyv1.ClusterStatus, name string) string {
	switch count := countRemainingGroups(status, name); {
	case count > 0 && lacksDrainTarget(status, name):
		return fmt.Sprintf("node %s: %d groups remain; waiting for a healthy store with space for a replica above store.minimum_free_space", name, count)
	case count > 0:
		return fmt.Sprintf("node %s: %d groups remain", name, count)
	case findNodeStatus(status, name).GetMayKeepUnarchivedEntries():
		return fmt.Sprintf("node %s is unreachable or has a stalled disk, and may have the only entries that the vault has not archived", name)
	default:
		return ""
	}
}

// lacksDrainTarget reports whether a group with a leader is still placed on the node, although no replica is moving.
func lacksDrainTarget(status *tessalyv1.ClusterStatus, name string) (isPlaced bool) {
	for _, group := range append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...) {
		if group.GetLeader() == "" {
			continue
		}
		if !slices.Equal(slices.Sorted(slices.Values(group.Placement)), slices.Sorted(slices.Values(group.Voters))) {
			return false
		}
		isPlaced = isPlaced || slices.Contains(group.Placement, name)
	}
	return isPlaced
}

// countRemainingGroups counts the groups that may still include the node, or of which it still keeps a
// replica, as it does until the vault has archived that replica's log. A store with a stalled disk deletes no replica, and
// counts like an unreachable one.
func countRemainingGroups(status *tessalyv1.ClusterStatus, name string) int {
	remaining := map[uint32]bool{}
	for index, group := range append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...) {
		if group.GetLeader() == "" || slices.Contains(slices.Concat(group.Placement, group.Voters, group.Learners), name) {
			remaining[uint32(index)] = true
		}
	}
	if store := findNodeStatus(status, name).GetStore(); !store.GetDiskStalled() {
		for _, replica := range store.GetReplicas() {
			remaining[replica.Group] = true
		}
	}
	return len(remaining)
}

func findNodeStatus(status *tessalyv1.ClusterStatus, name string) *tessalyv1.NodeStatus {
	for _, node := range status.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

func newRemoveNodeCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove-node NAME",
		Short: "Remove a gateway or a drained store",
		Long: `Remove a gateway or a drained store from the membership. Its certificate stays valid until it expires or
is added to the deny list of every node.`,
		Example: `  tessaly cluster drain-node a1
  tessaly cluster remove-node a1 --yes`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := app.confirm(command.Context(), "Remove node %q from the cluster?", args[0]); err != nil {
				return err
			}
			return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
				response, err := removeMember(command.Context(), cluster, args[0])
				if err != nil {
					return err
				}
				return app.printMembershipChange(args[0], "removed", response)
			})
		},
	}
}

// topologyDelay bounds the time until every reachable node knows of a change of the membership.
const topologyDelay = 10 * time.Second

// removeMember also succeeds if an attempt without an answer has removed the node, so that a later one does not find it.
func removeMember(ctx context.Context, cluster tessalyv1.ClusterServiceClient, name string) (*tessalyv1.ChangeMembershipResponse, error) {
	before, err := cluster.GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
	if err != nil {
		return nil, err
	}
	response, err := cluster.RemoveNode(ctx, &tessalyv1.RemoveNodeRequest{Name: name})
	if client.ReasonOf(err) != client.ReasonNotFound || findNodeStatus(before, name) == nil {
		return response, err
	}
	// The node that reports the status may learn of the removal later than the one that has answered.
	for deadline := time.Now().Add(topologyDelay); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(statusPollInterval) {
		after, statusErr := cluster.GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
		if statusErr == nil && after.TopologyVersion > before.TopologyVersion && findNodeStatus(after, name) == nil {
			return &tessalyv1.ChangeMembershipResponse{TopologyVersion: after.TopologyVersion}, nil
		}
	}
	return nil, err
}
