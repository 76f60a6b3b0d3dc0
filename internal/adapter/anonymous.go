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
