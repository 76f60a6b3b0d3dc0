package pki

import (
	"crypto/tls"
	"time"
)

// DiagnosticClientConfig is ClientConfig for any name, and also accepts a server whose certificate has expired but
// passes every other check. It is for a call that sends nothing secret, and whose result is shown as unverified.
func (c *Credentials) DiagnosticClientConfig(role Role) *tls.Config {
	config := c.ClientConfig(role, "")
	verifyCurrent := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verifyCurrent(state)
		if chain := state.PeerCertificates; err != nil && len(chain) > 0 && time.Now().After(chain[0].NotAfter) {
			if identity, expiredErr := c.current.Load().identify(chain, chain[0].NotAfter); expiredErr == nil && identity.Role == role {
				return nil
			}
		}
		return err
	}
	return config
}
