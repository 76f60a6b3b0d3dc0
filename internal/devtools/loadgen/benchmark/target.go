package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// writeTimeout is long, so that the outcome of a write becomes known after an outage.
const writeTimeout = 2 * time.Minute

// Target is the cluster under load.
type Target struct {
	profile client.Options
	// profileFile is the source of profile, or empty.
	profileFile string
	// cluster is nil unless the cluster is local and under the benchmark's control.
	cluster *devcluster.Cluster
	// coreSets is nil unless the processes of cluster are confined.
	coreSets coreAssignment
	// pinner is nil unless the generator's event loops have a core each.
	pinner *loopPinner
	// control has the profile's identity, and fails over between all gateways.
	control   *client.Client
	endpoints []*tessalyv1.Endpoint
	// vault is nil unless openVault found one.
	vault Vault
}

// OpenTarget connects to the cluster of a profile and lists its gateways.
func OpenTarget(ctx context.Context, profile client.Options) (*Target, error) {
	control, err := client.New(profile)
	if err != nil {
		return nil, err
	}
	response, err := tessalyv1.NewClusterServiceClient(control.Connection()).ListEndpoints(ctx, &tessalyv1.ListEndpointsRequest{})
	if err != nil {
		_ = control.Close()
		return nil, fmt.Errorf("list gateways: %w", err)
	}
	return &Target{profile: profile, control: control, endpoints: response.Endpoints}, nil
}

// OpenLocalTarget is OpenTarget for a running local cluster.
func OpenLocalTarget(ctx context.Context, cluster *devcluster.Cluster) (*Target, error) {
	profile, err := client.LoadProfile(cluster.ClientConfigFile())
	if err != nil {
		return nil, err
	}
	target, err := OpenTarget(ctx, profile)
	if err != nil {
		return nil, err
	}
	target.cluster, target.profileFile = cluster, cluster.ClientConfigFile()
	return target, nil
}

// Close closes the connections. The cluster keeps running.
func (t *Target) Close() error {
	if t.vault != nil {
		return errors.Join(t.vault.Close(), t.control.Close())
	}
	return t.control.Close()
}

// selectGateways returns the gateways that receive traffic. In a local cluster that has gateway-only
// nodes, those are the only ones.
func (t *Target) selectGateways(options CallerOptions) ([]*tessalyv1.Endpoint, error) {
	isStore := map[string]bool{}
	if t.cluster != nil && len(t.cluster.ListNodes(devcluster.RoleStore)) < len(t.endpoints) {
		for _, node := range t.cluster.ListNodes(devcluster.RoleStore) {
			isStore[node.Name] = true
		}
	}
	gateways := slices.DeleteFunc(slices.Clone(t.endpoints), func(endpoint *tessalyv1.Endpoint) bool {
		return isStore[endpoint.Name] ||
			(options.Zone != "" && endpoint.Zone != options.Zone) ||
			(options.GatewayAddress != "" && endpoint.GrpcAddress != options.GatewayAddress)
	})
	if len(gateways) == 0 {
		return nil, fmt.Errorf("%w: no gateway has zone=%q and address=%q among %v", ErrInvalidOptions, options.Zone, options.GatewayAddress, t.endpoints)
	}
	return gateways, nil
}

// buildClientOptions returns the options for an identity that uses the given gateways and prefers zone.
func buildClientOptions(identity client.Options, zone string, gateways ...*tessalyv1.Endpoint) client.Options {
	options := client.Options{TLS: identity.TLS, AdminToken: identity.AdminToken, Zone: zone, RequestTimeout: writeTimeout}
	for _, gateway := range gateways {
		options.Endpoints = append(options.Endpoints, client.Endpoint{Address: gateway.GrpcAddress, Zone: gateway.Zone})
	}
	return options
}

// callNode runs call on a new connection to one node, with the profile's identity.
func (t *Target) callNode(node devcluster.Node, call func(connection *client.Client) error) error {
	connection, err := client.New(client.Options{TLS: t.profile.TLS, Endpoints: []client.Endpoint{{Address: node.GRPCAddress}}})
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := call(connection); err != nil {
		return fmt.Errorf("node=%s: %w", node.Name, err)
	}
	return nil
}

// listNodeStatuses returns no node if the profile lacks the operator certificate that the call needs.
func (t *Target) listNodeStatuses(ctx context.Context) ([]*tessalyv1.NodeStatus, error) {
	status, err := tessalyv1.NewClusterServiceClient(t.control.Connection()).GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
	if err != nil && client.ReasonOf(err) != client.ReasonPermissionDenied {
		return nil, fmt.Errorf("get cluster status: %w", err)
	}
	return status.GetNodes(), nil
}
