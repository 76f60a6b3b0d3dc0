package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/keyring"
)

const (
	caFileName       = "vault-ca.crt"
	liveCAFileName   = "live-ca.crt"
	keysFileName     = "keys.json"
	denyListFileName = "deny-list.txt"
	operatorName     = "vault-operator"
)

// Directory is the output directory of Initialize. Its methods return the paths in it.
type Directory string

// CAFile is the certificate of the vault CA, which every store needs.
func (d Directory) CAFile() string { return filepath.Join(string(d), caFileName) }

// CAKeyFile is the key of the vault CA. No node needs it.
func (d Directory) CAKeyFile() string { return filepath.Join(string(d), "vault-ca.key") }

// OperatorCertificateFile is the first vault operator's certificate.
func (d Directory) OperatorCertificateFile() string {
	return filepath.Join(string(d), operatorName+".crt")
}

// OperatorKeyFile is the first vault operator's key.
func (d Directory) OperatorKeyFile() string { return filepath.Join(string(d), operatorName+".key") }

// ProfileFile is the first vault operator's client profile.
func (d Directory) ProfileFile() string { return filepath.Join(string(d), "vault-client.toml") }

// NodeDirectory holds everything that the named node's machine needs.
func (d Directory) NodeDirectory(name string) string { return filepath.Join(string(d), "nodes", name) }

// NodeConfigFile is the named node's configuration.
func (d Directory) NodeConfigFile(name string) string {
	return filepath.Join(d.NodeDirectory(name), "vault.toml")
}

// Deployment describes a new vault.
type Deployment struct {
	// ClusterID pins the vault to one live cluster: every vault certificate carries it.
	ClusterID string
	// Nodes start from DefaultConfig. Relative paths are relative to the node's directory.
	Nodes []Config
	// LiveCAFile, if set, is copied to each node's TLS.CAFile. Otherwise that file must exist by the time the
	// node starts.
	LiveCAFile string
}

// Initialize writes a new vault CA, one keyring per copy, a directory for each node, and an operator's
// certificate and profile. It writes nothing if the description is invalid, and never replaces a CA or a keyring.
func Initialize(directory Directory, deployment Deployment) error {
	for index := range deployment.Nodes {
		if err := deployment.Nodes[index].Validate(); err != nil {
			return fmt.Errorf("vault node %q: %w", deployment.Nodes[index].Name, err)
		}
	}
	for _, path := range []string{directory.CAKeyFile(), directory.CAFile()} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("initialize vault: %s: %w", path, cmp.Or(err, fs.ErrExist))
		}
	}
	if _, err := pki.Load(pki.Files{LiveCAFile: deployment.LiveCAFile}); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(deployment.ClusterID, pki.DomainVault)
	if err != nil {
		return err
	}
	keyrings := map[string]*keyring.Keyring{}
	for index := range deployment.Nodes {
		node := &deployment.Nodes[index]
		zone := node.GetSelf().Zone
		if keyrings[zone] == nil {
			if keyrings[zone], err = keyring.Generate(); err != nil {
				return err
			}
		}
		if err := writeNode(directory, authority, node, keyrings[zone], deployment.LiveCAFile); err != nil {
			return err
		}
	}
	operator, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleVaultOperator, Name: operatorName}})
	if err != nil {
		return err
	}
	return errors.Join(
		operator.WriteFiles(directory.OperatorCertificateFile(), directory.OperatorKeyFile()),
		authority.WriteFiles(directory.CAFile(), directory.CAKeyFile()),
		WriteOperatorProfile(directory, deployment.Nodes),
	)
}

// WriteOperatorProfile writes the first operator's profile. Each endpoint is a node's own entry of its Nodes.
func WriteOperatorProfile(directory Directory, nodes []Config) error {
	profile := config.Profile{
		CAFile:          caFileName,
		CertificateFile: filepath.Base(directory.OperatorCertificateFile()),
		KeyFile:         filepath.Base(directory.OperatorKeyFile()),
	}
	for index := range nodes {
		self := nodes[index].GetSelf()
		profile.Endpoints = append(profile.Endpoints, config.Endpoint{Address: self.Address, Zone: self.Zone})
	}
	return config.Write(directory.ProfileFile(), &profile)
}

func writeNode(directory Directory, authority *pki.Authority, node *Config, keys *keyring.Keyring, liveCAFile string) error {
	locate := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory.NodeDirectory(node.Name), path)
	}
	self := node.GetSelf()
	host, _, _ := net.SplitHostPort(self.Address) // Validate has parsed it.
	pair, err := authority.Issue(pki.Request{
		Identity: pki.Identity{Role: pki.RoleVaultNode, Name: self.Name, Copy: self.Zone}, Hosts: []string{host, "localhost"},
	})
	if err == nil {
		err = os.MkdirAll(directory.NodeDirectory(node.Name), 0o700)
	}
	if err == nil {
		err = keys.Create(locate(node.KeysFile))
	}
	if err == nil && liveCAFile != "" {
		var liveCA []byte
		if liveCA, err = os.ReadFile(liveCAFile); err == nil {
			err = atomicfile.Write(locate(node.TLS.CAFile), liveCA, 0o644)
		}
	}
	if err == nil && node.TLS.DenyListFile != "" {
		err = atomicfile.Write(locate(node.TLS.DenyListFile), nil, 0o644)
	}
	if err != nil {
		return fmt.Errorf("vault node %q: %w", node.Name, err)
	}
	return errors.Join(
		pair.WriteFiles(locate(node.TLS.CertificateFile), locate(node.TLS.KeyFile)),
		authority.WriteCertificate(locate(node.TLS.VaultCAFile)),
		config.Write(directory.NodeConfigFile(node.Name), node),
	)
}
