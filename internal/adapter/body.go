package adapter

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/registry"
)

const (
	// maxJSONBodyBytes holds the largest batch with its documents in Base64.
	maxJSONBodyBytes = 16 << 20
	// maxJSONCommas bounds the number of values, each of which may take far more memory decoded than encoded.
	// A full batch in which every operation has the most scopes and audiences stays below it.
	maxJSONCommas = 1_000_000

	// largeBodyBudgetBytes bounds the memory of all bodies above maxSmallBodyBytes. The largest one fits twice.
	largeBodyBudgetBytes = 512 << 20
	// A body is buffered, copied and decoded, and each of its values may become a message.
	memoryPerBodyByte = 6
	memoryPerComma    = 128
)

// limitBody allows a large body only from a caller that may write or revoke, because the generated handlers
// decode a request before its method authenticates it. The caller must release the result after the response.
func (s *Services) limitBody(response http.ResponseWriter, request *http.Request, budget *semaphore.Weighted) (*meteredBody, error) {
	limit := int64(maxSmallBodyBytes)
	if s.Authenticate != nil && (request.ContentLength < 0 || request.ContentLength > limit) {
		principal, err := s.Authenticate(buildCallerContext(request, request.Header["Authorization"]))
		if err != nil {
			return nil, err
		}
		if access := registry.NewAccess(principal); access.AllowsAny(registry.PermissionWrite) || access.AllowsAny(registry.PermissionRevoke) {
			limit = maxJSONBodyBytes
		}
	}
	if request.ContentLength > limit {
		return nil, newArgumentError("the request body has %d bytes, the limit for this caller is %d", request.ContentLength, limit)
	}
	return &meteredBody{ReadCloser: http.MaxBytesReader(response, request.Body, limit), budget: budget}, nil
}

// meteredBody reserves memory as its bytes arrive, so a slow upload holds only what it has sent. A small body
// reserves nothing, so large ones cannot make the gateway refuse a check or a single revocation.
type meteredBody struct {
	io.ReadCloser
	budget                *semaphore.Weighted
	byteCount, commaCount int
	reservedBytes         int64
	// refusal is set if the budget was used up. The generated handlers report any read error as bad input.
	refusal error
	// pathParameters are those of the request's route.
	pathParameters map[string]string
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	size, err := b.ReadCloser.Read(buffer)
	b.byteCount, b.commaCount = b.byteCount+size, b.commaCount+bytes.Count(buffer[:size], []byte{','})
	if b.commaCount > maxJSONCommas {
		return 0, fmt.Errorf("the request body has more than %d commas", maxJSONCommas)
	}
	if b.byteCount <= maxSmallBodyBytes {
		return size, err
	}
	requiredBytes := int64(b.byteCount*memoryPerBodyByte + b.commaCount*memoryPerComma)
	if !b.budget.TryAcquire(requiredBytes - b.reservedBytes) {
		b.refusal = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED,
			"the gateway has too many request bodies above %d bytes in progress", maxSmallBodyBytes)
		return 0, b.refusal
	}
	b.reservedBytes = requiredBytes
	return size, err
}

func (b *meteredBody) release() { b.budget.Release(b.reservedBytes) }
