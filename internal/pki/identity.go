// Package pki issues and verifies the certificates of nodes, operators, clients and the vault.
//
// Each certificate has one URI SAN, tessaly://CLUSTER_ID/ROLE/NAME. The live cluster and the vault
// have separate CAs, and a role is accepted only from the CA of its own domain.
package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// Domain is a separately governed set of keys with its own CA.
type Domain string

// The two domains.
const (
	DomainLive  Domain = "live"
	DomainVault Domain = "vault"
)

// Role is what the holder of a certificate may act as.
type Role string

// The roles of the live domain, then those of the vault domain.
const (
	RoleNode          Role = "node"
	RoleGateway       Role = "gateway"
	RoleOperator      Role = "operator"
	RoleClient        Role = "client"
	RoleVaultNode     Role = "vault-node"
	RoleVaultOperator Role = "vault-operator"
	RoleVaultAuditor  Role = "vault-auditor"
)

// Domain returns the domain whose CA may issue the role, or "" for an unknown role.
func (r Role) Domain() Domain {
	switch r {
	case RoleNode, RoleGateway, RoleOperator, RoleClient:
		return DomainLive
	case RoleVaultNode, RoleVaultOperator, RoleVaultAuditor:
		return DomainVault
	default:
		return ""
	}
}

// Identity is what a certificate asserts about its holder.
type Identity struct {
	ClusterID string
	Role      Role
	Name      string
	// Scopes are the reserved scopes of a RoleClient certificate.
	Scopes []string
	// RevocationsPerMinute is the revocation rate limit of a RoleClient certificate. Zero selects the
	// default limit.
	RevocationsPerMinute uint32
	// Copy names the full copy of the history that a RoleVaultNode belongs to.
	Copy string
}

const (
	uriScheme            = "tessaly"
	scopeParameter       = "scope"
	revocationsParameter = "revocations_per_minute"
	copyParameter        = "copy"
)

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9._-]{0,61}[a-z0-9])?$`)

// ValidateName checks a cluster ID or the name of a node, zone, copy, operator or client. The error
// refers to the value as parameter.
func ValidateName(parameter, value string) error {
	if !namePattern.MatchString(value) {
		return fmt.Errorf("%s=%q, expected 1 to 63 characters of a-z, 0-9, '.', '_' and '-' that start and end with a letter or digit",
			parameter, value)
	}
	return nil
}

// String returns "ROLE:NAME".
func (i Identity) String() string { return string(i.Role) + ":" + i.Name }

func (i Identity) validate() error {
	if i.Role.Domain() == "" {
		return fmt.Errorf("role=%q is unknown", i.Role)
	}
	if i.Role != RoleClient && (len(i.Scopes) > 0 || i.RevocationsPerMinute > 0) {
		return fmt.Errorf("role=%q cannot have scopes or a revocation limit, expected role %q", i.Role, RoleClient)
	}
	if i.Role == RoleVaultNode {
		if err := ValidateName("copy", i.Copy); err != nil {
			return err
		}
	}
	if err := ValidateName("cluster_id", i.ClusterID); err != nil {
		return err
	}
	return ValidateName("name", i.Name)
}

func (i Identity) encodeURI() *url.URL {
	query := url.Values{scopeParameter: i.Scopes}
	if i.RevocationsPerMinute > 0 {
		query.Set(revocationsParameter, strconv.FormatUint(uint64(i.RevocationsPerMinute), 10))
	}
	if i.Copy != "" {
		query.Set(copyParameter, i.Copy)
	}
	return &url.URL{Scheme: uriScheme, Host: i.ClusterID, Path: "/" + string(i.Role) + "/" + i.Name, RawQuery: query.Encode()}
}

// parseIdentity reads the URI SAN. It verifies nothing.
func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != uriScheme {
		return Identity{}, fmt.Errorf("uri_sans=%v, expected one %s://CLUSTER_ID/ROLE/NAME", certificate.URIs, uriScheme)
	}
	uri := certificate.URIs[0]
	query, err := url.ParseQuery(uri.RawQuery)
	if err != nil {
		return Identity{}, fmt.Errorf("parse uri_san=%q: %w", uri, err)
	}
	role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	identity := Identity{ClusterID: uri.Host, Role: Role(role), Name: name, Scopes: query[scopeParameter], Copy: query.Get(copyParameter)}
	if query.Has(revocationsParameter) {
		limit, err := strconv.ParseUint(query.Get(revocationsParameter), 10, 32)
		if err != nil {
			return Identity{}, fmt.Errorf("parse %s: %w", revocationsParameter, err)
		}
		identity.RevocationsPerMinute = uint32(limit)
	}
	return identity, identity.validate()
}

// ReadUnverifiedIdentity returns the identity that the caller's own certificate states. Use Credentials.Identify for a peer's.
func ReadUnverifiedIdentity(certificate *x509.Certificate) (Identity, error) {
	return parseIdentity(certificate)
}

// IsMember reports whether the role is that of a gateway or a store.
func (r Role) IsMember() bool { return r == RoleNode || r == RoleGateway }

func (r Role) isServer() bool { return r.IsMember() || r == RoleVaultNode }
