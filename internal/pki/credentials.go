package pki

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// reloadInterval is how often Watch reads the files.
const reloadInterval = time.Second

// ErrNoCertificate means that the peer presented no certificate, as a caller with a token may.
var ErrNoCertificate = errors.New("no client certificate")

// Credentials are one process's certificate, trusted CAs and deny list. The TLS configurations that
// it returns follow every reload. It is safe for concurrent use.
type Credentials struct {
	files   Files
	current atomic.Pointer[trust]
	// reloadMutex also guards servedAddresses.
	reloadMutex     sync.Mutex
	servedAddresses []string
	// peerMutex guards peerDenyLists, and is taken before reloadMutex.
	peerMutex     sync.Mutex
	peerDenyLists map[string]SharedDenyList
	// reloadFailed reports whether the last Reload kept the previous files.
	reloadFailed atomic.Bool
	// connections is the set of open *trackedConnection values.
	connections sync.Map
}

// Load reads and parses the files.
func Load(files Files) (*Credentials, error) {
	c := &Credentials{files: files, peerDenyLists: map[string]SharedDenyList{}}
	if _, err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Identity returns the process's own identity, which no reload changes. It is zero without a
// certificate.
func (c *Credentials) Identity() Identity { return c.current.Load().identity }

// Version increases with every Reload that changes a file.
func (c *Credentials) Version() uint64 { return c.current.Load().version }

// VerifyOwnCertificate reports why a peer with the same CAs and deny list would reject this process.
func (c *Credentials) VerifyOwnCertificate() error {
	return c.current.Load().verifyOwnCertificate()
}

func (t *trust) verifyOwnCertificate() error {
	now := time.Now()
	if _, err := t.identify(t.chain, now); err != nil || !t.identity.Role.isServer() {
		return err
	}
	// Nodes and the Go client verify a server by its identity, but standard TLS clients require these usages.
	if usage := t.chain[0].KeyUsage; usage != 0 && usage&x509.KeyUsageDigitalSignature == 0 {
		return errors.New("the certificate lacks the key usage digitalSignature, so TLS clients would reject it")
	}
	if _, err := t.buildChain(t.chain, t.identity.Role, x509.ExtKeyUsageServerAuth, now); err != nil {
		return fmt.Errorf("the chain does not allow the extended key usage serverAuth, so TLS clients would reject it: %w", err)
	}
	return nil
}

// Reload reads the files and reports whether they changed. After an error the previous version of
// every file stays in effect, except that the new entries of the deny list are added.
func (c *Credentials) Reload() (changed bool, err error) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	defer func() { c.reloadFailed.Store(err != nil) }()

	contents, err := c.files.read()
	if previous := c.current.Load(); previous != nil {
		contents.peerDenyList = previous.contents.peerDenyList
	}
	if err != nil {
		err = fmt.Errorf("load TLS files: %w", err)
	} else if changed, err = c.adoptContents(contents); err == nil {
		return changed, nil
	}
	if previous := c.current.Load(); previous != nil {
		changed, _ = c.adoptContents(previous.addDenyEntries(contents.denyList)) // All of that has been parsed before.
	}
	return changed, err
}

// addDenyEntries returns the contents of t, with the valid entries of denyList that it lacks.
func (t *trust) addDenyEntries(denyList string) fileContents {
	entries, _ := parseDenyList([]byte(denyList)) // Reload reports an invalid line.
	lines := []string{t.contents.denyList}
	for entry := range entries {
		if _, isOwn := slices.BinarySearch(t.ownDenyList.Entries, entry); !isOwn {
			lines = append(lines, entry)
		}
	}
	contents := t.contents
	contents.denyList = strings.Join(lines, "\n")
	return contents
}

// adoptContents requires c.reloadMutex.
func (c *Credentials) adoptContents(contents fileContents) (changed bool, err error) {
	previous := c.current.Load()
	if previous != nil && previous.contents == contents {
		return false, nil
	}
	next, err := parseTrust(c.files, contents)
	if err != nil {
		return false, fmt.Errorf("load TLS files: %w", err)
	}
	if previous != nil {
		if err := checkReplacement(previous, next, c.servedAddresses); err != nil {
			return false, fmt.Errorf("load TLS files: certificate_file=%s: %w", c.files.CertificateFile, err)
		}
		next.version = previous.version + 1
	}
	c.current.Store(next)
	return true, nil
}

