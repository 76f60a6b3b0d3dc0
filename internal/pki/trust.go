package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// maxVerifiedCertificates bounds each cache of verification results.
const maxVerifiedCertificates = 1 << 16

// rejectionLifetime is how long a rejection is cached. It is short, because a certificate may be valid from a later time.
const rejectionLifetime = time.Second

// Files names the PEM files of one process. A CA file may hold several certificates, as it does
// during a rotation. An empty name means that the process has no such file.
type Files struct {
	// CertificateFile and KeyFile are empty only for a client that authenticates with a token.
	CertificateFile string
	KeyFile         string
	LiveCAFile      string
	VaultCAFile     string
	// DenyListFile lists the certificates to reject, one per line.
	DenyListFile string
}

// fileContents holds the content of each of the Files.
type fileContents struct {
	certificate, key, liveCA, vaultCA, denyList string
	// peerDenyList has the entries of SetPeerDenyList.
	peerDenyList string
}

func (f Files) read() (fileContents, error) {
	var errs []error
	readFile := func(path string) string {
		if path == "" {
			return ""
		}
		data, err := os.ReadFile(path)
		errs = append(errs, err)
		return string(data)
	}
	contents := fileContents{
		certificate: readFile(f.CertificateFile), key: readFile(f.KeyFile),
		liveCA: readFile(f.LiveCAFile), vaultCA: readFile(f.VaultCAFile), denyList: readFile(f.DenyListFile),
	}
	return contents, errors.Join(errs...)
}

// trust is the parsed form of one version of the Files.
type trust struct {
	contents fileContents
	// version counts the earlier versions that the process has loaded.
	version uint64
	// certificate and its parsed chain are empty, and identity zero, without a CertificateFile.
	certificate tls.Certificate
	chain       []*x509.Certificate
	identity    Identity
	authorities map[Domain][]*x509.Certificate
	// denied has the entries of ownDenyList and those of the peers.
	denied      denyList
	ownDenyList SharedDenyList

	verifiedMutex sync.RWMutex
	// verified is keyed by the DER encoding of a leaf certificate.
	verified map[string]verification
	// rejected is keyed by a hash of the whole chain, so that a wrong intermediate does not affect the leaf's holder.
	rejected map[[sha256.Size]byte]rejection
}

type rejection struct {
	err  error
	time time.Time
}

type verification struct {
	identity Identity
	expiry   time.Time
	// denyEntries omits those of the CA.
	denyEntries []string
}

func parseTrust(files Files, contents fileContents) (*trust, error) {
	t := &trust{contents: contents, authorities: map[Domain][]*x509.Certificate{}, verified: map[string]verification{}, rejected: map[[sha256.Size]byte]rejection{}}
	var err error
	if t.authorities[DomainLive], err = parseAuthorities(files.LiveCAFile, contents.liveCA); err != nil {
		return nil, err
	}
	if t.authorities[DomainVault], err = parseAuthorities(files.VaultCAFile, contents.vaultCA); err != nil {
		return nil, err
	}
	for _, authority := range t.authorities[DomainVault] {
		if slices.ContainsFunc(t.authorities[DomainLive], authority.Equal) {
			return nil, fmt.Errorf("%s and %s both contain CA %q, expected separate live and vault CAs",
				files.LiveCAFile, files.VaultCAFile, authority.Subject.CommonName)
		}
	}
	if t.denied, err = parseDenyList([]byte(contents.denyList)); err != nil {
		return nil, fmt.Errorf("parse %s: %w", files.DenyListFile, err)
	}
	t.ownDenyList = newSharedDenyList(t.denied)
	peerEntries, _ := parseDenyList([]byte(contents.peerDenyList)) // An entry of a later release must not void the others.
	maps.Copy(t.denied, peerEntries)
	if files.CertificateFile == "" && files.KeyFile == "" {
		return t, nil
	}
	if t.certificate, err = tls.X509KeyPair(normalizePEM(contents.certificate), normalizePEM(contents.key)); err != nil {
		return nil, fmt.Errorf("parse certificate_file=%q and key_file=%q: %w", files.CertificateFile, files.KeyFile, err)
	}
	if t.chain, err = x509.ParseCertificates(slices.Concat(t.certificate.Certificate...)); err != nil {
		return nil, fmt.Errorf("parse %s: %w", files.CertificateFile, err)
	}
	if t.identity, err = parseIdentity(t.certificate.Leaf); err != nil {
		return nil, fmt.Errorf("parse %s: %w", files.CertificateFile, err)
	}
	return t, nil
}

