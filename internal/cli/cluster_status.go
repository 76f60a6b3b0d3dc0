package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
)

const statusPollInterval = 500 * time.Millisecond

// clusterStatusOutput is the JSON form of a ClusterStatus. Unlike protojson it prints integers as numbers.
type clusterStatusOutput struct {
	ClusterID       string                `json:"cluster_id"`
	ReportedBy      string                `json:"reported_by,omitempty"`
	TopologyVersion uint64                `json:"topology_version"`
	Healthy         bool                  `json:"healthy"`
	VotersPerZone   uint32                `json:"voters_per_zone"`
	FaultTolerance  *faultToleranceOutput `json:"fault_tolerance"`
	Nodes           []nodeStatusOutput    `json:"nodes"`
	Shards          []groupOutput         `json:"shards"`
	Metadata        *groupOutput          `json:"metadata"`
}

type nodeStatusOutput struct {
	Name               string   `json:"name"`
	Zone               string   `json:"zone"`
	Roles              []string `json:"roles"`
	GRPCAddress        string   `json:"grpc_address"`
	HTTPAddress        string   `json:"http_address"`
	NodeAddress        string   `json:"node_address"`
	Version            string   `json:"version"`
	Reachable          bool     `json:"reachable"`
	Ready              bool     `json:"ready"`
	Draining           bool     `json:"draining"`
	Problems           []string `json:"problems"`
	CPUSeconds         float64  `json:"cpu_seconds"`
	ResidentBytes      uint64   `json:"resident_bytes"`
	ClockOffsetSeconds float64  `json:"clock_offset_seconds"`
	// The counts of replicas and leaders exclude the metadata group.
	ReplicaCount     int    `json:"replica_count"`
	LeaderCount      int    `json:"leader_count"`
	LogBytes         uint64 `json:"log_bytes"`
	AccountCount     uint64 `json:"account_count"`
	TokenCount       uint64 `json:"token_count"`
	IndexBytes       uint64 `json:"index_bytes"`
	LeasedShardCount uint32 `json:"leased_shard_count"`
}

type groupOutput struct {
	Leader       string   `json:"leader"`
	Term         uint64   `json:"term"`
	Voters       []string `json:"voters"`
	Learners     []string `json:"learners"`
	Placement    []string `json:"placement"`
	AppliedIndex uint64   `json:"applied_index"`
}

func newClusterStatusCommand(app *application) *cobra.Command {
	var wait bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show every node and shard",
		Long: `Show every node and shard as one node can reach them. It needs no quorum. The exit code is 0 whenever a
node answered. The cluster is healthy if every shard has a leader and no node has a problem.`,
		Example: `  tessaly cluster status
  tessaly cluster status --json | jq .healthy
  systemctl restart tessaly && tessaly cluster status --wait`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var last *tessalyv1.ClusterStatus
			err := app.pollClusterStatus(command.Context(), func(status *tessalyv1.ClusterStatus) string {
				previous := cmp.Or(last, status)
				if last = status; !wait {
					return ""
				}
				return cmp.Or(newClusterStatusOutput(status).describeFirstProblem(), describeLaggingVoter(previous, status), describePendingResize(status))
			})
			if err != nil {
				return err
			}
			result := newClusterStatusOutput(last)
			return app.printResult(result, result.printText)
		},
	}
	command.Flags().BoolVar(&wait, "wait", false, "wait until the cluster is healthy and every voter has caught up, so that a zone can be stopped")
	return command
}

// describeLaggingVoter returns "" if every placed store is a verified voter that has applied what its group had committed
// at the previous status. Under load, the nodes' answers within one status cannot be compared exactly.
func describeLaggingVoter(previous, current *tessalyv1.ClusterStatus) string {
	commitIndexes := map[uint32]uint64{}
	for _, node := range previous.Nodes {
		for _, replica := range node.Store.GetReplicas() {
			commitIndexes[replica.Group] = max(commitIndexes[replica.Group], replica.CommitIndex)
		}
	}
	for index, group := range append([]*tessalyv1.GroupStatus{current.Metadata}, current.Shards...) {
		for _, name := range slices.Concat(group.GetPlacement(), group.GetVoters()) {
			if !slices.Contains(group.GetVoters(), name) || !slices.ContainsFunc(findNodeStatus(current, name).GetStore().GetReplicas(), func(replica *tessalyv1.ReplicaStatus) bool {
				return int(replica.Group) == index && replica.Verified && replica.AppliedIndex >= commitIndexes[replica.Group]
			}) {
				return fmt.Sprintf("node %s: the store is still catching up", name)
			}
		}
	}
	return ""
}

// pollClusterStatus fetches the status until describeRemainingWork returns "", and prints each new description as progress.
func (app *application) pollClusterStatus(ctx context.Context, describeRemainingWork func(*tessalyv1.ClusterStatus) string) error {
	return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
		for printed := ""; ; {
			status, err := cluster.GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
			if err != nil {
				return err
			}
			description := describeRemainingWork(status)
			if description == "" {
				return nil
			}
			if description != printed {
				printed = description
				app.printProgress("%s", description)
			}
			select {
			case <-time.After(statusPollInterval):
			case <-ctx.Done():
				return fmt.Errorf("stopped waiting: %s: %w", description, ctx.Err())
			}
		}
	})
}

