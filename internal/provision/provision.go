// Package provision writes the certificates and configuration files of a live cluster.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
)

const (
	caFileName       = "ca.crt"
	vaultCAFileName  = "vault-ca.crt"
	denyListFileName = "deny-list.txt"
	denyListHeader   = "# Certificates to reject, one per line: serial:HEX or key-sha256:HEX.\n"
	operatorName     = "operator"
)

// ErrInvalidNode means that the description of a node is wrong.
var ErrInvalidNode = errors.New("invalid node")

// Directory is the output directory of InitializeCluster. Its methods return the paths in it.
type Directory string

// CAFile is the certificate of the live CA.
func (d Directory) CAFile() string { return filepath.Join(string(d), caFileName) }

// CAKeyFile is the key of the live CA. No node needs it.
func (d Directory) CAKeyFile() string { return filepath.Join(string(d), "ca.key") }

// DenyListFile is the deny list that every new node starts with.
func (d Directory) DenyListFile() string { return filepath.Join(string(d), denyListFileName) }

// OperatorCertificateFile is the first operator's certificate.
func (d Directory) OperatorCertificateFile() string {
	return filepath.Join(string(d), operatorName+".crt")
}

// OperatorKeyFile is the first operator's key.
func (d Directory) OperatorKeyFile() string { return filepath.Join(string(d), operatorName+".key") }

// ProfileFile is the first operator's client profile.
func (d Directory) ProfileFile() string { return filepath.Join(string(d), "client.toml") }

// NodeDirectory holds everything that the named node's machine needs.
func (d Directory) NodeDirectory(name string) string { return filepath.Join(string(d), "nodes", name) }

// NodeConfigFile is the named node's configuration.
func (d Directory) NodeConfigFile(name string) string {
	return filepath.Join(d.NodeDirectory(name), "node.toml")
}

// LoadAuthority reads the live CA.
func (d Directory) LoadAuthority() (*pki.Authority, error) {
	return pki.LoadAuthority(d.CAFile(), d.CAKeyFile())
}

// Cluster describes a new cluster.
type Cluster struct {
	// ID defaults to a random one.
	ID string
	// Nodes start from config.DefaultNode. InitializeCluster sets the certificate, key, CA and deny list
	// files, and Peers if it is nil. Relative paths are relative to the node's directory.
	Nodes []config.Node
	// Hosts are further names and addresses for every node's certificate, such as a load balancer's.
	Hosts []string
	// VaultCAFile, if set, is copied to each store, which then expects a vault.
	VaultCAFile string
	// ExplicitListeners names the nodes whose listen addresses are not derived from their host.
	ExplicitListeners []string
}

// InitializeCluster writes a new CA, a directory for each node, and an operator's certificate and
// profile. It writes nothing if the description is invalid or the directory already holds a CA.
func InitializeCluster(directory Directory, cluster Cluster) (*pki.Authority, error) {
	nodes, err := completeNodes(cluster, nil)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(nodes, func(node config.Node) bool { return node.HasRole(config.RoleGateway) }) {
		return nil, fmt.Errorf("none of the %d nodes has the role %q", len(nodes), config.RoleGateway)
	}
	for _, path := range []string{directory.CAFile(), directory.CAKeyFile()} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("initialize cluster: %s: %w", path, cmp.Or(err, fs.ErrExist))
		}
	}
	authority, err := pki.NewAuthority(cmp.Or(cluster.ID, pki.NewClusterID()), pki.DomainLive)
	if err != nil {
		return nil, err
	}
	if err := writeNodes(directory, authority, nodes, cluster); err != nil {
		return nil, err
	}
	if err := writeOperator(directory, authority, nodes); err != nil {
		return nil, err
	}
	// The CA is written last, so an interrupted run can be repeated.
	return authority, authority.WriteFiles(directory.CAFile(), directory.CAKeyFile())
}

// PrepareNodes writes the directories of further nodes of an initialized cluster, with the existing nodes
// as their peers. It ignores cluster.ID. cluster.VaultCAFile defaults to that of an existing store.
func PrepareNodes(directory Directory, cluster Cluster) (*pki.Authority, error) {
	authority, err := directory.LoadAuthority()
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory.NodeDirectory(""))
	if err != nil {
		return nil, err
	}
	var existing []config.Node
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		node, err := config.LoadNode(directory.NodeConfigFile(entry.Name()))
		if err != nil {
			return nil, err
		}
		existing = append(existing, *node)
		cluster.VaultCAFile = cmp.Or(cluster.VaultCAFile, node.TLS.VaultCAFile)
	}
	nodes, err := completeNodes(cluster, existing)
	if err != nil {
		return nil, err
	}
	return authority, writeNodes(directory, authority, nodes, cluster)
}

func writeNodes(directory Directory, authority *pki.Authority, nodes []config.Node, cluster Cluster) (err error) {
	var vaultCA []byte
	if cluster.VaultCAFile != "" {
		if _, err := pki.Load(pki.Files{VaultCAFile: cluster.VaultCAFile}); err != nil {
			return err
		}
		if vaultCA, err = os.ReadFile(cluster.VaultCAFile); err != nil {
			return err
		}
	}
	denyList, err := loadDenyList(directory)
	if err != nil {
		return err
	}
	for index := range nodes {
		if err := writeNode(directory, authority, &nodes[index], cluster.Hosts, vaultCA, denyList); err != nil {
			return err
		}
	}
	return nil
}

