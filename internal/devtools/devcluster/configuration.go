package devcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/provision"
)

// These are lower than the defaults, so that a small or nearly full laptop can run the demo.
const (
	minimumFreeSpace = 256 * config.MiB
	heapHeadroom     = 16 * config.MiB
)

// writeLiveConfiguration rewrites the configuration of every gateway and store, and the operator's
// profile. The first call also creates the CA and the certificates.
func (c *Cluster) writeLiveConfiguration(manifest *Manifest, options *Options, addresses dialAddresses) error {
	directory := provision.Directory(c.directory)
	var nodeConfigs []config.Node
	for _, node := range manifest.Nodes {
		if !node.HasRole(RoleVault) {
			nodeConfigs = append(nodeConfigs, c.buildNodeConfig(manifest, node, options, addresses[node.Name]))
		}
	}
	if _, err := os.Stat(directory.CAKeyFile()); errors.Is(err, fs.ErrNotExist) {
		if _, err := provision.InitializeCluster(directory, provision.Cluster{ID: manifest.ClusterID, Nodes: nodeConfigs, VaultCAFile: manifest.VaultCAFile}); err != nil {
			return err
		}
	}
	for _, nodeConfig := range nodeConfigs {
		path := directory.NodeConfigFile(nodeConfig.Name)
		provisioned, err := config.LoadNode(path)
		if err != nil {
			return err
		}
		nodeConfig.TLS, nodeConfig.Vault.Expected = provisioned.TLS, provisioned.TLS.VaultCAFile != ""
		if err := applyOverrides(&nodeConfig, options.ConfigOverrides); err != nil {
			return err
		}
		manifest.HasLeases = nodeConfig.RequestsLeases()
		if err := config.Write(path, &nodeConfig); err != nil {
			return err
		}
	}
	manifest.CAFile = directory.CAFile()
	manifest.OperatorCertificateFile, manifest.OperatorKeyFile = directory.OperatorCertificateFile(), directory.OperatorKeyFile()
	return provision.WriteOperatorProfile(directory, nodeConfigs)
}

func (c *Cluster) buildNodeConfig(manifest *Manifest, node Node, options *Options, addresses map[string]string) config.Node {
	nodeConfig := config.DefaultNode()
	nodeConfig.Name, nodeConfig.Zone, nodeConfig.Roles = node.Name, node.Zone, nil
	for _, role := range node.Roles {
		nodeConfig.Roles = append(nodeConfig.Roles, string(role))
	}
	nodeConfig.DataDirectory, nodeConfig.RuntimeDirectory = node.DataDirectory, c.getRuntimeDirectory(node.Name)
	nodeConfig.Listen = config.Addresses{NodeAddress: node.NodeAddress, GRPCAddress: node.GRPCAddress, HTTPAddress: node.HTTPAddress}
	nodeConfig.Peers = map[string]string{}
	for _, peer := range manifest.Nodes {
		if peer.Name != node.Name && !peer.HasRole(RoleVault) {
			nodeConfig.Peers[peer.Name] = addresses[peer.Name]
		}
	}
	// The processes stand for separate hosts, and pausing one does not stop its callers' clocks.
	nodeConfig.Gateway.TrustSameHostCallers = true
	nodeConfig.Store.MinimumFreeSpace, nodeConfig.HeapHeadroom = minimumFreeSpace, heapHeadroom
	nodeConfig.Testing.FaultInjection = true
	nodeConfig.Lease.Enabled = options.EnableLeases
	return nodeConfig
}

// applyOverrides sets each dotted key of overrides in document, and validates the result.
func applyOverrides(document config.Document, overrides map[string]any) error {
	for key, value := range overrides {
		table := value
		path := strings.Split(key, ".")
		for index := len(path) - 1; index >= 0; index-- {
			table = map[string]any{path[index]: table}
		}
		text, err := toml.Marshal(table)
		if err == nil {
			err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(document)
		}
		if _, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
			return fmt.Errorf("%w: unknown configuration key %q", ErrInvalidArgument, key)
		}
		if err != nil {
			return fmt.Errorf("%w: configuration key %q: %w", ErrInvalidArgument, key, err)
		}
	}
	if err := document.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return nil
}
