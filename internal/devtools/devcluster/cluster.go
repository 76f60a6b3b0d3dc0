// Package devcluster runs a three-zone cluster on one machine and injects faults into it.
//
// Each node is a process of the tessaly binary with its own directory, log file and certificate.
// Nodes reach each other only through the link proxy, a further process, while callers connect to
// them directly. All state is in the cluster's directory, so any process can Open a running cluster.
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/vault/setup"
)

// manifestVersion is the format version of cluster.json.
const manifestVersion = 1

// Role is a function of a node.
type Role string

// The roles of nodes.
const (
	RoleGateway Role = "gateway"
	RoleStore   Role = "store"
	RoleVault   Role = "vault"
)

// ErrInvalidArgument marks an error in an option, a directory or a node name.
var ErrInvalidArgument = errors.New("invalid argument")

// Zones lists the zones of every local cluster. The stores of zone-a are a1, a2 and so on, its
// gateway-only nodes are gateway-a1 and so on, and its vault node is vault-a.
var Zones = []string{"zone-a", "zone-b", "zone-c"}

// Node describes one process.
type Node struct {
	Name  string `json:"name"`
	Zone  string `json:"zone"`
	Roles []Role `json:"roles"`
	// PID is zero while the node is stopped.
	PID         int    `json:"pid"`
	GRPCAddress string `json:"grpc_address"`
	HTTPAddress string `json:"http_address"`
	// NodeAddress is the listener for other nodes. On a vault node it equals GRPCAddress.
	NodeAddress   string `json:"node_address"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
	Paused        bool   `json:"paused"`
	// Crashed reports that the last process exited without a signal from this package.
	Crashed bool `json:"crashed"`
}

// HasRole reports whether the node has role.
func (n Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// Manifest is the content of cluster.json. Its paths are absolute.
type Manifest struct {
	Version                 int           `json:"version"`
	Nodes                   []Node        `json:"nodes"`
	CAFile                  string        `json:"ca_file"`
	OperatorCertificateFile string        `json:"operator_certificate_file"`
	OperatorKeyFile         string        `json:"operator_key_file"`
	VaultCAFile             string        `json:"vault_ca_file,omitempty"`
	ClusterID               string        `json:"cluster_id"`
	ShardCount              int           `json:"shard_count"`
	ZoneRTT                 time.Duration `json:"zone_rtt_nanoseconds"`
	Binary                  string        `json:"binary"`
	HasLeases               bool          `json:"has_leases,omitempty"`
	// FirstVotersPerZone applies to the bootstrap. The running cluster's setting may have changed since.
	FirstVotersPerZone int `json:"first_voters_per_zone,omitempty"`
	// Environment is added to the environment of each node.
	Environment  []string      `json:"environment,omitempty"`
	ProxyPID     int           `json:"proxy_pid"`
	ProxyAddress string        `json:"proxy_address"`
	Network      NetworkFaults `json:"network"`
}

func (m *Manifest) findNode(name string) (*Node, error) {
	for index := range m.Nodes {
		if m.Nodes[index].Name == name {
			return &m.Nodes[index], nil
		}
	}
	return nil, fmt.Errorf("%w: node=%q, expected one of %v", ErrInvalidArgument, name, ListNames(m.Nodes))
}

// ListNames returns the names of nodes.
func ListNames(nodes []Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// Cluster controls a local cluster. It is safe for concurrent use, also by several processes.
type Cluster struct {
	directory string
	// isDetached lets the processes that this value starts outlive the current process.
	isDetached bool
	manifest   atomic.Pointer[Manifest]
}

// Open returns the cluster in directory, running or not. Processes that it starts are detached.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, isDetached: true}
	if _, err := os.Stat(c.getManifestFile()); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: directory=%s has no cluster.json; create the cluster with `tessaly dev up`", ErrInvalidArgument, directory)
	}
	if err := c.Refresh(); err != nil {
		return nil, err
	}
	return c, nil
}

// Directory returns the cluster's absolute directory.
func (c *Cluster) Directory() string { return c.directory }

// ClientConfigFile returns the path of the live operator's profile.
func (c *Cluster) ClientConfigFile() string { return provision.Directory(c.directory).ProfileFile() }

// VaultClientConfigFile returns the path of the vault operator's profile.
func (c *Cluster) VaultClientConfigFile() string {
	return setup.Directory(c.directory).ProfileFile()
}

// Manifest returns the description as of this value's last operation. The caller must not modify it.
func (c *Cluster) Manifest() *Manifest { return c.manifest.Load() }

// ListNodes returns the nodes that have role, running or not, ordered by zone.
func (c *Cluster) ListNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.Manifest().Nodes), func(node Node) bool { return !node.HasRole(role) })
}

// GetNode returns the node with the given name.
func (c *Cluster) GetNode(name string) (Node, error) {
	node, err := c.Manifest().findNode(name)
	if err != nil {
		return Node{}, err
	}
	return *node, nil
}

// Refresh rereads cluster.json, and clears the PID of each process that has exited.
func (c *Cluster) Refresh() error {
	return c.updateManifest(func(*Manifest) error { return nil })
}

func (c *Cluster) getManifestFile() string { return filepath.Join(c.directory, "cluster.json") }

func (c *Cluster) getNodeDirectory(name string) string {
	return provision.Directory(c.directory).NodeDirectory(name)
}

// updateManifest runs update on the current manifest under the directory's lock. Every nonzero PID
// that update sees was just verified. The result is saved even if update fails, because it may have
// started or stopped processes by then.
func (c *Cluster) updateManifest(update func(*Manifest) error) error {
	unlock, err := lockFile(filepath.Join(c.directory, "cluster.lock"))
	if err != nil {
		return err
	}
	defer unlock()
	manifest, err := c.readManifest()
	if err != nil {
		return err
	}
	for index := range manifest.Nodes {
		if node := &manifest.Nodes[index]; node.PID != 0 && !isProcessRunning(c.getNodeDirectory(node.Name)) {
			node.PID, node.Paused, node.Crashed = 0, false, true
		}
	}
	if !isProcessRunning(c.getProxyDirectory()) {
		manifest.ProxyPID = 0
	}
	err = update(manifest)
	return errors.Join(err, c.writeManifest(manifest))
}

// updateNode is updateManifest for one node.
func (c *Cluster) updateNode(name string, update func(*Manifest, *Node) error) error {
	return c.updateManifest(func(manifest *Manifest) error {
		node, err := manifest.findNode(name)
		if err != nil {
			return err
		}
		return update(manifest, node)
	})
}

func (c *Cluster) readManifest() (*Manifest, error) {
	content, err := os.ReadFile(c.getManifestFile())
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(content, manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", c.getManifestFile(), err)
	}
	if manifest.Version != manifestVersion {
		return nil, fmt.Errorf("parse %s: version=%d, expected %d", c.getManifestFile(), manifest.Version, manifestVersion)
	}
	return manifest, nil
}

// writeManifest replaces cluster.json atomically, because scripts read it without the lock.
func (c *Cluster) writeManifest(manifest *Manifest) error {
	c.manifest.Store(manifest)
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	temporaryFile := c.getManifestFile() + ".tmp"
	if err := os.WriteFile(temporaryFile, append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryFile, c.getManifestFile())
}
