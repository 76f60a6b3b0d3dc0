package workload

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// ExchangeAssertion serves the JWT bearer grant over gRPC. A refusal's message starts with its OAuth error code.
func (s *Service) ExchangeAssertion(ctx context.Context, request *tessalyv1.ExchangeAssertionRequest) (*tessalyv1.ExchangeAssertionResponse, error) {
	// A form treats an empty value as omitted, which would select every scope or audience.
	if slices.ContainsFunc(slices.Concat(request.GetScopes(), request.GetAudiences()), func(name string) bool { return strings.TrimSpace(name) == "" }) {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%s: scopes or audiences has an empty element, expected a name", codeInvalidRequest)
	}
	issued, err := s.IssueToken(ctx, url.Values{
		"grant_type": {grantJWTBearer}, "assertion": {request.GetAssertion()}, "client_id": {request.GetAccount()},
		"scope": {strings.Join(request.GetScopes(), " ")}, "audience": request.GetAudiences(),
	}, nil)
	if refusal, isRefused := errors.AsType[*Error](err); isRefused {
		return nil, apierror.New(refusal.getReason(), "%s: %s", refusal.Code, refusal.Description)
	} else if err != nil {
		return nil, err
	}
	return &tessalyv1.ExchangeAssertionResponse{Token: issued.AccessToken, LifetimeSeconds: uint32(issued.ExpiresIn)}, nil
}

// getReason is never UNAUTHENTICATED, which concerns the caller's own credential.
func (e *Error) getReason() tessalyv1.ErrorReason {
	switch e.Code {
	case codeInvalidRequest:
		return tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	case codeRateLimited:
		return tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED
	default:
		return tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	}
}
