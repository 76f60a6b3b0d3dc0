package adapter

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// maxJSONBodyBytes holds the largest batch with its documents in Base64.
	maxJSONBodyBytes = 16 << 20
	// maxJSONCommas bounds the number of values, each of which may take far more memory decoded than encoded.
	// A full batch in which every operation has the most scopes and audiences stays below it.
	maxJSONCommas = 1_000_000

	// largeBodyBudgetBytes bounds the memory of all bodies above maxSmallBodyBytes.
	largeBodyBudgetBytes = 512 << 20
	// One connection's share of minLargeBodyBudgetBytes holds the largest body.
	minLargeBodyBudgetBytes = 288 << 20
	// A body is buffered. It is then copied and decoded, and each of its values may become a message.
	memoryPerBufferedByte = 2
	memoryPerBodyByte     = 6
	memoryPerComma        = 128
	// A byte of JSON takes about jsonCostFactor times as long to decode as one of protobuf.
	jsonCostFactor  = 4
	maxDecodingWait = time.Second
)

// limitBody allows a large body only from a caller that may write or revoke, because the generated handlers
// decode a request before its method authenticates it. The caller must release the result after the response.
func (s *Services) limitBody(response http.ResponseWriter, request *http.Request, bodies *budget.Budget) (*meteredBody, error) {
	limit, owner := int64(maxSmallBodyBytes), budget.Owner{Connection: getTicket(request)}
	if s.Authenticate != nil && (request.ContentLength < 0 || request.ContentLength > limit) {
		principal, err := s.Authenticate(buildCallerContext(request, request.Header["Authorization"]))
		if err != nil {
			return nil, err
		}
		owner.Principal = principal.GetName()
		if access := registry.NewAccess(principal); access.AllowsAny(registry.PermissionWrite) || access.AllowsAny(registry.PermissionRevoke) {
			limit = maxJSONBodyBytes
		}
	}
	if request.ContentLength > limit {
		return nil, newArgumentError("the request body has %d bytes, the limit for this caller is %d", request.ContentLength, limit)
	}
	return &meteredBody{ReadCloser: http.MaxBytesReader(response, request.Body, limit), budget: bodies, owner: owner}, nil
}

// meteredBody reserves memory as its bytes arrive, so a slow upload holds only what it has sent. A small body
// reserves nothing, so large ones cannot make the gateway refuse a check or a single revocation.
type meteredBody struct {
	io.ReadCloser
	budget                *budget.Budget
	owner                 budget.Owner
	byteCount, commaCount int
	reservedBytes         int64
	// refusal is set if the budget was used up, or a batch did not get its turn. The generated handlers report any read error as bad input.
	refusal error
	// pathParameters are those of the request's route.
	pathParameters map[string]string
	pacer          *overload.InputPacer
	// admitBatch is nil, or a result of Services.BeginBatch.
	admitBatch func(proto.Message, []byte) error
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
	if b.reserveMemory(b.byteCount * memoryPerBufferedByte); b.refusal != nil {
		return 0, b.refusal
	}
	if b.byteCount > maxSmallBodyBytes {
		b.pacer.Take(size, nil)
	}
	return size, err
}

// admitDecoding returns nil once the complete body may be decoded into message.
func (b *meteredBody) admitDecoding(message proto.Message, encoded []byte) error {
	if b.admitBatch != nil {
		b.refusal = b.admitBatch(message, encoded)
	}
	if b.refusal == nil {
		b.reserveMemory(b.byteCount*memoryPerBodyByte + b.commaCount*memoryPerComma)
	}
	// A batch has had its turn, and may consist of revocations.
	if b.refusal == nil && !isBatch(message) && len(encoded) >= overload.MinPacedInputBytes && !b.pacer.Take(len(encoded)*jsonCostFactor, time.After(maxDecodingWait)) {
		b.refusal = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the request body has waited for %s to be decoded: %v", maxDecodingWait, overload.ErrOverloaded)
	}
	return b.refusal
}

func isBatch(message proto.Message) bool {
	switch message.(type) {
	case *tessalyv1.BatchWriteRequest, *tessalyv1.ImportTokensRequest:
		return true
	default:
		return false
	}
}

// reserveMemory raises the reservation to totalBytes, or sets refusal.
func (b *meteredBody) reserveMemory(totalBytes int) {
	if b.byteCount <= maxSmallBodyBytes {
		return
	}
	if b.refusal = b.budget.Reserve(b.owner, int64(totalBytes)-b.reservedBytes); b.refusal == nil {
		b.reservedBytes = int64(totalBytes)
	}
}

func (b *meteredBody) release() {
	if b.reservedBytes > 0 {
		b.budget.Release(b.owner, b.reservedBytes)
	}
}
