package devcluster

import (
	"errors"
	"io/fs"
	"os"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/vault/setup"
)

// writeVaultConfiguration rewrites the configuration of every vault node, and the vault operator's
// profile. The first call also creates the vault's CA, keys and certificates.
func (c *Cluster) writeVaultConfiguration(manifest *Manifest, options *Options, addresses dialAddresses) error {
	directory := setup.Directory(c.directory)
	var vaultConfigs []setup.Config
	for _, node := range manifest.Nodes {
		if node.HasRole(RoleVault) {
			vaultConfig := c.buildVaultConfig(manifest, node, addresses[node.Name])
			if err := applyOverrides(&vaultConfig, options.VaultConfigOverrides); err != nil {
				return err
			}
			vaultConfigs = append(vaultConfigs, vaultConfig)
		}
	}
	if len(vaultConfigs) == 0 {
		return nil
	}
	manifest.VaultCAFile = directory.CAFile()
	if _, err := os.Stat(directory.CAKeyFile()); errors.Is(err, fs.ErrNotExist) {
		return setup.Initialize(directory, setup.Deployment{ClusterID: manifest.ClusterID, Nodes: vaultConfigs})
	}
	for _, vaultConfig := range vaultConfigs {
		if err := config.Write(directory.NodeConfigFile(vaultConfig.Name), &vaultConfig); err != nil {
			return err
		}
	}
	return setup.WriteOperatorProfile(directory, vaultConfigs)
}

func (c *Cluster) buildVaultConfig(manifest *Manifest, node Node, addresses map[string]string) setup.Config {
	vaultConfig := setup.DefaultConfig()
	vaultConfig.Name, vaultConfig.DataDirectory = node.Name, node.DataDirectory
	vaultConfig.MinimumFreeSpace = minimumFreeSpace
	vaultConfig.Listen = setup.Listen{GRPCAddress: node.GRPCAddress, HTTPAddress: node.HTTPAddress}
	vaultConfig.TLS.CAFile = provision.Directory(c.directory).CAFile()
	vaultConfig.Stores = map[string]string{}
	for _, peer := range manifest.Nodes {
		switch {
		case peer.Name == node.Name:
			vaultConfig.Nodes = append(vaultConfig.Nodes, setup.Member{Name: peer.Name, Zone: peer.Zone, Address: peer.GRPCAddress})
		case peer.HasRole(RoleVault):
			vaultConfig.Nodes = append(vaultConfig.Nodes, setup.Member{Name: peer.Name, Zone: peer.Zone, Address: addresses[peer.Name]})
		case peer.HasRole(RoleStore):
			vaultConfig.Stores[peer.Name] = addresses[peer.Name]
		}
	}
	return vaultConfig
}