// loadDenyList returns the content of the directory's deny list, and creates an empty one if there is none.
func loadDenyList(directory Directory) ([]byte, error) {
	content, err := os.ReadFile(directory.DenyListFile())
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	if err := os.MkdirAll(string(directory), 0o700); err != nil {
		return nil, err
	}
	return []byte(denyListHeader), atomicfile.Write(directory.DenyListFile(), []byte(denyListHeader), 0o644)
}

// completeNodes returns validated copies of the new nodes with their TLS files, peers and inherited settings set.
func completeNodes(cluster Cluster, existing []config.Node) ([]config.Node, error) {
	addresses, owners := map[string]string{}, map[string]string{}
	for _, node := range slices.Concat(existing, cluster.Nodes) {
		address := node.AdvertisedAddresses().NodeAddress
		if _, found := addresses[node.Name]; found {
			return nil, fmt.Errorf("%w %q: another node has the same name", ErrInvalidNode, node.Name)
		}
		if owner, found := owners[address]; found {
			return nil, fmt.Errorf("%w %q: node %q also has node_address=%q", ErrInvalidNode, node.Name, owner, address)
		}
		addresses[node.Name], owners[address] = address, node.Name
	}
	nodes := slices.Clone(cluster.Nodes)
	for index := range nodes {
		node := &nodes[index]
		if err := inheritSettings(node, existing); err != nil {
			return nil, err
		}
		if !slices.Contains(cluster.ExplicitListeners, node.Name) {
			if err := inheritListeners(node, existing); err != nil {
				return nil, fmt.Errorf("%w %q: %w", ErrInvalidNode, node.Name, err)
			}
		}
		node.TLS.CertificateFile, node.TLS.KeyFile = "node.crt", "node.key"
		node.TLS.CAFile, node.TLS.DenyListFile = caFileName, denyListFileName
		if cluster.VaultCAFile != "" && node.HasRole(config.RoleStore) {
			node.TLS.VaultCAFile, node.Vault.Expected = vaultCAFileName, true
		}
		if node.Peers == nil {
			node.Peers = addresses
		}
		if err := node.Validate(); err != nil {
			return nil, fmt.Errorf("%w %q: %w", ErrInvalidNode, node.Name, err)
		}
	}
	return nodes, nil
}

// AddLoopbackHosts returns hosts with the names that every node's certificate has. Proxies that verify one
// name for all gateways rely on "localhost".
func AddLoopbackHosts(hosts []string) []string {
	return append([]string{"localhost", "127.0.0.1"}, hosts...)
}

func writeNode(directory Directory, authority *pki.Authority, node *config.Node, extraHosts []string, vaultCA, denyList []byte) error {
	advertised := node.AdvertisedAddresses()
	hosts := AddLoopbackHosts(extraHosts)
	for _, address := range []string{advertised.NodeAddress, advertised.GRPCAddress, advertised.HTTPAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	pair, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleNode, Name: node.Name}, Hosts: hosts})
	if err != nil {
		return err
	}
	locate := func(name string) string { return filepath.Join(directory.NodeDirectory(node.Name), name) }
	if err := pair.WriteFiles(locate(node.TLS.CertificateFile), locate(node.TLS.KeyFile)); err != nil {
		return err
	}
	if node.TLS.VaultCAFile == vaultCAFileName && vaultCA != nil {
		if err := atomicfile.Write(locate(vaultCAFileName), vaultCA, 0o644); err != nil {
			return err
		}
	}
	return errors.Join(
		authority.WriteCertificate(locate(caFileName)),
		atomicfile.Write(locate(denyListFileName), denyList, 0o644),
		config.Write(directory.NodeConfigFile(node.Name), node),
	)
}

func writeOperator(directory Directory, authority *pki.Authority, nodes []config.Node) error {
	pair, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleOperator, Name: operatorName}})
	if err != nil {
		return err
	}
	if err := pair.WriteFiles(directory.OperatorCertificateFile(), directory.OperatorKeyFile()); err != nil {
		return err
	}
	return WriteOperatorProfile(directory, nodes)
}

// WriteOperatorProfile writes the first operator's profile with the gateways among nodes.
func WriteOperatorProfile(directory Directory, nodes []config.Node) error {
	profile := config.Profile{
		CAFile:          caFileName,
		CertificateFile: filepath.Base(directory.OperatorCertificateFile()),
		KeyFile:         filepath.Base(directory.OperatorKeyFile()),
	}
	for _, node := range nodes {
		if node.HasRole(config.RoleGateway) {
			profile.Endpoints = append(profile.Endpoints, config.Endpoint{Address: node.AdvertisedAddresses().GRPCAddress, Zone: node.Zone})
		}
	}
	return config.Write(directory.ProfileFile(), &profile)
}