// identify verifies a peer's chain, leaf first. It allocates nothing for a leaf that it has accepted.
func (t *trust) identify(chain []*x509.Certificate, now time.Time) (Identity, error) {
	result, err := t.getVerification(chain, now)
	return result.identity, err
}

func (t *trust) getVerification(chain []*x509.Certificate, now time.Time) (verification, error) {
	if len(chain) == 0 {
		return verification{}, ErrNoCertificate
	}
	leaf := chain[0]
	t.verifiedMutex.RLock()
	result, found := t.verified[string(leaf.Raw)]
	t.verifiedMutex.RUnlock()
	if found && !now.After(result.expiry) {
		return result, nil
	}
	chainKey := hashChain(chain)
	t.verifiedMutex.RLock()
	rejected := t.rejected[chainKey]
	t.verifiedMutex.RUnlock()
	// A caller may ask about an earlier time, to identify a certificate that has expired.
	if age := now.Sub(rejected.time); age >= 0 && age < rejectionLifetime {
		return verification{}, rejected.err
	}

	result, err := t.verify(chain, now)
	t.verifiedMutex.Lock()
	defer t.verifiedMutex.Unlock()
	if err != nil {
		if len(t.rejected) >= maxVerifiedCertificates {
			clear(t.rejected)
		}
		err = fmt.Errorf("reject certificate %q (%s): %w", leaf.Subject.CommonName, FormatSerial(leaf), err)
		t.rejected[chainKey] = rejection{err, now}
		return verification{}, err
	}
	if len(t.verified) >= maxVerifiedCertificates {
		clear(t.verified)
	}
	t.verified[string(leaf.Raw)] = result
	return result, nil
}

func hashChain(chain []*x509.Certificate) (digest [sha256.Size]byte) {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	hash.Sum(digest[:0])
	return digest
}

func (t *trust) verify(chain []*x509.Certificate, now time.Time) (verification, error) {
	identity, err := parseIdentity(chain[0])
	if err != nil {
		return verification{}, err
	}
	verifiedChain, err := t.buildChain(chain, identity.Role, x509.ExtKeyUsageClientAuth, now)
	if err != nil {
		return verification{}, err
	}
	if expected := t.identity.ClusterID; expected != "" && identity.ClusterID != expected {
		return verification{}, fmt.Errorf("cluster_id=%q, expected %q", identity.ClusterID, expected)
	}
	if slices.ContainsFunc(verifiedChain, t.denied.contains) {
		return verification{}, errors.New("the certificate is on the deny list")
	}
	result := verification{identity: identity, expiry: findEarliestExpiry(verifiedChain)}
	for _, certificate := range verifiedChain[:len(verifiedChain)-1] {
		result.denyEntries = append(result.denyEntries, FormatSerial(certificate), FormatFingerprint(certificate))
	}
	return result, nil
}

// buildChain returns a chain from the leaf of presented to a CA of role's domain, in which every certificate allows usage.
func (t *trust) buildChain(presented []*x509.Certificate, role Role, usage x509.ExtKeyUsage, now time.Time) ([]*x509.Certificate, error) {
	chains, err := presented[0].Verify(x509.VerifyOptions{
		Roots:         newPool(t.authorities[role.Domain()]),
		Intermediates: newPool(presented[1:]),
		CurrentTime:   now,
		KeyUsages:     []x509.ExtKeyUsage{usage},
	})
	if err != nil {
		return nil, fmt.Errorf("verify role=%q against the %s CA: %w", role, role.Domain(), err)
	}
	return chains[0], nil
}

// newPool never returns nil, which x509 would take to mean the system's roots.
func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func findEarliestExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
