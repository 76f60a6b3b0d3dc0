package gateway

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// caller is the credential that a request or stream presented. Its validity is decided on every use, so a
// revoked token or denied certificate loses access on open streams too.
type caller struct {
	gateway *Gateway
	// adminToken takes precedence over certificates.
	adminToken   string
	certificates []*x509.Certificate
	// adminTokenID and hasAdminTokenID are set by parseAdminToken.
	adminTokenID    token.ID
	hasAdminTokenID bool
	// hasOwnAddress is true if the connection comes from the gateway's host, and hasOtherKernel if the caller's boot ID
	// says that it runs elsewhere.
	hasOwnAddress, hasOtherKernel bool
	// isCheckOnly is set if the caller has asked to be denied a credential with other permissions.
	isCheckOnly bool
	// lastAuthorization is shared by the requests of one connection, or nil.
	lastAuthorization *atomic.Pointer[certificateAuthorization]
}

func newUnauthenticatedError(format string, args ...any) error {
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, format, args...)
}

func (g *Gateway) identifyGRPCCaller(ctx context.Context) (*caller, error) {
	identified := &caller{gateway: g}
	return identified, identified.readContext(ctx)
}

func (c *caller) readContext(ctx context.Context) error {
	c.readPeer(ctx)
	c.isCheckOnly = len(metadata.ValueFromIncomingContext(ctx, tessalyv1.CheckOnlyMetadataKey)) > 0
	c.readBootID(metadata.ValueFromIncomingContext(ctx, tessalyv1.BootIDMetadataKey))
	return c.readAuthorization(metadata.ValueFromIncomingContext(ctx, "authorization"))
}

func (c *caller) readPeer(ctx context.Context) {
	c.hasOwnAddress = true
	if remote, ok := peer.FromContext(ctx); ok {
		if info, ok := remote.AuthInfo.(credentials.TLSInfo); ok {
			c.certificates = info.State.PeerCertificates
		}
		c.hasOwnAddress = isOwnAddress(remote.Addr, remote.LocalAddr)
	}
}

// readBootID requires a well-formed ID, so that an unexpanded variable in a proxy's configuration proves nothing.
func (c *caller) readBootID(values []string) {
	own := clock.GetBootID()
	c.hasOtherKernel = own != "" && len(values) == 1 && len(values[0]) == len(own) && !strings.EqualFold(values[0], own)
}

func (c *caller) readAuthorization(values []string) error {
	if len(values) > 0 {
		var ok bool
		if c.adminToken, ok = parseBearerToken(values[0]); !ok || len(values) > 1 {
			return newUnauthenticatedError(`authorization must be one value of the form "Bearer TOKEN"`)
		}
	}
	return nil
}

func parseBearerToken(authorization string) (string, bool) {
	scheme, credential, _ := strings.Cut(authorization, " ")
	credential = strings.TrimSpace(credential)
	return credential, strings.EqualFold(scheme, "Bearer") && credential != ""
}

// Authenticate returns the principal of a gRPC call on the public listener, if it has any permission.
func (g *Gateway) Authenticate(ctx context.Context) (*nodepb.Principal, error) {
	identified, err := g.identifyGRPCCaller(ctx)
	if err != nil {
		return nil, err
	}
	principal, err := identified.authenticate(ctx, identified.filterSendTime(readSendTime(ctx)))
	if err != nil {
		return nil, err
	}
	if err := g.admitPrincipal(ctx, principal); err != nil {
		return nil, err
	}
	return principal, nil
}

// admitPrincipal attributes the call's connection to the principal, if that has any permission.
func (g *Gateway) admitPrincipal(ctx context.Context, principal *nodepb.Principal) error {
	if !principal.GetOperator() && !registry.HasReservedScope(principal.GetScopes()) {
		return g.metrics.denials.recordError(principal.GetName(), apierror.New(tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
			"principal=%q has no reserved scope, such as %s", principal.GetName(), registry.PermissionCheck))
	}
	connlimit.FromContext(ctx).SetPrincipal(principal.GetName())
	return nil
}

// readSendTime returns the call's send time, which lets an admin token be checked under a lease. A missing
// or malformed one is zero, which costs only a barrier.
func readSendTime(ctx context.Context) int64 {
	if values := metadata.ValueFromIncomingContext(ctx, tessalyv1.SendTimeMetadataKey); len(values) == 1 {
		if sendTime, err := strconv.ParseInt(values[0], 10, 64); err == nil {
			return sendTime
		}
	}
	return 0
}

// RecognizeAdminToken reports whether the index holds the call's token as a valid admin token. It needs no
// proof of freshness, so the result may be stale and must grant no access.
func (g *Gateway) RecognizeAdminToken(ctx context.Context) bool {
	identified, err := g.identifyGRPCCaller(ctx)
	if err != nil {
		return false
	}
	attempt := tokenAttemptPool.Get().(*tokenAttempt)
	defer tokenAttemptPool.Put(attempt)
	isRecognized := attempt.recognizeAdminToken(identified)
	if ticket := connlimit.FromContext(ctx); isRecognized && ticket.IsAnonymous() {
		ticket.SetPrincipal(buildTokenPrincipal(&attempt.check).GetName())
	}
	return isRecognized
}

