package agent

import (
	"context"
	"crypto/tls"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// checkOwnPermissions fails if the agent's credential can do more than check. A gateway of the first release ignores
// client.Options.CheckOnly.
func checkOwnPermissions(ctx context.Context, registryClient *client.Client, options client.Options) error {
	principal := new(nodepb.Principal)
	if options.AdminToken != "" {
		result, err := registryClient.Check(ctx, options.AdminToken)
		if err != nil {
			return err
		}
		principal.Scopes = result.Scopes
	} else {
		certificate, err := options.TLS.GetClientCertificate(new(tls.CertificateRequestInfo))
		if err != nil {
			return err
		}
		identity, err := pki.ReadUnverifiedIdentity(certificate.Leaf)
		if err != nil {
			return err
		}
		principal.Operator, principal.Scopes = identity.Role == pki.RoleOperator, identity.Scopes
	}
	if access := registry.NewAccess(principal); !access.AllowsOnly(registry.PermissionCheck) {
		return &client.Error{Reason: client.ReasonPermissionDenied, Message: "the agent's credential can do more than check, expected only the scope tessaly:check"}
	}
	return nil
}
