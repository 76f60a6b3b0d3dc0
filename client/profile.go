package client

import (
	"fmt"
	"os"
	"strings"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
)

// LoadProfile returns the options that a TOML profile describes, with its certificates or admin token
// read. The caller may adjust them before it calls New.
func LoadProfile(path string) (Options, error) {
	profile, err := config.LoadProfile(path)
	if err != nil {
		return Options{}, fmt.Errorf("load profile: %w", err)
	}
	credentials, err := pki.Load(profile.TLSFiles(pki.DomainLive))
	if err != nil {
		return Options{}, fmt.Errorf("load profile %s: %w", path, err)
	}
	options := Options{Zone: profile.Zone, TLS: credentials.ClientConfig(pki.RoleNode, "")}
	for _, endpoint := range profile.Endpoints {
		options.Endpoints = append(options.Endpoints, Endpoint(endpoint))
	}
	if profile.TokenFile != "" {
		content, err := os.ReadFile(profile.TokenFile)
		if err != nil {
			return Options{}, fmt.Errorf("load profile %s: token_file: %w", path, err)
		}
		options.AdminToken = strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
		if _, err := ComputeTokenID(options.AdminToken); err != nil {
			return Options{}, fmt.Errorf("load profile %s: token_file=%s: %w", path, profile.TokenFile, err)
		}
	}
	return options, nil
}
