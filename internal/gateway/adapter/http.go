package adapter

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const (
	// maxSmallBodyBytes bounds a body that is read before its sender is authenticated.
	maxSmallBodyBytes = 64 << 10

	sendTimeHeader = "Tessaly-Send-Time"
	bootIDHeader   = "Tessaly-Boot-Id"

	bearerChallenge = `Bearer realm="tessaly"`
)

// The server only reads header values, so responses share these.
var (
	noStoreValue         = []string{"no-store"}
	jsonContentTypeValue = []string{"application/json"}
)

// connectionPeer presents the caller on one HTTP connection as a gRPC peer. It holds the certificates, not
// the result of their verification, which is up to the services.
type connectionPeer struct {
	// completion adds the TLS state, which is unknown when the connection is accepted, and the checker.
	completion sync.Once
	checker    ConnectionChecker
	services   *Services
	ticket     *connlimit.Ticket
	peer.Peer
}

type connectionPeerKey struct{}

func (s *Services) attachPeer(ctx context.Context, connection net.Conn) context.Context {
	remote := &connectionPeer{services: s, ticket: connlimit.GetTicket(connection), Peer: peer.Peer{Addr: connection.RemoteAddr(), LocalAddr: connection.LocalAddr()}}
	return context.WithValue(peer.NewContext(connlimit.NewContext(ctx, remote.ticket), &remote.Peer), connectionPeerKey{}, remote)
}

func completePeer(request *http.Request) *connectionPeer {
	remote := request.Context().Value(connectionPeerKey{}).(*connectionPeer)
	remote.completion.Do(func() {
		if request.TLS != nil {
			remote.AuthInfo = credentials.TLSInfo{State: *request.TLS}
		}
		if remote.services.Check != nil {
			remote.checker = remote.services.NewConnectionChecker(request.Context())
		}
	})
	return remote
}

// buildCallerContext returns the context for calling a service. authorization holds the caller's own
// Authorization values, never the token under test.
func buildCallerContext(request *http.Request, authorization []string) context.Context {
	ctx := request.Context()
	completePeer(request)
	if len(authorization) == 0 {
		return ctx
	}
	return metadata.NewIncomingContext(ctx, metadata.MD{"authorization": authorization})
}

// parseUnixSeconds converts seconds with up to nine decimals to nanoseconds, and anything else to zero.
func parseUnixSeconds(text string) int64 {
	const maxDecimals = 9
	whole, fraction, hasFraction := strings.Cut(text, ".")
	seconds, err := strconv.ParseUint(whole, 10, 32)
	var nanoseconds uint64
	if err == nil && hasFraction {
		nanoseconds, err = strconv.ParseUint(fraction, 10, 32)
	}
	if err != nil || len(fraction) > maxDecimals {
		return 0
	}
	for range maxDecimals - len(fraction) {
		nanoseconds *= 10
	}
	return int64(seconds)*int64(time.Second) + int64(nanoseconds)
}

// shareAsString does not copy text, which must not change while the result is in use.
func shareAsString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func newArgumentError(format string, args ...any) error {
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, format, args...)
}

// writeHeader sends the status, with the headers that it calls for. No response may be cached, because
// a cached answer outlives a revocation.
func writeHeader(response http.ResponseWriter, statusCode int) {
	header := response.Header()
	// The poller sorts and formats the map only if that has a field.
	if inline, isInline := response.(*httpserver.Response); isInline && len(header) == 0 {
		inline.AddHeader("Cache-Control", []byte(noStoreValue[0]))
	} else {
		header["Cache-Control"] = noStoreValue
	}
	switch statusCode {
	case http.StatusUnauthorized:
		if header.Get("WWW-Authenticate") == "" {
			header.Set("WWW-Authenticate", bearerChallenge)
		}
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		header.Set("Retry-After", "1")
	}
	response.WriteHeader(statusCode)
}

func writeJSON(response http.ResponseWriter, statusCode int, document any) {
	encoded, _ := json.Marshal(document) // The documents have only strings, booleans and collections of them.
	writeEncodedJSON(response, statusCode, encoded)
}

func writeEncodedJSON(response http.ResponseWriter, statusCode int, encoded []byte) {
	if statusCode >= http.StatusBadRequest {
		// The parsers of paths and queries quote their input.
		encoded = registry.RedactSecrets(encoded)
	}
	response.Header()["Content-Type"] = jsonContentTypeValue
	writeHeader(response, statusCode)
	_, _ = response.Write(encoded) // It fails only if the caller has left.
}

// writeStatus sends err as a google.rpc.Status.
func writeStatus(response http.ResponseWriter, err error) {
	converted := status.Convert(err)
	writeStatusWithCode(response, runtime.HTTPStatusFromCode(converted.Code()), converted)
}

func writeStatusWithCode(response http.ResponseWriter, statusCode int, failure *status.Status) {
	message := failure.Proto()
	message.Message = strings.ToValidUTF8(message.GetMessage(), "?")
	encoded, _ := jsonMarshaler.Marshal(message) // Valid UTF-8 and an ErrorInfo always have a JSON form.
	writeEncodedJSON(response, statusCode, encoded)
}
