package config

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/pki"
)

// Profile tells a client which servers to call and how to authenticate.
type Profile struct {
	// Zone is the client's own zone, whose endpoints it prefers.
	Zone   string `toml:"zone,omitempty"`
	CAFile string `toml:"ca_file" config:"path"`
	// The client authenticates with either a certificate and its key, or an admin token.
	CertificateFile string     `toml:"certificate_file,omitempty" config:"path"`
	KeyFile         string     `toml:"key_file,omitempty" config:"path"`
	TokenFile       string     `toml:"token_file,omitempty" config:"path"`
	Endpoints       []Endpoint `toml:"endpoints"`
	// DiscoverEndpoints adds the gateways that the cluster lists.
	DiscoverEndpoints bool `toml:"discover_endpoints,omitempty"`
}

// Endpoint is the gRPC address of one server.
type Endpoint struct {
	Address string `toml:"address"`
	Zone    string `toml:"zone,omitempty"`
}

// LoadProfile reads a client profile.
func LoadProfile(path string) (*Profile, error) {
	profile := &Profile{}
	if err := Load(path, profile); err != nil {
		return nil, err
	}
	return profile, nil
}

// Validate implements Document.
func (p *Profile) Validate() error {
	switch {
	case len(p.Endpoints) == 0:
		return errors.New("at least one [[endpoints]] table is required")
	case (p.CertificateFile == "") != (p.KeyFile == ""):
		return errors.New("certificate_file and key_file must be set together")
	case (p.CertificateFile == "") == (p.TokenFile == ""):
		return errors.New("exactly one of certificate_file and token_file is required")
	}
	err := requireValue("ca_file", p.CAFile)
	for index, endpoint := range p.Endpoints {
		err = cmp.Or(err, ValidateDialAddress(fmt.Sprintf("endpoints[%d].address", index), endpoint.Address))
	}
	return err
}

// TLSFiles returns the profile's files for pki.Load, with CAFile as the CA of the given domain.
func (p *Profile) TLSFiles(domain pki.Domain) pki.Files {
	files := pki.Files{CertificateFile: p.CertificateFile, KeyFile: p.KeyFile}
	if domain == pki.DomainVault {
		files.VaultCAFile = p.CAFile
	} else {
		files.LiveCAFile = p.CAFile
	}
	return files
}
