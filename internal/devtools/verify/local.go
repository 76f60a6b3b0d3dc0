package verify

import (
	"context"
	"crypto/tls"
	"path/filepath"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

const localShardCount = 4

// localConfiguration makes files small, so that a short run rotates log segments, flushes, truncates the log
// and sends snapshots. Timeouts keep their defaults.
var localConfiguration = map[string]any{
	"raft.segment_size":      "128KiB",
	"raft.retained_log_size": "512KiB",
	"store.memtable_size":    "1MiB",
	"store.block_cache_size": "32MiB",
	"store.flush_interval":   "3s",
}

// StartCluster starts a local cluster with a vault in a temporary directory. The caller calls Destroy.
// Options may set the number of nodes, the binary and the progress output.
func StartCluster(ctx context.Context, options devcluster.Options) (*devcluster.Cluster, error) {
	options.ShardCount, options.ZoneRTT, options.ConfigOverrides = localShardCount, devcluster.DefaultZoneRTT, localConfiguration
	options.ConfigureWithBinary = options.Binary != ""
	return devcluster.UpTemporary(ctx, options)
}

// BuildLocalTarget returns the public side of a local cluster. Its gateways have their node names.
func BuildLocalTarget(cluster *devcluster.Cluster) (workload.Target, error) {
	target, err := workload.LoadTarget(cluster.ClientConfigFile(), cluster.VaultClientConfigFile())
	if err != nil {
		return workload.Target{}, err
	}
	target.Gateways, target.NodeCertificates = nil, map[string]tls.Certificate{}
	for _, node := range cluster.ListNodes(devcluster.RoleGateway) {
		target.Gateways = append(target.Gateways, workload.Endpoint{Name: node.Name, Address: node.GRPCAddress, Zone: node.Zone, HTTPAddress: node.HTTPAddress})
		directory := filepath.Dir(node.LogFile)
		target.NodeCertificates[node.Name], err = tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
		if err != nil {
			return workload.Target{}, err
		}
	}
	return target, nil
}
