package adapter

import (
	"net/http"

	"github.com/tessaly/registry/internal/transport/connlimit"
)

// chargeAnonymousRequests charges a connection for its running requests until one has a credential.
func (s *Services) chargeAnonymousRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch ticket := getTicket(request); {
		case !ticket.IsAnonymous():
		case s.RecognizeCaller(buildCallerContext(request, convertBasicCredential(request))):
			ticket.Recognize()
		default:
			ticket.StartCall()
			defer ticket.FinishCall()
		}
		next.ServeHTTP(response, request)
		// The server would otherwise send the body after the charge has ended, and wait there for the caller's
		// flow control with many requests on one connection.
		if request.ProtoMajor == 2 && getTicket(request).IsAnonymous() {
			_ = http.NewResponseController(response).Flush() // It fails only if the caller has left.
		}
	})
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
