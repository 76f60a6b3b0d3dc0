// Package middleware protects net/http and gRPC services with the registry's bearer tokens.
//
// Every request is checked, and nothing is cached. An HTTP request or gRPC call that stays open is checked again, and ends
// within a second of its token's revocation, also when the registry cannot be reached.
package middleware

import (
	"context"
	"fmt"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
)

// Checker checks tokens. *client.Client implements it.
type Checker interface {
	CheckRequired(ctx context.Context, token string, requirement client.Requirement) (client.CheckResult, error)
}

// Authorizer admits the requests whose token meets one requirement. It is safe for concurrent use.
type Authorizer struct {
	checker     Checker
	requirement client.Requirement
}

// New returns an Authorizer. The zero requirement admits every valid token.
func New(checker Checker, requirement client.Requirement) *Authorizer {
	return &Authorizer{checker: checker, requirement: requirement}
}

type resultKey struct{}

// FromContext returns the result of the check that admitted the request of ctx. It is not valid if none did.
func FromContext(ctx context.Context) client.CheckResult {
	result, _ := ctx.Value(resultKey{}).(client.CheckResult)
	return result
}

// refusalError is what a refused caller is told. It does not say why a token is invalid.
type refusalError struct {
	message    string
	code       codes.Code
	httpStatus int
	// challenge is the WWW-Authenticate header of RFC 6750, or empty.
	challenge string
}

var (
	errMissingToken = &refusalError{"expected one bearer token", codes.Unauthenticated, http.StatusUnauthorized, "Bearer"}
	errInvalidToken = &refusalError{"the token is invalid", codes.Unauthenticated, http.StatusUnauthorized, `Bearer error="invalid_token"`}
	errInsufficient = &refusalError{
		"the token lacks a required scope or audience", codes.PermissionDenied, http.StatusForbidden, `Bearer error="insufficient_scope"`,
	}
	errUnavailable = &refusalError{"the token cannot be checked", codes.Unavailable, http.StatusServiceUnavailable, ""}
)

func (e *refusalError) Error() string { return e.message }

func (e *refusalError) GRPCStatus() *status.Status { return status.New(e.code, e.message) }

// parseToken returns "" unless authorizations is one bearer token.
func parseToken(authorizations []string) string {
	if len(authorizations) != 1 {
		return ""
	}
	return token.ParseBearer(authorizations[0])
}

// checkToken returns ctx with the result for FromContext, or a refusal.
func (a *Authorizer) checkToken(ctx context.Context, secret string) (context.Context, *refusalError) {
	if secret == "" {
		return nil, errMissingToken
	}
	switch result, err := a.checker.CheckRequired(ctx, secret, a.requirement); {
	case err != nil:
		// The reason tells an outage from a fault in the service's own credential, and names no address.
		refusal := *errUnavailable
		refusal.message = fmt.Sprintf("%s: reason=%s", refusal.message, client.ReasonOf(err))
		return nil, &refusal
	case result.Valid:
		return context.WithValue(ctx, resultKey{}, result), nil
	case result.Reason == client.InvalidInsufficientScope || result.Reason == client.InvalidWrongAudience:
		return nil, errInsufficient
	default:
		return nil, errInvalidToken
	}
}