// checkReplacement keeps a running process from adopting a certificate, or a server from adopting CAs, that would disconnect it.
func checkReplacement(previous, next *trust, servedAddresses []string) error {
	before, after := previous.identity, next.identity
	if before.ClusterID != after.ClusterID || before.Role != after.Role || before.Name != after.Name {
		return fmt.Errorf("identity=%s cluster_id=%q, expected %s and %q", after, after.ClusterID, before, before.ClusterID)
	}
	if err := checkHosts(previous, next, servedAddresses); err != nil {
		return err
	}
	isServer := after.Role.isServer()
	hasOtherAuthorities := previous.contents.liveCA != next.contents.liveCA || previous.contents.vaultCA != next.contents.vaultCA
	if previous.contents.certificate != next.contents.certificate || isServer && hasOtherAuthorities && previous.verifyOwnCertificate() == nil {
		return next.verifyOwnCertificate()
	}
	return nil
}

// KeepHosts makes a reload refuse a certificate that lacks the host of one of the HOST:PORT addresses, if the current
// certificate has it.
func (c *Credentials) KeepHosts(addresses ...string) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	c.servedAddresses = addresses
}

func checkHosts(previous, next *trust, addresses []string) error {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // No certificate has the empty host.
		if previous.chain[0].VerifyHostname(host) == nil && next.chain[0].VerifyHostname(host) != nil {
			return fmt.Errorf("the certificate lacks the advertised host=%s, so TLS clients would reject it; to change the address, restart", host)
		}
	}
	return nil
}

// Watch reloads the files every second until ctx ends. It also closes each gRPC connection whose
// peer's certificate has been denied, has expired or has lost its CA.
func (c *Credentials) Watch(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	var loggedError string
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		changed, err := c.Reload()
		switch {
		case err == nil:
			loggedError = ""
		case err.Error() != loggedError:
			loggedError = err.Error()
			logger.Error("keeping the previous TLS files", "error", err)
		}
		if changed {
			logger.Info("reloaded TLS files")
		}
		c.closeRejectedConnections(logger)
	}
}

// Identify returns the identity of the peer that presented chain in a completed TLS handshake. It
// applies the current CAs, deny list and time, and is cheap enough to call for every request. An
// empty chain gives ErrNoCertificate. The result's Scopes are shared and must not be modified.
func (c *Credentials) Identify(chain []*x509.Certificate) (Identity, error) {
	return c.current.Load().identify(chain, time.Now())
}

// Validity is the condition under which Identify repeats a successful result.
type Validity struct {
	trust  *trust
	expiry time.Time
	// DenyEntries has each deny list entry that would reject the chain. It must not be modified.
	DenyEntries []string
}

// IdentifyWithValidity is Identify for a caller that retains the result for as long as IsCurrent allows.
func (c *Credentials) IdentifyWithValidity(chain []*x509.Certificate) (Identity, Validity, error) {
	current := c.current.Load()
	result, err := current.getVerification(chain, time.Now())
	return result.identity, Validity{trust: current, expiry: result.expiry, DenyEntries: result.denyEntries}, err
}

// IsCurrent reports whether the chain is unexpired at now, and the CAs and the deny list have not been reloaded.
func (c *Credentials) IsCurrent(validity Validity, now time.Time) bool {
	return validity.trust == c.current.Load() && !now.After(validity.expiry)
}

// IsDenied reports whether the deny list has one of Validity.DenyEntries, which another process may have computed.
func (c *Credentials) IsDenied(entry string) bool { return c.current.Load().denied[entry] }

// IdentifyCaller is Identify for the caller of a gRPC method.
func (c *Credentials) IdentifyCaller(ctx context.Context) (Identity, error) {
	caller, found := peer.FromContext(ctx)
	if !found {
		return Identity{}, ErrNoCertificate
	}
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return c.Identify(info.State.PeerCertificates)
}
