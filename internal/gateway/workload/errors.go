package workload

import (
	"fmt"
	"net/http"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// The error codes of RFC 6749 section 5.2, and of RFC 8707. RFC 8693 section 2.2.2 refuses a subject token with codeInvalidRequest.
const (
	codeInvalidRequest       = "invalid_request"
	codeInvalidClient        = "invalid_client"
	codeInvalidGrant         = "invalid_grant"
	codeInvalidScope         = "invalid_scope"
	codeInvalidTarget        = "invalid_target"
	codeUnauthorizedClient   = "unauthorized_client"
	codeUnsupportedGrantType = "unsupported_grant_type"
	codeRateLimited          = "temporarily_unavailable"
)

var (
	errQuarantined = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the credential predates a recovery whose loss no operator has accepted")
	errKeysUnavailable = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the JWT's key is unknown, and the gateway cannot fetch the issuer's keys; its log has the cause")
	errCredentialChanged = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the credential or its account changed during the request")
)

// Error is a refusal with an OAuth error code.
type Error struct {
	Code        string
	Description string
}

func newError(code, format string, args ...any) error {
	return &Error{Code: code, Description: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Description }

// GetStatusCode returns the HTTP status.
func (e *Error) GetStatusCode() int {
	switch e.Code {
	case codeInvalidClient:
		return http.StatusUnauthorized
	case codeRateLimited:
		return http.StatusTooManyRequests
	default:
		return http.StatusBadRequest
	}
}
