package issuerkeys

import (
	"context"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

const (
	maxDocumentBytes = 1 << 20
	minRSABits       = 2048
)

// Source is the origin of a federation rule's keys: JWKS if that is set, and otherwise the issuer.
type Source struct {
	Issuer, CACertificates, JWKS string
}

// Validate checks the source without contacting it.
func (s Source) Validate() error {
	if s.JWKS != "" {
		keys, hasSecret, err := parseKeySet([]byte(s.JWKS))
		if hasSecret {
			return errors.New("jwks: a key is private or symmetric, expected only public keys")
		} else if err == nil && len(keys) == 0 {
			return fmt.Errorf(`jwks: "keys" has no signature key of type EC, Ed25519, or RSA with at least %d bits`, minRSABits)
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

// parseKeySet returns the public signature keys, which may be none. It skips those of unknown types, as RFC 7517 section 5 advises.
func parseKeySet(encoded []byte) (keys []jose.JSONWebKey, hasSecret bool, err error) {
	var set struct{ Keys json.RawMessage }
	if err := json.Unmarshal(encoded, &set); err != nil {
		return nil, false, fmt.Errorf("jwks: %w", err)
	}
	// Issuers that are written in Go encode an empty array as null.
	var encodedKeys []json.RawMessage
	if json.Unmarshal(set.Keys, &encodedKeys) != nil {
		return nil, false, errors.New(`jwks: "keys" is missing or has another type, expected an array`)
	}
	for _, encodedKey := range encodedKeys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encodedKey) != nil {
			continue
		}
		if !key.IsPublic() {
			// A published private key can forge the signatures of its public key, so none counts.
			return nil, true, nil
		}
		if rsaKey, isRSA := key.Key.(*rsa.PublicKey); key.Use != "enc" && (!isRSA || rsaKey.N.BitLen() >= minRSABits) {
			keys = append(keys, key)
		}
	}
	return keys, false, nil
}

// fetchKeys succeeds for a key set without a usable key, because that withdraws the earlier ones.
func (s Source) fetchKeys(ctx context.Context) ([]jose.JSONWebKey, error) {
	encoded, err := s.fetchKeySet(ctx)
	if err != nil {
		return nil, err
	}
	keys, _, err := parseKeySet(encoded)
	return keys, err
}

// fetchKeySet follows OpenID Connect Discovery, without redirects.
func (s Source) fetchKeySet(ctx context.Context) ([]byte, error) {
	if s.JWKS != "" {
		return []byte(s.JWKS), nil
	}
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
