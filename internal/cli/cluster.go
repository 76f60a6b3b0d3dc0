package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// defaultBootstrapTimeout leaves time for nodes that are still starting.
const defaultBootstrapTimeout = time.Minute

func newClusterCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Create, inspect and change a cluster on real machines",
		Example: `  tessaly cluster init --dir prod --no-vault --node name=a1,zone=a,host=10.0.1.1 \
    --node name=b1,zone=b,host=10.0.2.1 --node name=c1,zone=c,host=10.0.3.1
  tessaly cluster bootstrap --config prod/client.toml
  tessaly cluster status --config prod/client.toml`,
	}
	command.AddCommand(
		newClusterInitCommand(app),
		newPrepareNodeCommand(app),
		newIssueCertificateCommand(app),
		newBootstrapCommand(app),
		newClusterStatusCommand(app),
		newAddNodeCommand(app),
		newDrainNodeCommand(app),
		newRemoveNodeCommand(app),
		newSetVotersPerZoneCommand(app),
		newTrustDiskCommand(app),
		newSupportBundleCommand(app),
	)
	return command
}

// callCluster runs call with a ClusterService client for the selected profile.
func (app *application) callCluster(call func(cluster tessalyv1.ClusterServiceClient) error) error {
	return app.callNodes(func(connection grpc.ClientConnInterface) error {
		return call(tessalyv1.NewClusterServiceClient(connection))
	})
}

// callNodes runs call with a connection that fails over among the profile's endpoints, and discovers no others.
func (app *application) callNodes(call func(connection grpc.ClientConnInterface) error) error {
	options, err := app.loadClientOptions()
	if err != nil {
		return err
	}
	options.DiscoverEndpoints = false
	registryClient, err := client.New(options)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer registryClient.Close()
	return call(registryClient.Connection())
}

// bootstrapOutput is the JSON result of a bootstrap.
type bootstrapOutput struct {
	ClusterID           string `json:"cluster_id"`
	ShardCount          uint32 `json:"shard_count"`
	NodeCount           uint32 `json:"node_count"`
	VotersPerZone       uint32 `json:"voters_per_zone"`
	AlreadyBootstrapped bool   `json:"already_bootstrapped"`
}

func newBootstrapCommand(app *application) *cobra.Command {
	request := &tessalyv1.BootstrapRequest{}
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Form the cluster from its running, empty nodes",
		Long: `Form a cluster of the nodes that are listed under [peers], and wait until every shard has a leader. All
of them must be running. Repeating the command resumes an interrupted bootstrap, and changes nothing in a
formed cluster. The default timeout is 1m.`,
		Example: `  tessaly cluster bootstrap --config prod/client.toml
  tessaly cluster bootstrap --shards 48`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("timeout") {
				app.timeout = defaultBootstrapTimeout
			}
			return app.callCluster(func(cluster tessalyv1.ClusterServiceClient) error {
				return runBootstrap(command.Context(), app, cluster, request)
			})
		},
	}
	command.Flags().Uint32Var(&request.ShardCount, "shards", 0, "number of shards, fixed for the life of the cluster (default 12)")
	command.Flags().Uint32Var(&request.VotersPerZone, "voters-per-zone", 0,
		"voters of each shard in each zone, 1 to 3 (default 2 if every zone has two stores, otherwise 1)")
	return command
}

func runBootstrap(ctx context.Context, app *application, cluster tessalyv1.ClusterServiceClient, request *tessalyv1.BootstrapRequest) error {
	app.printProgress("waiting for every node and a leader for every shard")
	// The response alone does not tell whether an earlier attempt of this command formed the cluster.
	before, err := cluster.GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	wasUnformed := !slices.ContainsFunc(before.Nodes, func(node *tessalyv1.NodeStatus) bool { return node.TopologyVersion > 0 })
	response, err := cluster.Bootstrap(ctx, request)
	if err != nil {
		return err
	}
	result := bootstrapOutput{
		response.ClusterId, response.ShardCount, response.NodeCount, max(response.VotersPerZone, 1), response.AlreadyBootstrapped && !wasUnformed,
	}
	return app.printResult(result, func(output io.Writer) {
		state := "is bootstrapped"
		if result.AlreadyBootstrapped {
			state = "was already bootstrapped"
		}
		fmt.Fprintf(output, "cluster %s %s: %d nodes, %d shards\n", result.ClusterID, state, result.NodeCount, result.ShardCount)
		fmt.Fprintf(output, "voters per zone: %d\n", result.VotersPerZone)
	})
}
