package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkimetrics"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

var nodeIdentity = pki.Identity{Role: pki.RoleNode, Name: "a1"}

func loadCredentials(t *testing.T, files pki.Files) *pki.Credentials {
	t.Helper()
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	return credentials
}

func issueChain(t *testing.T, authority *pki.Authority, request pki.Request) []*x509.Certificate {
	t.Helper()
	pair, err := authority.Issue(request)
	require.NoError(t, err)
	return []*x509.Certificate{pair.Certificate}
}

// runHandshake returns the errors of both sides, and the certificate that the client saw.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (*x509.Certificate, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	serverErrors := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			_, err = io.WriteString(connection, "x")
			err = errors.Join(err, connection.Close())
		}
		serverErrors <- err
	}()
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", listener.Addr().String(), clientConfig)
	if err != nil {
		return nil, errors.Join(err, <-serverErrors)
	}
	defer connection.Close()
	_, err = io.ReadAll(connection)
	return connection.ConnectionState().PeerCertificates[0], errors.Join(err, <-serverErrors)
}

func TestIdentitySurvivesIssuance(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	verifier := cluster.IssueCredentials(t, nodeIdentity)
	for authority, expected := range map[*pki.Authority]pki.Identity{
		cluster.Live: {
			ClusterID: cluster.ID, Role: pki.RoleClient, Name: "edge", RevocationsPerMinute: 7,
			Scopes: []string{"tessaly:check", "tessaly:read:a/b&scope=tessaly:write"},
		},
		cluster.Vault: {ClusterID: cluster.ID, Role: pki.RoleVaultNode, Name: "vault-a", Copy: "a"},
	} {
		chain := issueChain(t, authority, pki.Request{Identity: expected})
		identity, err := verifier.Identify(chain)
		require.NoError(t, err)
		require.Equal(t, expected, identity)
		require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = verifier.Identify(chain) }))
	}
}

func TestIssueRejectsInvalidRequests(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	for expected, request := range map[string]pki.Request{
		"requires the vault CA": {Identity: pki.Identity{Role: pki.RoleVaultOperator, Name: "x"}},
		`role="root"`:           {Identity: pki.Identity{Role: "root", Name: "x"}},
		`name="a/b"`:            {Identity: pki.Identity{Role: pki.RoleNode, Name: "a/b"}},
		"cannot have scopes":    {Identity: pki.Identity{Role: pki.RoleNode, Name: "x", Scopes: []string{"tessaly:read"}}},
		"cannot have hosts":     {Identity: pki.Identity{Role: pki.RoleClient, Name: "x"}, Hosts: []string{"localhost"}},
		"lifetime=-1s":          {Identity: nodeIdentity, Lifetime: -time.Second},
	} {
		_, err := cluster.Live.Issue(request)
		require.ErrorContains(t, err, expected)
	}
}

func TestRoleCountsOnlyFromItsOwnCAAndCluster(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	verifier := cluster.IssueCredentials(t, nodeIdentity)
	// Each copy has a trusted key, but issues what that key must not.
	liveAsVault, vaultAsLive, otherID := *cluster.Live, *cluster.Vault, *cluster.Live
	liveAsVault.Domain, vaultAsLive.Domain, otherID.ClusterID = pki.DomainVault, pki.DomainLive, "other"
	for _, test := range []struct {
		authority *pki.Authority
		request   pki.Request
		expected  string
	}{
		{&liveAsVault, pki.Request{Identity: pki.Identity{Role: pki.RoleVaultOperator, Name: "x"}}, "against the vault CA"},
		{&vaultAsLive, pki.Request{Identity: pki.Identity{Role: pki.RoleOperator, Name: "x"}}, "against the live CA"},
		{&otherID, pki.Request{Identity: nodeIdentity}, `cluster_id="other"`},
		{pkitest.NewCluster(t).Live, pki.Request{Identity: nodeIdentity}, "unknown authority"},
		{cluster.Live, pki.Request{Identity: nodeIdentity, Lifetime: time.Nanosecond}, "expired"},
	} {
		_, err := verifier.Identify(issueChain(t, test.authority, test.request))
		require.ErrorContains(t, err, test.expected)
	}
	_, err := verifier.Identify(nil)
	require.ErrorIs(t, err, pki.ErrNoCertificate)
}

func TestAcceptedCertificateExpires(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	verifier := cluster.IssueCredentials(t, nodeIdentity)
	chain := issueChain(t, cluster.Live, pki.Request{Identity: nodeIdentity, Lifetime: 2 * time.Second})
	require.Eventually(t, func() bool {
		_, err := verifier.Identify(chain)
		return err != nil
	}, time.Minute, 50*time.Millisecond)
}

