package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/nodepb"
)

// votersOutput is the JSON result of set-voters-per-zone.
type votersOutput struct {
	VotersPerZone   int    `json:"voters_per_zone"`
	TopologyVersion uint64 `json:"topology_version"`
}

func newSetVotersPerZoneCommand(app *application) *cobra.Command {
	var detach bool
	command := &cobra.Command{
		Use:   "set-voters-per-zone N",
		Short: "Change how many voters each shard has in each zone",
		Long: `Change how many voters each shard has in each of its three zones, and wait until every shard has them. The
cluster keeps serving, and the change continues if the command is interrupted. Each zone needs N stores, and holds
N copies of the data.

  1  survives one store or one zone
  2  also any two stores, and a zone and 10 s later a store
  3  also a zone and a store at once`,
		Example: `  tessaly cluster set-voters-per-zone 2`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			votersPerZone, err := strconv.Atoi(args[0])
			if err != nil || placement.ValidateVotersPerZone(votersPerZone) != nil {
				return newUsageError("voters_per_zone=%q, expected 1 to %d", args[0], placement.MaxVotersPerZone)
			}
			return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
				response, err := cluster.SetVotersPerZone(command.Context(), &tessalyv1.SetVotersPerZoneRequest{VotersPerZone: uint32(votersPerZone)})
				result := votersOutput{votersPerZone, response.GetTopologyVersion()}
				if err == nil && !detach {
					err = waitUntilResized(command.Context(), app, result)
				}
				if err != nil {
					return err
				}
				return app.printResult(result, func(output io.Writer) { fmt.Fprintf(output, "voters per zone: %d\n", votersPerZone) })
			})
		},
	}
	command.Flags().BoolVar(&detach, "detach", false, "return without waiting")
	return command
}

// waitUntilResized fails if another operator changes the setting meanwhile.
func waitUntilResized(ctx context.Context, app *application, expected votersOutput) error {
	var actual int
	err := app.pollClusterStatus(ctx, func(status *tessalyv1.ClusterStatus) string {
		if actual = int(status.VotersPerZone); status.TopologyVersion < expected.TopologyVersion {
			return "waiting for the nodes to learn the setting"
		} else if actual == expected.VotersPerZone {
			return describePendingResize(status)
		}
		return ""
	})
	switch {
	case err != nil:
		return fmt.Errorf("the change to voters_per_zone=%d continues: %w", expected.VotersPerZone, err)
	case actual != expected.VotersPerZone:
		return fmt.Errorf("another call has set voters_per_zone=%d, expected %d", actual, expected.VotersPerZone)
	default:
		return nil
	}
}

// describePendingResize returns "" if every group has a leader, and as many voters as the setting and the stores allow.
func describePendingResize(status *tessalyv1.ClusterStatus) string {
	var nodes []*nodepb.Node
	for _, node := range status.Nodes {
		nodes = append(nodes, &nodepb.Node{Zone: node.Zone, StoreId: node.StoreId, Draining: node.Draining})
	}
	voterCount, groupCount := placement.CountPossibleVoters(nodes, max(int(status.VotersPerZone), 1)), 0
	for _, group := range append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...) {
		if group.GetLeader() == "" || len(group.Voters) != voterCount || !slices.Equal(group.Voters, group.Placement) {
			groupCount++
		}
	}
	if groupCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d groups remain; each needs %d healthy stores with space for it", groupCount, voterCount)
}

// faultToleranceOutput is the JSON form of a FaultTolerance.
type faultToleranceOutput struct {
	StoreCount   uint32 `json:"store_count"`
	Zone         bool   `json:"zone"`
	ZoneAndStore bool   `json:"zone_and_store"`
	PowerLoss    bool   `json:"power_loss"`
}

// newFaultToleranceOutput returns nil for nil.
func newFaultToleranceOutput(tolerance *tessalyv1.FaultTolerance) *faultToleranceOutput {
	if tolerance == nil {
		return nil
	}
	return &faultToleranceOutput{tolerance.StoreCount, tolerance.Zone, tolerance.ZoneAndStore, tolerance.PowerLoss}
}

func (t *faultToleranceOutput) String() string {
	failures := []string{"no loss of a further store"}
	if t.StoreCount == 1 {
		failures[0] = "any store"
	} else if t.StoreCount > 1 {
		failures[0] = fmt.Sprintf("any %d stores", t.StoreCount)
	}
	if t.ZoneAndStore {
		failures = append(failures, "any zone together with a store")
	} else if t.Zone {
		failures = append(failures, "any zone")
	}
	if t.PowerLoss {
		failures = append(failures, "a power cycle of all running stores")
	}
	return strings.Join(failures, "; ")
}
