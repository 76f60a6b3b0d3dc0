package devcluster

import (
	"errors"
	"fmt"
	"syscall"
)

// Provision creates a cluster with the given ID in options.Directory and starts no node. The caller may fill the nodes'
// data directories and replace the vault's keyrings before it calls Up. The CAs and certificates are new.
func Provision(options Options, clusterID string) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	c, err := openOrCreate(&options)
	if err != nil {
		return nil, err
	}
	return c, c.updateManifest(func(manifest *Manifest) error {
		if manifest.CAFile != "" {
			return fmt.Errorf("%w: directory=%s already holds a cluster", ErrInvalidArgument, c.directory)
		}
		manifest.ClusterID = clusterID
		return errors.Join(c.configure(manifest, &options), c.stopProcesses(manifest, syscall.SIGKILL))
	})
}

// SetBinary selects the executable of the nodes that are started from now on, until the cluster is shut down. Running
// nodes and configuration files do not change, as in a rolling upgrade. An empty binary is the current executable.
func (c *Cluster) SetBinary(binary string) error {
	binary, err := resolveBinary(binary)
	if err != nil {
		return err
	}
	return c.updateManifest(func(manifest *Manifest) error {
		manifest.Binary = binary
		return nil
	})
}
