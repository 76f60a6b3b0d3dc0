package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/tessaly/registry/internal/devtools/loopback"
	"github.com/tessaly/registry/internal/pki"
)

// Up creates the cluster in options.Directory unless it exists, and starts every stopped node. It
// returns when all gateways are ready and the shard leaders are spread over the stores. On a running
// cluster it also resumes paused nodes and heals the network. If a cluster that was down fails to
// become ready, its processes are killed and its log files stay.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.ConfigureWithBinary {
		return upWithBinary(ctx, &options)
	}
	c, err := openOrCreate(&options)
	if err != nil {
		return nil, err
	}
	c.isDetached = options.Detached
	wasDown := c.Manifest().ProxyPID == 0
	err = c.updateManifest(func(manifest *Manifest) error { return c.startProcesses(manifest, &options) })
	if err == nil {
		err = c.Heal()
	}
	if err == nil {
		options.reportProgress("Waiting for %d nodes and %d shards", len(c.Manifest().Nodes), c.Manifest().ShardCount)
		err = c.bootstrap(ctx, options.VotersPerZone)
	}
	if err == nil {
		return c, nil
	}
	if wasDown {
		err = errors.Join(err, c.updateManifest(func(manifest *Manifest) error { return c.stopProcesses(manifest, syscall.SIGKILL) }))
	}
	return nil, err
}

// UpTemporary is Up in a new temporary directory, which is removed on failure. The caller calls Destroy.
func UpTemporary(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := os.MkdirTemp("", "tessaly-")
	if err != nil {
		return nil, err
	}
	options.Directory = directory
	c, err := Up(ctx, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return c, nil
}

func openOrCreate(options *Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory}
	if _, err := os.Stat(c.getManifestFile()); err == nil {
		if err := c.Refresh(); err != nil {
			return nil, err
		}
		return c, options.checkCompatibility(c)
	}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("%w: directory=%s is not empty and has no cluster.json", ErrInvalidArgument, directory)
	}

	options.reportProgress("Creating a cluster in %s", directory)
	manifest := &Manifest{
		Version: manifestVersion, ClusterID: pki.NewClusterID(),
		Nodes: c.planNodes(options), ShardCount: cmp.Or(options.ShardCount, DefaultShardCount), FirstVotersPerZone: options.VotersPerZone,
	}
	for _, node := range manifest.Nodes {
		if err := os.MkdirAll(c.getNodeDirectory(node.Name), 0o700); err != nil {
			return nil, err
		}
	}
	return c, c.writeManifest(manifest)
}

func (c *Cluster) startProcesses(manifest *Manifest, options *Options) error {
	if manifest.ProxyPID == 0 {
		// Nodes that outlived their proxy have addresses of listeners that no longer exist.
		if err := c.stopNodes(manifest, ListNames(manifest.Nodes), syscall.SIGTERM); err != nil {
			return err
		}
		if err := c.configure(manifest, options); err != nil {
			return err
		}
	}
	for index := range manifest.Nodes {
		node := &manifest.Nodes[index]
		if err := signalProcess(c.getNodeDirectory(node.Name), node.PID, syscall.SIGCONT); err != nil {
			return err
		}
		node.Paused = false
		if err := c.startNode(manifest, node); err != nil {
			return err
		}
	}
	return nil
}

// configure reserves ports, starts the link proxy, and writes all configuration files and profiles.
func (c *Cluster) configure(manifest *Manifest, options *Options) (err error) {
	if manifest.Binary, err = resolveBinary(options.Binary); err != nil {
		return err
	}
	manifest.ZoneRTT, manifest.Environment = options.ZoneRTT, options.Environment
	reservations := new(loopback.Reservations)
	defer reservations.Close()
	for index := range manifest.Nodes {
		if err := reserveNodeAddresses(reservations, &manifest.Nodes[index]); err != nil {
			return err
		}
	}
	addresses, err := c.startProxy(manifest, reservations)
	if err != nil {
		return err
	}
	if err := c.writeVaultConfiguration(manifest, options, addresses); err != nil {
		return err
	}
	return c.writeLiveConfiguration(manifest, options, addresses)
}

func resolveBinary(binary string) (string, error) {
	if binary == "" {
		return os.Executable()
	}
	binary, err := exec.LookPath(binary)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return filepath.Abs(binary)
}