// recognizePrincipal returns the name of the call's principal, or that of the connection's first one if the credential is not
// recognized. Like the result of RecognizeAdminToken, it may be stale and must grant no access.
func (g *Gateway) recognizePrincipal(ctx context.Context) string {
	switch identified, err := g.identifyGRPCCaller(ctx); {
	case err != nil:
	case identified.adminToken != "":
		attempt := tokenAttemptPool.Get().(*tokenAttempt)
		defer tokenAttemptPool.Put(attempt)
		if attempt.recognizeAdminToken(identified) {
			return buildTokenPrincipal(&attempt.check).GetName()
		}
	case len(identified.certificates) > 0:
		if identity, _, err := identified.verifyCertificate(); err == nil {
			return identity.String()
		}
	}
	return connlimit.FromContext(ctx).GetPrincipal()
}

// tokenAttempt is the reusable memory for checking a token without waiting.
type tokenAttempt struct {
	check    check
	response tessalyv1.CheckResponse
}

var tokenAttemptPool = sync.Pool{New: func() any { return new(tokenAttempt) }}

// tryNow discards the previous caller's result first, since a check that must wait may leave the response as it is.
func (a *tokenAttempt) tryNow(c *caller, arrival freshness.Instant, sendTime int64) bool {
	a.response = tessalyv1.CheckResponse{}
	a.check.begin(c.gateway, nil, arrival, sendTime)
	if c.hasAdminTokenID {
		a.check.response = &a.response
		return a.check.tryID(c.adminTokenID)
	}
	return a.check.tryNow(c.adminToken, &a.response)
}

// recognizeAdminToken reports whether the index holds the token of c with a reserved scope, with or without a proof of freshness.
func (a *tokenAttempt) recognizeAdminToken(c *caller) bool {
	if !a.tryNow(c, c.gateway.readClocks(), 0) {
		a.check.shard.readUnproven(&a.check)
	}
	return registry.HasReservedScope(a.response.GetScopes())
}

// filterSendTime discards a send time whose clock might stop together with the gateway's. An address does not prove the
// opposite, because a container on the gateway's machine has its own.
func (c *caller) filterSendTime(sendTime int64) int64 {
	if (c.hasOwnAddress || !c.hasOtherKernel) && !c.gateway.options.TrustSameHostCallers {
		return 0
	}
	return sendTime
}

func (c *caller) authenticate(ctx context.Context, sendTime int64) (*nodepb.Principal, error) {
	if c.adminToken == "" {
		identity, validity, err := c.verifyCertificate()
		if err != nil {
			return nil, err
		}
		principal := buildCertificatePrincipal(identity)
		principal.DenyEntries = validity.DenyEntries
		return principal, nil
	}
	finished, err := c.gateway.runCheck(ctx, nil, c.adminToken, c.gateway.readClocks(), sendTime)
	if err == nil {
		err = requireValidToken(finished)
	}
	if err != nil {
		return nil, err
	}
	return buildTokenPrincipal(finished), nil
}

func (c *caller) verifyCertificate() (pki.Identity, pki.Validity, error) {
	identity, validity, err := c.gateway.options.Credentials.IdentifyWithValidity(c.certificates)
	switch {
	case errors.Is(err, pki.ErrNoCertificate):
		return identity, validity, newUnauthenticatedError("the request has neither a client certificate nor an admin token")
	case err != nil:
		return identity, validity, newUnauthenticatedError("%s%v", apierror.CertificateRejectionPrefix, err)
	case identity.Role != pki.RoleOperator && identity.Role != pki.RoleClient:
		return identity, validity, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
			"certificate has role=%s, expected %s or %s", identity.Role, pki.RoleOperator, pki.RoleClient)
	}
	return identity, validity, nil
}

func buildCertificatePrincipal(identity pki.Identity) *nodepb.Principal {
	return &nodepb.Principal{
		Name:                 identity.String(),
		Operator:             identity.Role == pki.RoleOperator,
		Scopes:               identity.Scopes,
		RevocationsPerMinute: identity.RevocationsPerMinute,
	}
}

func requireValidToken(finished *check) error {
	switch finished.response.GetResult() {
	case tessalyv1.CheckResult_CHECK_RESULT_VALID:
		return nil
	case tessalyv1.CheckResult_CHECK_RESULT_INVALID:
		// The reason is withheld, because it would answer checks for a caller without tessaly:check.
		return newUnauthenticatedError("the admin token is not valid")
	default:
		return errNotFresh
	}
}

func buildTokenPrincipal(finished *check) *nodepb.Principal {
	return &nodepb.Principal{
		Name:                 registry.TokenPrincipalPrefix + finished.id.String(),
		Account:              strings.Clone(finished.response.GetAccount()),
		Scopes:               finished.response.GetScopes(),
		RevocationsPerMinute: finished.limits.RevocationsPerMinute,
		WriteBytesPerMinute:  finished.limits.WriteBytesPerMinute,
	}
}

// isOwnAddress treats every address that is not TCP as the host's own. local may be nil.
func isOwnAddress(remote, local net.Addr) bool {
	remoteTCP, isTCP := remote.(*net.TCPAddr)
	localTCP, _ := local.(*net.TCPAddr)
	return !isTCP || remoteTCP.IP.IsLoopback() || localTCP != nil && remoteTCP.IP.Equal(localTCP.IP)
}
