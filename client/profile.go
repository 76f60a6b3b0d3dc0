package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
)

// profileReloadInterval is how often a client reads the files that its profile names.
const profileReloadInterval = time.Second

// profileSource records the files behind the Options of LoadProfile, and the values that they gave.
type profileSource struct {
	credentials *pki.Credentials
	tls         *tls.Config
	// tokenFile and adminToken are empty for a profile with a certificate.
	tokenFile  string
	adminToken string
}

// LoadProfile returns the options that a TOML profile describes, with its certificates or admin token
// read. The caller may adjust them before it calls New.
//
// A client with these options reads the profile's certificate, key, CA and token files every second, and
// reconnects after a change. It does not reload a TLS or AdminToken that the caller has replaced.
func LoadProfile(path string) (Options, error) {
	profile, err := config.LoadProfile(path)
	if err != nil {
		return Options{}, fmt.Errorf("load profile: %w", err)
	}
	source := &profileSource{tokenFile: profile.TokenFile}
	if source.credentials, err = pki.Load(profile.TLSFiles(pki.DomainLive)); err != nil {
		return Options{}, fmt.Errorf("load profile %s: %w", path, err)
	}
	source.tls = source.credentials.MemberClientConfig("", func() bool { return true })
	if source.tokenFile != "" {
		if source.adminToken, err = readTokenFile(source.tokenFile); err != nil {
			return Options{}, fmt.Errorf("load profile %s: %w", path, err)
		}
	}
	options := Options{
		Zone: profile.Zone, DiscoverEndpoints: profile.DiscoverEndpoints, TLS: source.tls, AdminToken: source.adminToken, source: source,
	}
	for _, endpoint := range profile.Endpoints {
		options.Endpoints = append(options.Endpoints, Endpoint(endpoint))
	}
	return options, nil
}

func readTokenFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if _, err := ComputeTokenID(secret); err != nil {
		return "", fmt.Errorf("token_file=%s: %w", path, err)
	}
	return secret, nil
}

// profileReloader keeps one client's connections in step with its profile's files.
type profileReloader struct {
	client                   *Client
	source                   *profileSource
	reloadsTLS, reloadsToken bool
	// tlsVersion and adminToken are what the client's connections use.
	tlsVersion uint64
	adminToken string
}

// newProfileReloader must be called before the client opens a connection.
func newProfileReloader(c *Client) *profileReloader {
	source := c.options.source
	return &profileReloader{
		client: c, source: source, tlsVersion: source.credentials.Version(), adminToken: c.options.AdminToken,
		reloadsTLS:   c.options.TLS == source.tls,
		reloadsToken: source.tokenFile != "" && c.options.AdminToken == source.adminToken,
	}
}

// run reloads until the client closes. It logs an error once, not every second.
func (r *profileReloader) run() {
	var loggedError string
	for wakeup.Sleep(r.client.lifetime, profileReloadInterval) {
		if err := r.reload(); err == nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			r.client.options.Logger.Warn("tessaly client: keeping the previous credentials", "error", err)
		}
	}
}

// reload reconnects if a file has changed. An open connection would keep the previous credential, and its requests
// would fail as unauthenticated once that expires or is denied.
func (r *profileReloader) reload() error {
	tlsVersion, adminToken := r.tlsVersion, r.adminToken
	var tlsErr, tokenErr error
	if r.reloadsTLS {
		// Several clients can share the credentials, and Reload reports a change to only one of them.
		_, tlsErr = r.source.credentials.Reload()
		tlsVersion = r.source.credentials.Version()
	}
	if r.reloadsToken {
		if adminToken, tokenErr = readTokenFile(r.source.tokenFile); tokenErr != nil {
			adminToken = r.adminToken
		}
	}
	if tlsVersion != r.tlsVersion || adminToken != r.adminToken {
		if err := r.client.replaceGateways(adminToken); err != nil {
			return err
		}
		r.tlsVersion, r.adminToken = tlsVersion, adminToken
	}
	return errors.Join(tlsErr, tokenErr)
}

// replaceGateways gives every endpoint new connections, which authenticate with adminToken unless it is empty.
// Outstanding checks and requests are retried on them.
func (c *Client) replaceGateways(adminToken string) error {
	c.routingMutex.Lock()
	defer c.routingMutex.Unlock()
	c.adminToken.Store(&adminToken)
	previous := c.routing.Load().gateways
	endpoints := make([]Endpoint, len(previous))
	for index, g := range previous {
		endpoints[index] = g.endpoint
	}
	return c.installGateways(endpoints, nil)
}
