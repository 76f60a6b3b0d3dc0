// Package adapter translates other protocols into calls of the public API, in the same process: OAuth
// introspection and revocation, proxy subrequests, Envoy external authorization, Kubernetes TokenReview
// and HTTP/JSON. It holds no registry state, so an adapter has the authentication, freshness and metrics of
// a gRPC call.
//
// Only a successful call decides whether a token is valid. Every error becomes the protocol's refusal.
package adapter

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/workload"
	"github.com/tessaly/registry/internal/nodepb"
)

// Services is the public API of one node. Each service takes the caller's identity from the gRPC peer and
// metadata in its context. A node without a gateway sets only Cluster and Recovery, and the agent only Check
// and NewConnectionChecker.
type Services struct {
	Cluster  tessalyv1.ClusterServiceServer
	Recovery tessalyv1.RecoveryServiceServer
	Check    tessalyv1.CheckServiceServer
	Registry tessalyv1.RegistryServiceServer
	Restore  tessalyv1.RestoreServiceServer
	// Workloads serves the token endpoint.
	Workloads *workload.Service
	// Authenticate returns the caller's principal.
	Authenticate func(context.Context) (*nodepb.Principal, error)
	// BeginBatch is as in transport.Guard, for any call of the JSON API.
	BeginBatch func(context.Context) (context.Context, func(proto.Message, []byte) error)
	// RecognizeCaller is as in transport.Guard. It is required on a connlimit.Listener.
	RecognizeCaller func(context.Context) bool
	// AdmitCaller is transport.Guard.Authenticate. It requires RecognizeCaller. Nil admits every caller.
	AdmitCaller func(context.Context) error
	// NewConnectionChecker is called once per HTTP connection, with a context that has its peer.
	NewConnectionChecker func(context.Context) ConnectionChecker
}

// ConnectionChecker is the Check method for the caller on one connection. It must be safe for concurrent use.
type ConnectionChecker interface {
	// Check retains no argument, and may return storage. authorization holds the caller's own Authorization values.
	Check(ctx context.Context, authorization, bootID []string, tokenString string, sendTime int64,
		requirement registry.Requirement, storage *tessalyv1.CheckResponse) (*tessalyv1.CheckResponse, error)
	// StartCheck is Check that never waits, and passes the result to responder. The arguments stay valid until then.
	StartCheck(ctx context.Context, authorization, bootID []string, tokenString string, sendTime int64,
		requirement registry.Requirement, storage *tessalyv1.CheckResponse, responder CheckResponder)
}

// CheckResponder is the connection's side of a check that waits without a goroutine.
type CheckResponder = interface {
	// Post runs task later on the goroutine that serves the connection. It never blocks.
	Post(task func())
	// Respond must be called once, by StartCheck or by a posted task. checked and its strings and lists are reused after the call.
	Respond(checked *tessalyv1.CheckResponse, err error)
}

// IsInlineRequest reports whether the handler of request follows the rules of httpserver.Response. That excludes a connection
// without a credential, whose requests are authenticated before they are routed.
func IsInlineRequest(request *http.Request) bool {
	path := request.URL.Path
	isCheck := path == subrequestPath || strings.HasPrefix(path, subrequestPath+"/") ||
		request.Method == http.MethodPost && (path == checkPath || path == introspectionPath)
	// A path with needless escapes may take another route.
	return isCheck && request.URL.RawPath == "" && !getTicket(request).IsAnonymous()
}

// RegisterHTTP makes server serve mux with the HTTP protocols added under /v1/ and /oauth2/.
func (s *Services) RegisterHTTP(server *http.Server, mux *http.ServeMux) error {
	server.ConnContext, server.Handler = s.attachPeer, s.chargeRequests(mux)
	jsonAPI, err := s.newJSONHandler()
	if err != nil {
		return err
	}
	// A browser attaches an installed client certificate to the requests of any site.
	crossOrigin := http.NewCrossOriginProtection()
	jsonAPI = outlastHalfClose(s.requireCredential(refuseIgnoredInput(jsonAPI)))
	mux.Handle("/v1/", crossOrigin.Handler(jsonAPI))
	if s.Check == nil {
		return nil
	}
	mux.Handle("POST "+checkPath, crossOrigin.Handler(newCheckHandler(jsonAPI)))
	mux.HandleFunc(subrequestPath, handleSubrequest)
	tokenReviews := s.requireCredentialForLongBody(http.HandlerFunc(handleTokenReview))
	mux.Handle("POST "+tokenReviewPath, tokenReviews)
	mux.Handle("POST "+tokenReviewPath+"/", tokenReviews)
	mux.HandleFunc("POST "+introspectionPath, handleIntrospection)
	if s.Workloads != nil {
		s.registerTokenEndpoint(mux)
	}
	if s.Registry != nil {
		mux.Handle("POST /oauth2/revoke", crossOrigin.Handler(outlastHalfClose(http.HandlerFunc(s.handleRevocation))))
	}
	server.Handler = s.chargeRequests(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// Envoy appends an end user's path, which mux would redirect if it contains "//" or "..". The plain path only saves the routing.
		if path := request.URL.Path; path == subrequestPath && request.URL.RawPath == "" || strings.HasPrefix(path, subrequestPath+"/") {
			handleSubrequest(response, request)
		} else {
			mux.ServeHTTP(response, request)
		}
	}))
	return nil
}

// RegisterGRPC registers Envoy's external authorization service, if the node has a gateway.
func (s *Services) RegisterGRPC(server grpc.ServiceRegistrar) {
	if s.Check != nil {
		s.registerEnvoyService(server)
	}
}

func isValid(checked *tessalyv1.CheckResponse) bool {
	return checked.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID
}

// isRequirementUnmet reports whether the token is valid except for the scope or the audience that the check requires.
func isRequirementUnmet(checked *tessalyv1.CheckResponse) bool {
	reason := checked.GetInvalidReason()
	return reason == tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE || reason == tessalyv1.InvalidReason_INVALID_REASON_WRONG_AUDIENCE
}

// appendUID adds 16 hexadecimal digits, the form that the command line prints.
func appendUID(text []byte, uid uint64) []byte {
	return hex.AppendEncode(text, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uid))
}