func newClusterStatusOutput(status *tessalyv1.ClusterStatus) *clusterStatusOutput {
	result := &clusterStatusOutput{
		ClusterID: status.ClusterId, TopologyVersion: status.TopologyVersion, Healthy: status.Metadata.GetLeader() != "", Shards: []groupOutput{},
		ReportedBy: status.ReportedBy, VotersPerZone: status.VotersPerZone, FaultTolerance: newFaultToleranceOutput(status.FaultTolerance),
	}
	for _, node := range status.Nodes {
		result.Nodes = append(result.Nodes, newNodeStatusOutput(node))
		result.Healthy = result.Healthy && len(node.Problems) == 0
	}
	for _, shard := range status.Shards {
		result.Shards = append(result.Shards, newGroupOutput(shard))
		result.Healthy = result.Healthy && shard.Leader != ""
	}
	if status.Metadata != nil {
		result.Metadata = new(newGroupOutput(status.Metadata))
	}
	return result
}

func newNodeStatusOutput(node *tessalyv1.NodeStatus) nodeStatusOutput {
	result := nodeStatusOutput{
		Name: node.Name, Zone: node.Zone, Roles: append([]string{}, node.Roles...), Problems: append([]string{}, node.Problems...),
		GRPCAddress: node.GrpcAddress, HTTPAddress: node.HttpAddress, NodeAddress: node.NodeAddress, Version: node.Process.GetVersion(),
		Reachable: node.Reachable, Ready: node.Ready, Draining: node.Draining, ClockOffsetSeconds: node.ClockOffsetSeconds,
		CPUSeconds: node.Process.GetCpuSeconds(), ResidentBytes: node.Process.GetResidentBytes(), LogBytes: node.Store.GetLogBytes(),
		AccountCount: node.Gateway.GetAccountCount(), TokenCount: node.Gateway.GetTokenCount(),
		IndexBytes: node.Gateway.GetIndexBytes(), LeasedShardCount: node.Gateway.GetLeasedShardCount(),
	}
	for _, replica := range node.Store.GetReplicas() {
		if replica.Group == placement.MetadataGroup {
			continue
		}
		result.ReplicaCount++
		if replica.Leading {
			result.LeaderCount++
		}
	}
	return result
}

func newGroupOutput(group *tessalyv1.GroupStatus) groupOutput {
	return groupOutput{
		Leader: group.Leader, Term: group.Term, AppliedIndex: group.AppliedIndex,
		Voters: append([]string{}, group.Voters...), Learners: append([]string{}, group.Learners...), Placement: append([]string{}, group.Placement...),
	}
}

// describeFirstProblem returns "" for a healthy cluster.
func (s *clusterStatusOutput) describeFirstProblem() string {
	if s.Healthy {
		return ""
	}
	for _, node := range s.Nodes {
		if len(node.Problems) > 0 {
			return fmt.Sprintf("node %s: %s", node.Name, node.Problems[0])
		}
	}
	return "a shard has no leader"
}

func (s *clusterStatusOutput) printText(output io.Writer) {
	state := "healthy"
	if s.TopologyVersion == 0 {
		state = "not bootstrapped"
	} else if !s.Healthy {
		state = "degraded"
	}
	fields := []field{{"cluster", s.ClusterID}, {"state", state}, {"reporter", s.ReportedBy}}
	if s.FaultTolerance != nil {
		fields = append(fields, field{"voters", fmt.Sprint(s.VotersPerZone, " per zone")}, field{"survives", s.FaultTolerance.String()})
	}
	printFields(output, fields...)

	var nodeRows, problemRows, groupRows [][]string
	for _, node := range s.Nodes {
		nodeRows = append(nodeRows, node.formatRow())
		for _, problem := range node.Problems {
			problemRows = append(problemRows, []string{node.Name + ":", problem})
		}
	}
	fmt.Fprintln(output)
	printTable(output, []string{"NODE", "ZONE", "ROLES", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "TOKENS", "LEASES", "MEMORY", "VERSION"}, nodeRows)
	if s.Metadata != nil {
		for shard, group := range s.Shards {
			groupRows = append(groupRows, group.formatRow(strconv.Itoa(shard)))
		}
		fmt.Fprintln(output)
		printTable(output, []string{"SHARD", "LEADER", "TERM", "APPLIED", "VOTERS", "JOINING"}, append(groupRows, s.Metadata.formatRow("metadata")))
	}
	if len(problemRows) > 0 {
		fmt.Fprintln(output)
		printTable(output, nil, problemRows)
	}
}

func (n nodeStatusOutput) formatRow() []string {
	row := []string{n.Name, n.Zone, strings.Join(n.Roles, ","), n.GRPCAddress}
	state := "ready"
	switch {
	case !n.Reachable:
		return append(row, "unreachable", "", "", "", "", "", "")
	case !n.Ready:
		state = "not ready"
	case n.Draining:
		state = "draining"
	}
	return append(row, state, fmt.Sprint(n.ReplicaCount), fmt.Sprint(n.LeaderCount), fmt.Sprint(n.TokenCount),
		fmt.Sprint(n.LeasedShardCount), fmt.Sprintf("%d MiB", n.ResidentBytes>>20), n.Version)
}

func (g groupOutput) formatRow(name string) []string {
	joining := slices.DeleteFunc(slices.Clone(g.Placement), func(node string) bool { return slices.Contains(g.Voters, node) })
	return []string{name, g.Leader, fmt.Sprint(g.Term), fmt.Sprint(g.AppliedIndex), strings.Join(g.Voters, ","), strings.Join(joining, ",")}
}
