package pki

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var serverRequest = Request{Identity: Identity{Role: RoleNode, Name: "a1"}, Hosts: []string{"localhost", "a1.registry.test"}}

// issueServerFiles returns a new CA, and a node's certificate with the files that hold both.
func issueServerFiles(t *testing.T) (*Authority, *KeyPair, Files) {
	authority, err := NewAuthority("test", DomainLive)
	require.NoError(t, err)
	pair, err := authority.Issue(serverRequest)
	require.NoError(t, err)
	prefix := filepath.Join(t.TempDir(), "node")
	files := Files{CertificateFile: prefix + ".crt", KeyFile: prefix + ".key", LiveCAFile: prefix + "-ca.crt"}
	require.NoError(t, authority.WriteCertificate(files.LiveCAFile))
	require.NoError(t, pair.WriteFiles(files.CertificateFile, files.KeyFile))
	return authority, pair, files
}

func TestServerAdoptsNoCertificateThatItsCallersReject(t *testing.T) {
	for expected, modify := range map[string]func(*x509.Certificate){
		"serverAuth":            func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
		"digitalSignature":      func(c *x509.Certificate) { c.KeyUsage = x509.KeyUsageKeyAgreement },
		"host=a1.registry.test": func(c *x509.Certificate) { c.DNSNames = []string{"localhost"} },
	} {
		authority, pair, files := issueServerFiles(t)
		credentials, err := Load(files)
		require.NoError(t, err)
		require.NoError(t, credentials.VerifyOwnCertificate())
		credentials.KeepHosts("a1.registry.test:7401", "uncovered.test:7400")

		modify(pair.Certificate)
		pair.Certificate.PublicKey = nil
		renewed, err := createKeyPair(pair.Certificate, time.Hour, &authority.KeyPair)
		require.NoError(t, err)
		require.NoError(t, renewed.WriteFiles(files.CertificateFile, files.KeyFile))
		_, err = credentials.Reload()
		require.ErrorContains(t, err, expected)
		require.True(t, credentials.Status().ReloadFailed)
	}
}

func TestIssueRefusesMalformedHosts(t *testing.T) {
	authority, _, _ := issueServerFiles(t)
	for host, isAccepted := range map[string]bool{
		"*.registry.test": true, "a1.test.": true, "::1": true, "a1,b1": false, "a1 b1": false, "a1:7400": false, "https://a1": false,
	} {
		_, err := authority.Issue(Request{Identity: serverRequest.Identity, Hosts: []string{host}})
		require.Equal(t, isAccepted, err == nil, "host=%q: %v", host, err)
	}
}

func TestExpiryIsBoundedByAnIntermediate(t *testing.T) {
	root, longLived, files := issueServerFiles(t)
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	intermediate, err := createKeyPair(template, time.Hour, &root.KeyPair)
	require.NoError(t, err)
	issuer := &Authority{KeyPair: *intermediate, ClusterID: "test", Domain: DomainLive}
	issued, err := issuer.Issue(serverRequest)
	require.NoError(t, err)
	require.Equal(t, intermediate.Certificate.NotAfter, issued.Certificate.NotAfter)

	var chain []byte
	for _, pair := range []*KeyPair{longLived, intermediate} {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate.Raw})...)
	}
	require.NoError(t, os.WriteFile(files.CertificateFile, chain, 0o600))
	credentials, err := Load(files)
	require.NoError(t, err)
	require.Equal(t, intermediate.Certificate.NotAfter, credentials.Status().Expiries["certificate"])

	issuer.Certificate.NotAfter = time.Now().Add(-time.Minute)
	_, err = issuer.Issue(serverRequest)
	require.ErrorContains(t, err, "the CA expired")
}
