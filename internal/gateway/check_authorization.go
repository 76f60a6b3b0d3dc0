package gateway

import (
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// The requests that present one admin token share its check. A check for the arrival time T is proven by a round that was sent after
// T, and reads the index later still. Every request that arrived by T was waiting at that instant, and could have made the same
// check itself, so the result is as current for it. See journal/single-check-cost.md.

// parseAdminToken lets tryAuthorizeChecks use an ID. A malformed token has none, and is refused by its own check.
func (c *caller) parseAdminToken() {
	if token.HasNativePrefix(c.adminToken) {
		id, err := token.Parse(c.adminToken)
		c.adminTokenID, c.hasAdminTokenID = id, err == nil
	}
}

// tryAuthorizeChecks returns the caller's access, if it includes checks. If isDecided is false, a.check must be
// submitted, and its result passed to authorizeToken.
func (a *tokenAttempt) tryAuthorizeChecks(c *caller, arrival freshness.Instant, sendTime int64) (access *registry.Access, isDecided bool, err error) {
	if c.adminToken == "" {
		access, err = c.authorizeCertificate(time.Unix(0, arrival.Wall))
		return access, true, err
	}
	if shared := a.findSharedAccess(c, arrival.Monotonic); shared != nil {
		return &shared.access, true, c.requireCheckPermission(&shared.access)
	}
	if !a.tryNow(c, arrival, sendTime) {
		return nil, false, nil
	}
	access, err = c.authorizeToken(&a.check)
	return access, true, err
}

// findSharedAccess returns nil unless a check that covers arrival has found the admin token valid. It makes that check if none has.
func (a *tokenAttempt) findSharedAccess(c *caller, arrival time.Duration) *cachedAccess {
	if !c.hasAdminTokenID {
		return nil
	}
	g := c.gateway
	if entry := g.accessCache.findEntry(principalKey{tokenID: c.adminTokenID}); entry != nil && entry.coversArrival(arrival) {
		return entry
	}
	// The barrier only suggests the time. The shard decides whether a round proves it.
	latestArrival := g.prober.barrier.GetCompletedTime() - 1
	if latestArrival < arrival {
		return nil
	}
	// Expiry is decided by the current time, which follows every covered arrival. A lease would cover only one send time.
	a.check.begin(g, nil, g.readClocks(), 0)
	a.check.arrival.Monotonic, a.check.sendTime, a.check.response = latestArrival, 0, &a.response
	if !a.check.tryID(c.adminTokenID) || requireValidToken(&a.check) != nil {
		return nil
	}
	entry := g.getTokenAccess(&a.check)
	entry.coverArrivalsThrough(latestArrival)
	return entry
}

func (c *caller) authorizeToken(finished *check) (*registry.Access, error) {
	if err := requireValidToken(finished); err != nil {
		return nil, err
	}
	access := &c.gateway.getTokenAccess(finished).access
	return access, c.requireCheckPermission(access)
}

// getTokenAccess takes a check that has found an admin token valid.
func (g *Gateway) getTokenAccess(finished *check) *cachedAccess {
	return g.accessCache.getEntry(principalKey{tokenID: finished.id}, finished.response.GetScopes(),
		func() *nodepb.Principal { return buildTokenPrincipal(finished) })
}

// certificateAuthorization is a result of authorizeCertificate that allowed checks.
type certificateAuthorization struct {
	access   *registry.Access
	validity pki.Validity
}

func (c *caller) authorizeCertificate(now time.Time) (*registry.Access, error) {
	if c.lastAuthorization != nil {
		if last := c.lastAuthorization.Load(); last != nil && c.gateway.options.Credentials.IsCurrent(last.validity, now) {
			return last.access, nil
		}
	}
	identity, validity, err := c.verifyCertificate()
	if err != nil {
		return nil, err
	}
	access := &c.gateway.accessCache.getEntry(principalKey{role: identity.Role, name: identity.Name}, identity.Scopes,
		func() *nodepb.Principal { return buildCertificatePrincipal(identity) }).access
	err = c.requireCheckPermission(access)
	if err == nil && c.lastAuthorization != nil {
		c.lastAuthorization.Store(&certificateAuthorization{access: access, validity: validity})
	}
	return access, err
}

func (c *caller) requireCheckPermission(access *registry.Access) error {
	if c.isCheckOnly && !access.AllowsOnly(registry.PermissionCheck) {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
			"principal=%q can do more than check, expected a credential with only the scope %s", access.GetPrincipalName(), registry.PermissionCheck)
	}
	if access.AllowsAny(registry.PermissionCheck) {
		return nil
	}
	return c.gateway.metrics.denials.recordError(access.GetPrincipalName(), access.RequireAny(registry.PermissionCheck))
}
