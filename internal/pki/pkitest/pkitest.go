// Package pkitest issues certificates for tests.
package pkitest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
)

// Cluster holds the two CAs of a test cluster.
type Cluster struct {
	ID          string
	Live, Vault *pki.Authority
}

// NewCluster creates both CAs under a new cluster ID.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	id := pki.NewClusterID()
	live, err := pki.NewAuthority(id, pki.DomainLive)
	require.NoError(t, err)
	vault, err := pki.NewAuthority(id, pki.DomainVault)
	require.NoError(t, err)
	return &Cluster{ID: id, Live: live, Vault: vault}
}

// IssueFiles writes a certificate for identity and both CA certificates to a temporary directory.
func (c *Cluster) IssueFiles(t testing.TB, identity pki.Identity) pki.Files {
	t.Helper()
	authority, request := c.Live, pki.Request{Identity: identity}
	if identity.Role.Domain() == pki.DomainVault {
		authority = c.Vault
	}
	if identity.Role.IsMember() || identity.Role == pki.RoleVaultNode {
		request.Hosts = []string{"127.0.0.1", "localhost"}
	}
	pair, err := authority.Issue(request)
	require.NoError(t, err)

	directory := t.TempDir()
	files := pki.Files{
		CertificateFile: filepath.Join(directory, "own.crt"),
		KeyFile:         filepath.Join(directory, "own.key"),
		LiveCAFile:      filepath.Join(directory, "ca.crt"),
		VaultCAFile:     filepath.Join(directory, "vault-ca.crt"),
	}
	require.NoError(t, pair.WriteFiles(files.CertificateFile, files.KeyFile))
	require.NoError(t, c.Live.WriteCertificate(files.LiveCAFile))
	require.NoError(t, c.Vault.WriteCertificate(files.VaultCAFile))
	return files
}

// IssueCredentials returns loaded credentials for identity that trust both CAs.
func (c *Cluster) IssueCredentials(t testing.TB, identity pki.Identity) *pki.Credentials {
	t.Helper()
	credentials, err := pki.Load(c.IssueFiles(t, identity))
	require.NoError(t, err)
	return credentials
}
