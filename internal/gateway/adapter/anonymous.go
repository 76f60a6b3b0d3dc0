package adapter

import (
	"net/http"

	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/admission/connlimit"
)

// maxUnguardedBodyBytes is the longest body of a check that is decoded for any caller.
const maxUnguardedBodyBytes = 4 << 10

// requireCredential authenticates an unrecognized caller before next decodes its request, which can cost a hundred times
// as much as receiving it. It grants nothing: the services still authenticate every request.
func (s *Services) requireCredential(next http.Handler) http.Handler {
	if s.AdmitCaller == nil {
		return next
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if ctx := buildCallerContext(request, request.Header["Authorization"]); !s.RecognizeCaller(ctx) {
			if err := s.AdmitCaller(ctx); err != nil {
				writeStatus(response, err)
				return
			}
		}
		next.ServeHTTP(response, request)
	})
}

// requireCredentialForLongBody is requireCredential that spares a usual check the recognition of its caller.
func (s *Services) requireCredentialForLongBody(next http.Handler) http.Handler {
	guarded := outlastHalfClose(s.requireCredential(next))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 || request.ContentLength > maxUnguardedBodyBytes {
			guarded.ServeHTTP(response, request)
		} else {
			next.ServeHTTP(response, request)
		}
	})
}

// chargeRequests charges a connection for its running requests until one has a credential, and
// its principal from then on.
func (s *Services) chargeRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch ticket := getTicket(request); {
		case !ticket.IsAnonymous():
		case s.RecognizeCaller(buildCallerContext(request, convertBasicCredential(request))):
			ticket.Recognize()
		default:
			ticket.StartCall()
			defer ticket.FinishCall()
		}
		// With HTTP/1.1 a connection has one request, which its exempt bytes about cover.
		if request.ProtoMajor == 2 {
			charge := connlimit.Charge{Ticket: getTicket(request)}
			defer charge.Close()
			if err := charge.Add(estimateRequestBytes(request)); err != nil {
				writeStatusWithCode(response, http.StatusServiceUnavailable, status.Convert(err))
				return
			}
		}
		next.ServeHTTP(response, request)
		// The server would otherwise send the body after the charge has ended, and wait there for the caller's
		// flow control with many requests on one connection.
		if request.ProtoMajor == 2 && getTicket(request).IsAnonymous() {
			_ = http.NewResponseController(response).Flush() // It fails only if the caller has left.
		}
	})
}

// estimateRequestBytes omits a body beyond maxSmallBodyBytes, which meteredBody covers.
func estimateRequestBytes(request *http.Request) int {
	byteCount := connlimit.CallOverheadBytes + len(request.RequestURI) + int(min(uint64(request.ContentLength), maxSmallBodyBytes)) // -1 is unknown.
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}

func getTicket(request *http.Request) *connlimit.Ticket {
	return request.Context().Value(connectionPeerKey{}).(*connectionPeer).ticket
}

// recognizeFormCredential takes the result of an OAuth request, whose credential may be in the body.
func recognizeFormCredential(request *http.Request, result error) {
	if result == nil {
		getTicket(request).Recognize()
	}
}
