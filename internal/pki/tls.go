package pki

import (
	"crypto/tls"
	"fmt"
	"slices"
)

// NodeServerConfig is for the node listener, which accepts nodes and vault nodes.
func (c *Credentials) NodeServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequireAnyClientCert, RoleNode, RoleGateway, RoleVaultNode)
}

// VaultServerConfig is for the vault's listener, which accepts no certificate of the live CA.
func (c *Credentials) VaultServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequireAnyClientCert, RoleVaultNode, RoleVaultOperator, RoleVaultAuditor)
}

// PublicServerConfig is for the public gRPC and HTTP listeners. A caller may omit its certificate
// and send an admin token instead; a certificate that it does present must be of the live CA.
func (c *Credentials) PublicServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequestClientCert, RoleNode, RoleOperator, RoleClient)
}

// newServerConfig verifies chains in VerifyConnection instead of through ClientCAs, because the
// role selects the CA and the CAs can be reloaded. VerifyConnection also runs for resumed sessions.
func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType, roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientAuth: clientAuth,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 && clientAuth == tls.RequestClientCert {
				return nil
			}
			identity, err := c.Identify(state.PeerCertificates)
			if err == nil && !slices.Contains(roles, identity.Role) {
				return fmt.Errorf("client identity=%s, expected one of the roles %v", identity, roles)
			}
			return err
		},
	}
}

// ClientConfig is for dialing a server with the given role, RoleNode or RoleVaultNode, and name. An
// empty name accepts any server of the cluster with that role. The server is verified by its
// identity and not by its host name, so the dialed address may be that of a proxy.
func (c *Credentials) ClientConfig(role Role, name string) *tls.Config {
	return c.newClientConfig(role, name, func() bool { return false })
}

// MemberClientConfig is ClientConfig for RoleNode, but also accepts RoleGateway in a handshake for which acceptsGateway returns true.
func (c *Credentials) MemberClientConfig(name string, acceptsGateway func() bool) *tls.Config {
	return c.newClientConfig(RoleNode, name, acceptsGateway)
}

func (c *Credentials) newClientConfig(role Role, name string, acceptsGateway func() bool) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection verifies the chain and the identity.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			identity, err := c.Identify(state.PeerCertificates)
			switch {
			case err != nil:
				return err
			case identity.Role != role && (identity.Role != RoleGateway || !acceptsGateway()):
				return fmt.Errorf("server role=%q, expected %q", identity.Role, role)
			case name != "" && identity.Name != name:
				return fmt.Errorf("server name=%q, expected %q", identity.Name, name)
			}
			return nil
		},
	}
}