func TestListenersAcceptOnlyTheirRoles(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	node := cluster.IssueCredentials(t, nodeIdentity)
	vaultNode := cluster.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "v1", Copy: "a"})
	files := cluster.IssueFiles(t, nodeIdentity)
	callers := map[pki.Role]*pki.Credentials{
		pki.RoleNode: node, pki.RoleVaultNode: vaultNode,
		"": loadCredentials(t, pki.Files{LiveCAFile: files.LiveCAFile, VaultCAFile: files.VaultCAFile}),
	}
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleClient, pki.RoleVaultOperator} {
		callers[role] = cluster.IssueCredentials(t, pki.Identity{Role: role, Name: "caller"})
	}
	for _, listener := range []struct {
		config     *tls.Config
		serverRole pki.Role
		expected   []pki.Role
	}{
		{node.NodeServerConfig(), pki.RoleNode, []pki.Role{pki.RoleNode, pki.RoleVaultNode}},
		{node.PublicServerConfig(), pki.RoleNode, []pki.Role{"", pki.RoleNode, pki.RoleOperator, pki.RoleClient}},
		{vaultNode.VaultServerConfig(), pki.RoleVaultNode, []pki.Role{pki.RoleVaultNode, pki.RoleVaultOperator}},
	} {
		var accepted []pki.Role
		for role, caller := range callers {
			if _, err := runHandshake(t, listener.config, caller.ClientConfig(listener.serverRole, "")); err == nil {
				accepted = append(accepted, role)
			}
		}
		require.ElementsMatch(t, listener.expected, accepted)
	}
}

func TestClientVerifiesServer(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	node := cluster.IssueCredentials(t, nodeIdentity)
	operator := cluster.IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "a1"})

	_, err := runHandshake(t, node.PublicServerConfig(), operator.ClientConfig(pki.RoleNode, "b1"))
	require.ErrorContains(t, err, `server name="a1", expected "b1"`)
	_, err = runHandshake(t, operator.PublicServerConfig(), node.ClientConfig(pki.RoleNode, "a1"))
	require.ErrorContains(t, err, `server role="operator"`)

	roots := x509.NewCertPool()
	roots.AddCert(cluster.Live.Certificate)
	_, err = runHandshake(t, node.PublicServerConfig(), &tls.Config{RootCAs: roots})
	require.NoError(t, err, "a standard client verifies the host")
	_, err = runHandshake(t, node.PublicServerConfig(), &tls.Config{RootCAs: roots, MaxVersion: tls.VersionTLS12})
	require.ErrorContains(t, err, "protocol version")
}

func TestReloadAdoptsOnlyValidFiles(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, nodeIdentity)
	server := loadCredentials(t, files)
	serverConfig := server.NodeServerConfig()
	clientConfig := cluster.IssueCredentials(t, nodeIdentity).ClientConfig(pki.RoleNode, "a1")
	replaceCertificate := func(authority *pki.Authority, identity pki.Identity) (*x509.Certificate, error) {
		pair, err := authority.Issue(pki.Request{Identity: identity})
		require.NoError(t, err)
		require.NoError(t, pair.WriteFiles(files.CertificateFile, files.KeyFile))
		_, err = server.Reload()
		return pair.Certificate, err
	}

	expected, err := replaceCertificate(cluster.Live, nodeIdentity)
	require.NoError(t, err)
	_, err = replaceCertificate(cluster.Live, pki.Identity{Role: pki.RoleNode, Name: "b1"})
	require.ErrorContains(t, err, "expected node:a1")
	untrusted, err := pki.NewAuthority(cluster.ID, pki.DomainLive)
	require.NoError(t, err)
	_, err = replaceCertificate(untrusted, nodeIdentity)
	require.ErrorContains(t, err, "unknown authority")
	require.NoError(t, os.WriteFile(files.KeyFile, []byte("partial"), 0o600))
	_, err = server.Reload()
	require.ErrorContains(t, err, files.KeyFile)

	served, err := runHandshake(t, serverConfig, clientConfig)
	require.NoError(t, err)
	require.True(t, expected.Equal(served))
	require.True(t, server.Status().ReloadFailed)
	require.Equal(t, expected.NotAfter, server.Status().Expiries["certificate"])

	metrics := prometheus.NewPedanticRegistry()
	metrics.MustRegister(pkimetrics.NewCollector(server))
	families, err := metrics.Gather()
	require.NoError(t, err)
	require.Len(t, families[0].Metric, 3, "one expiry for the certificate and each CA")
	require.EqualValues(t, 1, families[1].Metric[0].Gauge.GetValue())
}

