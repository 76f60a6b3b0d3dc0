package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/base/dial"
)

const (
	// DefaultLifetime is the validity period of an issued certificate.
	DefaultLifetime = 365 * 24 * time.Hour
	// authorityLifetime is the validity period of a CA certificate.
	authorityLifetime = 10 * DefaultLifetime
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = time.Hour
	// authorityPathPrefix precedes the domain in a CA certificate's URI SAN.
	authorityPathPrefix = "/ca/"
)

// KeyPair is a certificate with its private key.
type KeyPair struct {
	Certificate *x509.Certificate
	key         any
}

// Authority is the CA of one domain of one cluster.
type Authority struct {
	KeyPair
	ClusterID string
	Domain    Domain
}

// Request describes a certificate to issue.
type Request struct {
	// Identity.ClusterID is ignored: a certificate has the cluster ID of its CA.
	Identity Identity
	// Hosts are the DNS names and IP addresses under which standard TLS clients reach a node.
	Hosts []string
	// Lifetime defaults to DefaultLifetime. A certificate expires with its CA at the latest.
	Lifetime time.Duration
}

// NewClusterID returns a random cluster ID.
func NewClusterID() string { return strings.ToLower(rand.Text()[:16]) }

// NewAuthority creates a self-signed CA with a new key.
func NewAuthority(clusterID string, domain Domain) (*Authority, error) {
	if err := ValidateName("cluster_id", clusterID); err != nil {
		return nil, fmt.Errorf("create CA: %w", err)
	}
	template := &x509.Certificate{
		// The random serial number attribute distinguishes the old and the new CA during a rotation.
		Subject:               pkix.Name{CommonName: fmt.Sprintf("Tessaly %s CA", domain), SerialNumber: rand.Text()},
		URIs:                  []*url.URL{{Scheme: uriScheme, Host: clusterID, Path: authorityPathPrefix + string(domain)}},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	pair, err := createKeyPair(template, authorityLifetime, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{KeyPair: *pair, ClusterID: clusterID, Domain: domain}, nil
}

// LoadAuthority reads a CA that KeyPair.WriteFiles wrote.
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	contents, err := Files{CertificateFile: certificateFile, KeyFile: keyFile}.read()
	var pair tls.Certificate
	if err == nil {
		pair, err = tls.X509KeyPair(normalizePEM(contents.certificate), normalizePEM(contents.key))
	}
	if err != nil {
		return nil, fmt.Errorf("load CA %s: %w", certificateFile, err)
	}
	uris := pair.Leaf.URIs
	if !pair.Leaf.IsCA || len(uris) != 1 || !strings.HasPrefix(uris[0].Path, authorityPathPrefix) {
		return nil, fmt.Errorf("load CA %s: is_ca=%t uri_sans=%v, expected a Tessaly CA certificate", certificateFile, pair.Leaf.IsCA, uris)
	}
	return &Authority{
		KeyPair:   KeyPair{Certificate: pair.Leaf, key: pair.PrivateKey},
		ClusterID: uris[0].Host,
		Domain:    Domain(strings.TrimPrefix(uris[0].Path, authorityPathPrefix)),
	}, nil
}

// Issue creates a key and a certificate for a role of the CA's domain.
func (a *Authority) Issue(request Request) (*KeyPair, error) {
	identity := request.Identity
	identity.ClusterID = a.ClusterID
	if err := identity.validate(); err != nil {
		return nil, fmt.Errorf("issue certificate: %w", err)
	}
	if identity.Role.Domain() != a.Domain {
		return nil, fmt.Errorf("issue certificate: role=%q requires the %s CA, not the %s CA", identity.Role, identity.Role.Domain(), a.Domain)
	}
	if request.Lifetime < 0 {
		return nil, fmt.Errorf("issue certificate: lifetime=%s, expected a positive duration", request.Lifetime)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		URIs:                  []*url.URL{identity.encodeURI()},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if identity.Role.isServer() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	} else if len(request.Hosts) > 0 {
		return nil, fmt.Errorf("issue certificate: role=%q is not a server and cannot have hosts=%v", identity.Role, request.Hosts)
	}
	for _, host := range request.Hosts {
		if ip, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
		} else if dial.IsValidHost(strings.TrimPrefix(host, "*.")) {
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(host, "."))
		} else {
			return nil, fmt.Errorf("issue certificate: host=%q, expected one DNS name or IP address, without a port", host)
		}
	}
	if expiry := a.Certificate.NotAfter; !expiry.After(time.Now()) {
		return nil, fmt.Errorf("issue certificate: the CA expired at %s", expiry.Format(time.RFC3339))
	}
	return createKeyPair(template, cmp.Or(request.Lifetime, DefaultLifetime), &a.KeyPair)
}

// createKeyPair signs template with issuer, or with the new key itself if issuer is nil.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *KeyPair) (*KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(lifetime)
	if issuer == nil {
		issuer = &KeyPair{Certificate: template, key: key}
	}
	template.NotAfter = findEarliestExpiry([]*x509.Certificate{template, issuer.Certificate})
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse signed certificate: %w", err)
	}
	return &KeyPair{Certificate: certificate, key: key}, nil
}

// WriteCertificate atomically writes the certificate alone as PEM, creating missing directories.
func (p *KeyPair) WriteCertificate(certificateFile string) error {
	return writePEM(certificateFile, "CERTIFICATE", p.Certificate.Raw, 0o644)
}

// WriteFiles atomically writes each of the two PEM files, creating missing directories. Only the
// owner can read the key.
func (p *KeyPair) WriteFiles(certificateFile, keyFile string) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return fmt.Errorf("encode key: %w", err)
	}
	if err := writePEM(keyFile, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return p.WriteCertificate(certificateFile)
}

func writePEM(path, blockType string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), mode)
}

// FormatFingerprint returns the SHA-256 digest of the certificate's public key as a deny list entry.
// A digest of the whole certificate would not do: an ECDSA signature is malleable, so the holder can
// derive a second valid certificate with another digest.
func FormatFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return fingerprintPrefix + hex.EncodeToString(digest[:])
}

// FormatSerial returns the certificate's serial number as a deny list entry.
func FormatSerial(certificate *x509.Certificate) string {
	return serialPrefix + certificate.SerialNumber.Text(16)
}

// ReadHosts returns the hosts of the certificate in certificateFile, if that is readable and has the role and name of identity.
func ReadHosts(certificateFile string, identity Identity) []string {
	content, _ := os.ReadFile(certificateFile) // Without the file there is no block.
	block, _ := pem.Decode(normalizePEM(string(content)))
	if block == nil {
		return nil
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	if found, err := parseIdentity(certificate); err != nil || found.Role != identity.Role || found.Name != identity.Name {
		return nil
	}
	hosts := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}
