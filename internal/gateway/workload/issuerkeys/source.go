package issuerkeys

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

const maxDocumentBytes = 1 << 20

// Source is the origin of a federation rule's keys: JWKS if that is set, and otherwise the issuer.
type Source struct {
	Issuer, CACertificates, JWKS string
}

// Validate checks the source without contacting it.
func (s Source) Validate() error {
	if s.JWKS != "" {
		parsed, err := parseKeySet([]byte(s.JWKS))
		if parsed.hasSecret {
			return errors.New("jwks: a key is private or symmetric, expected only public keys")
		} else if err == nil && len(parsed.keys) == 0 {
			return errors.Join(fmt.Errorf(`jwks: "keys" has no signature key of type EC, Ed25519, or RSA with at least %d bits`, minRSABits), parsed.unusable)
		}
		return err
	}
	_, err := s.buildRoots()
	return errors.Join(err, validateURL("issuer", s.Issuer))
}

func validateURL(field, text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil {
		return fmt.Errorf("%s must be an https URL without credentials", field)
	}
	return nil
}

// buildRoots returns a nil pool for the system's certificates.
func (s Source) buildRoots() (roots *x509.CertPool, err error) {
	if s.CACertificates != "" {
		if roots = x509.NewCertPool(); !roots.AppendCertsFromPEM([]byte(s.CACertificates)) || strings.Contains(s.CACertificates, "PRIVATE KEY") {
			err = errors.New("ca_certificates must have PEM certificates, and no private key")
		}
	}
	return roots, err
}

// fetchKeySet follows OpenID Connect Discovery, without redirects.
func (s Source) fetchKeySet(ctx context.Context) ([]byte, error) {
	roots, err := s.buildRoots()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
	defer transport.CloseIdleConnections()
	encoded, err := fetchDocument(ctx, transport, strings.TrimSuffix(s.Issuer, "/")+"/.well-known/openid-configuration")
	if err != nil {
		return nil, err
	}
	var metadata struct {
		Issuer  string `json:"issuer"`
		JWKSURI string `json:"jwks_uri"`
	}
	err = json.Unmarshal(encoded, &metadata)
	if err := errors.Join(err, validateURL("jwks_uri", metadata.JWKSURI)); err != nil {
		return nil, fmt.Errorf("discovery document: %w", err)
	}
	if metadata.Issuer != s.Issuer {
		return nil, fmt.Errorf("discovery document: issuer=%.200q, expected %q", metadata.Issuer, s.Issuer)
	}
	return fetchDocument(ctx, transport, metadata.JWKSURI)
}

func fetchDocument(ctx context.Context, transport http.RoundTripper, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", address, err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status=%d, expected 200", address, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
}
