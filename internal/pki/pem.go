package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
)

// normalizePEM removes comment lines, indentation and the byte order mark of each concatenated file. pem.Decode silently
// skips a block whose first line starts with one of the last two.
func normalizePEM(content string) []byte {
	var normalized []byte
	for line := range strings.Lines(content) {
		if line = strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF")); !strings.HasPrefix(line, "#") {
			normalized = append(append(normalized, line...), '\n')
		}
	}
	return normalized
}

// parseAuthorities rejects an unreadable block and trailing data, so that a damaged or partly written bundle drops no CA.
func parseAuthorities(path, content string) ([]*x509.Certificate, error) {
	if path == "" {
		return nil, nil
	}
	var authorities []*x509.Certificate
	normalized := normalizePEM(content)
	block, rest := pem.Decode(normalized)
	for ; block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("parse %s: certificate %d: %w", path, len(authorities)+1, err)
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 || len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("parse %s: certificate_count=%d with %d unparsed bytes, expected only PEM certificates and # comments", path, len(authorities), len(rest))
	}
	if blockCount := max(bytes.Count(normalized, []byte("-BEGIN ")), bytes.Count(normalized, []byte("-END "))); blockCount != len(authorities) {
		return nil, fmt.Errorf("parse %s: only certificate_count=%d of block_count=%d are readable PEM", path, len(authorities), blockCount)
	}
	return authorities, nil
}

// LoadCertificatePool reads a CA bundle of another system.
func LoadCertificatePool(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(normalizePEM(string(content))) {
		return nil, fmt.Errorf("parse %s: no PEM certificate", path)
	}
	return pool, nil
}