func TestCARotation(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, operatorIdentity)
	verifier := loadCredentials(t, files)
	next, err := pki.NewAuthority(cluster.ID, pki.DomainLive)
	require.NoError(t, err)
	nextFile := filepath.Join(t.TempDir(), "next.crt")
	require.NoError(t, next.WriteCertificate(nextFile))
	oldPEM, err := os.ReadFile(files.LiveCAFile)
	require.NoError(t, err)
	nextPEM, err := os.ReadFile(nextFile)
	require.NoError(t, err)
	oldChain, nextChain := issueChain(t, cluster.Live, pki.Request{Identity: nodeIdentity}), issueChain(t, next, pki.Request{Identity: nodeIdentity})

	for _, step := range []struct {
		bundle                         string
		loads, acceptsOld, acceptsNext bool
	}{
		{string(oldPEM) + string(nextPEM), true, true, true},
		{string(oldPEM) + string(nextPEM[:100]), false, true, true},
		{string(nextPEM), true, false, true},
	} {
		require.NoError(t, os.WriteFile(files.LiveCAFile, []byte(step.bundle), 0o600))
		_, reloadErr := verifier.Reload()
		_, oldErr := verifier.Identify(oldChain)
		_, nextErr := verifier.Identify(nextChain)
		require.Equal(t, []bool{step.loads, step.acceptsOld, step.acceptsNext}, []bool{reloadErr == nil, oldErr == nil, nextErr == nil})
	}
}

func TestDenyList(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, nodeIdentity)
	files.DenyListFile = filepath.Join(t.TempDir(), "deny-list.txt")
	require.NoError(t, os.WriteFile(files.DenyListFile, nil, 0o600))
	verifier := loadCredentials(t, files)
	request := pki.Request{Identity: pki.Identity{Role: pki.RoleOperator, Name: "x"}}
	stolen, other := issueChain(t, cluster.Live, request), issueChain(t, cluster.Live, request)
	_, err := verifier.Identify(stolen)
	require.NoError(t, err)

	for _, content := range []string{
		pki.FormatSerial(stolen[0]),
		"\uFEFF# comment\r\n" + strings.ToUpper(pki.FormatFingerprint(stolen[0])) + " # stolen\r\n",
		"serial:00:" + stolen[0].SerialNumber.Text(16),
		"not an entry",
	} {
		require.NoError(t, os.WriteFile(files.DenyListFile, []byte(content), 0o600))
		if _, err := verifier.Reload(); err != nil {
			require.Equal(t, "not an entry", content)
			require.ErrorContains(t, err, "line 1")
		}
		_, err = verifier.Identify(stolen)
		require.ErrorContains(t, err, "deny list")
		_, err = verifier.Identify(other)
		require.NoError(t, err)
	}
}

func TestValidityEndsAtExpiryAndReload(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, nodeIdentity)
	files.DenyListFile = filepath.Join(t.TempDir(), "deny-list.txt")
	require.NoError(t, os.WriteFile(files.DenyListFile, nil, 0o600))
	verifier := loadCredentials(t, files)
	chain := issueChain(t, cluster.Live, pki.Request{Identity: pki.Identity{Role: pki.RoleOperator, Name: "x"}})
	_, validity, err := verifier.IdentifyWithValidity(chain)
	require.NoError(t, err)
	require.True(t, verifier.IsCurrent(validity, time.Now()))
	require.False(t, verifier.IsCurrent(validity, chain[0].NotAfter.Add(time.Nanosecond)))

	require.NoError(t, os.WriteFile(files.DenyListFile, []byte(pki.FormatSerial(chain[0])), 0o600))
	_, err = verifier.Reload()
	require.NoError(t, err)
	require.False(t, verifier.IsCurrent(validity, time.Now()))
	_, validity, err = verifier.IdentifyWithValidity(chain)
	require.ErrorContains(t, err, "deny list")
	require.False(t, verifier.IsCurrent(validity, time.Now()))
}

func TestFiles(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	certificateFile, keyFile := filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "ca.key")
	require.NoError(t, cluster.Vault.WriteFiles(certificateFile, keyFile))
	info, err := os.Stat(keyFile)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())

	loaded, err := pki.LoadAuthority(certificateFile, keyFile)
	require.NoError(t, err)
	require.Equal(t, cluster.ID, loaded.ClusterID)
	require.Equal(t, pki.DomainVault, loaded.Domain)

	leaf := cluster.IssueFiles(t, nodeIdentity)
	_, err = pki.LoadAuthority(leaf.CertificateFile, leaf.KeyFile)
	require.ErrorContains(t, err, "is_ca=false")
	_, err = pki.Load(pki.Files{LiveCAFile: certificateFile, VaultCAFile: certificateFile})
	require.ErrorContains(t, err, "separate live and vault CAs")
}
