package adapter

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/go-faster/jx"
	"github.com/stretchr/testify/require"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const reviewBody = `{"apiVersion": "authentication.k8s.io/v1beta1", "kind": "TokenReview", "spec": {"token": "secret", "audiences": ["api", "ledger"]}}`

type mockConnection struct{ net.Conn }

func (mockConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1234}
}

// mockGateway records the last check, and answers every call with its fields.
type mockGateway struct {
	tessalyv1.UnimplementedCheckServiceServer
	tessalyv1.UnimplementedRegistryServiceServer
	callerScopes []string
	audiences    []string
	err          error

	lastCheck   *tessalyv1.CheckRequest
	lastContext context.Context
}

func (m *mockGateway) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	m.lastCheck, m.lastContext = request, ctx
	return &tessalyv1.CheckResponse{
		Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: "a/b", AccountUid: 255, Audiences: m.audiences, TokenId: "id",
	}, m.err
}

// mockChecker passes the checks of one connection to its gateway.
type mockChecker struct{ gateway *mockGateway }

func (m mockChecker) Check(ctx context.Context, authorization, _ []string, tokenString string, sendTime int64,
	requirement registry.Requirement, _ *tessalyv1.CheckResponse,
) (*tessalyv1.CheckResponse, error) {
	ctx = metadata.NewIncomingContext(ctx, metadata.MD{"authorization": authorization})
	return m.gateway.Check(ctx, &tessalyv1.CheckRequest{
		Token: strings.Clone(tokenString), SendTimeUnixNanos: sendTime, Scope: strings.Clone(requirement.Scope), Audience: strings.Clone(requirement.Audience),
	})
}

func (m mockChecker) StartCheck(ctx context.Context, authorization, bootID []string, tokenString string, sendTime int64,
	requirement registry.Requirement, storage *tessalyv1.CheckResponse, responder CheckResponder,
) {
	go responder.Post(func() {
		responder.Respond(m.Check(ctx, authorization, bootID, tokenString, sendTime, requirement, storage))
	})
}

func (m *mockGateway) RevokeToken(context.Context, *tessalyv1.RevokeTokenRequest) (*tessalyv1.WriteResult, error) {
	return &tessalyv1.WriteResult{}, m.err
}

func (m *mockGateway) buildServices() *Services {
	return &Services{
		Cluster: tessalyv1.UnimplementedClusterServiceServer{}, Restore: tessalyv1.UnimplementedRestoreServiceServer{}, Check: m, Registry: m,
		Recovery:             tessalyv1.UnimplementedRecoveryServiceServer{},
		NewConnectionChecker: func(context.Context) ConnectionChecker { return mockChecker{gateway: m} },
		Authenticate: func(context.Context) (*nodepb.Principal, error) {
			return &nodepb.Principal{Scopes: m.callerScopes}, m.err
		},
	}
}

// serve sends a form's content type, and headers, which alternates names and values.
func (m *mockGateway) serve(t *testing.T, method, target string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	server := &http.Server{}
	require.NoError(t, m.buildServices().RegisterHTTP(server, http.NewServeMux()))
	request := httptest.NewRequestWithContext(server.ConnContext(t.Context(), mockConnection{}), method, "https://gateway"+target, body)
	request.Header.Set("Content-Type", formContentType)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	recorder := httptest.NewRecorder()
	server.Handler.ServeHTTP(recorder, request)
	return recorder
}

func buildEnvoyRequest(attributes *authv3.AttributeContext_Request) *authv3.CheckRequest {
	return &authv3.CheckRequest{Attributes: &authv3.AttributeContext{Request: attributes}}
}

// sendEnvoyCheck converts both messages through their wire format.
func (m *mockGateway) sendEnvoyCheck(t *testing.T, attributes *authv3.AttributeContext_Request) *authv3.CheckResponse {
	convert := func(source, target any) error {
		encoded, err := proto.Marshal(source.(proto.Message))
		return errors.Join(err, proto.Unmarshal(encoded, target.(proto.Message)))
	}
	message, err := m.buildServices().handleEnvoyCheck(nil, t.Context(), func(target any) error { return convert(buildEnvoyRequest(attributes), target) }, nil)
	require.NoError(t, err)
	response := new(authv3.CheckResponse)
	require.NoError(t, convert(message, response))
	return response
}

func TestSendTimeNeedsTheConfiguredURL(t *testing.T) {
	for target, expected := range map[string]int64{
		"/v1/auth?trust_send_time=true":           1_800_000_000_250_000_000,
		"/oauth2/introspect?trust_send_time=true": 1_800_000_000_250_000_000,
		"/v1/auth":                              0,
		"/oauth2/introspect":                    0,
		"/v1/auth?trust_send_time=false":        0,
		"/v1/auth/?trust_send_time=true":        0,
		"/v1/auth/../auth?trust_send_time=true": 0,
	} {
		gateway := &mockGateway{}
		response := gateway.serve(t, http.MethodPost, target, strings.NewReader("token=secret"), sendTimeHeader, "1800000000.250")
		require.Equal(t, http.StatusOK, response.Code, target)
		require.Equal(t, expected, gateway.lastCheck.GetSendTimeUnixNanos(), target)
	}
	gateway := &mockGateway{}
	gateway.serve(t, http.MethodGet, "/v1/auth?trust_send_time=true", nil, sendTimeHeader, "1", sendTimeHeader, "2")
	require.Zero(t, gateway.lastCheck.GetSendTimeUnixNanos())
}

func TestParseUnixSeconds(t *testing.T) {
	for text, expected := range map[string]int64{
		"2": 2e9, "2.5": 2.5e9, "2.001": 2.001e9, "2.000000007": 2e9 + 7,
		"": 0, "2.": 0, ".5": 0, "-2": 0, "2.-5": 0, "2e9": 0, "2.0000000001": 0, "1800000000000": 0,
	} {
		require.Equal(t, expected, parseUnixSeconds(text), "text=%q", text)
	}
}

func TestSubrequestSeparatesTheCallerFromTheToken(t *testing.T) {
	gateway := &mockGateway{}
	response := gateway.serve(t, http.MethodGet, "/v1/auth", nil, "Authorization", "bearer secret")
	require.Equal(t, "00000000000000ff", response.Header().Get("Tessaly-Account-Uid"))
	require.Equal(t, "id", response.Header().Get("Tessaly-Token-Id"))
	require.Equal(t, "secret", gateway.lastCheck.GetToken())
	require.Empty(t, metadata.ValueFromIncomingContext(gateway.lastContext, "authorization"))
	// The gateway needs the address to discard send times from its own host.
	remote, _ := peer.FromContext(gateway.lastContext)
	require.Equal(t, "192.0.2.1:1234", remote.Addr.String())

	for _, headers := range [][]string{nil, {"Authorization", "Basic secret"}, {"Authorization", "Bearer first", "Authorization", "Bearer second"}} {
		gateway.serve(t, http.MethodGet, "/v1/auth", nil, headers...)
		require.Empty(t, gateway.lastCheck.GetToken())
	}
}

func TestErrorIsNeitherSuccessNorInvalid(t *testing.T) {
	secret, _ := token.Generate(0, token.ExpiryAt(time.Now()))
	for _, err := range []error{
		errors.New("unclassified"), context.DeadlineExceeded,
		apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "overloaded"),
		apierror.New(tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, "rate limit"),
	} {
		gateway := &mockGateway{err: err}
		for _, target := range []string{"/v1/auth", "/oauth2/introspect", "/oauth2/revoke"} {
			require.Equal(t, http.StatusServiceUnavailable, gateway.serve(t, http.MethodPost, target, strings.NewReader("token="+secret)).Code, "%s: %v", target, err)
		}
		require.GreaterOrEqual(t, gateway.serve(t, http.MethodPost, "/v1/tokenreview", strings.NewReader(reviewBody)).Code, http.StatusTooManyRequests)
		require.EqualValues(t, codes.Unavailable, gateway.sendEnvoyCheck(t, nil).GetStatus().GetCode())
	}
}

func TestEnvoyRequestEncodings(t *testing.T) {
	gateway := &mockGateway{}
	check := func(attributes *authv3.AttributeContext_Request) *tessalyv1.CheckRequest {
		gateway.sendEnvoyCheck(t, attributes)
		return gateway.lastCheck
	}
	checked := check(&authv3.AttributeContext_Request{Time: timestamppb.New(time.Unix(2, 7)), Http: &authv3.AttributeContext_HttpRequest{
		HeaderMap: &corev3.HeaderMap{Headers: []*corev3.HeaderValue{{Key: "authorization", RawValue: []byte("Bearer secret")}}},
	}})
	require.Equal(t, "secret", checked.GetToken())
	require.Zero(t, checked.GetSendTimeUnixNanos(), "the time of the first byte is no send time")

	checked = check(&authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{Headers: map[string]string{"tessaly-send-time": "2"}}})
	require.Zero(t, checked.GetSendTimeUnixNanos())
}

func TestEnvoyApproval(t *testing.T) {
	audience := strings.Repeat("a", 1000)
	expected := &authv3.CheckResponse{Status: &statuspb.Status{}, HttpResponse: &authv3.CheckResponse_OkResponse{OkResponse: &authv3.OkHttpResponse{
		Headers: []*corev3.HeaderValueOption{
			buildHeaderOption("tessaly-account", "a/b"), buildHeaderOption("tessaly-account-uid", "00000000000000ff"), buildHeaderOption("tessaly-audiences", audience),
			buildHeaderOption("tessaly-token-id", "id"),
		},
		HeadersToRemove: []string{"tessaly-scopes"},
	}}}
	response := (&mockGateway{audiences: []string{audience}}).sendEnvoyCheck(t, nil)
	require.True(t, proto.Equal(expected, response), "response=%v", response)
}

func TestIntrospectionDocument(t *testing.T) {
	response := (&mockGateway{audiences: []string{"a", `"b"`}}).serve(t, http.MethodPost, "/oauth2/introspect", strings.NewReader("token=secret"))
	require.JSONEq(t, `{"active": true, "token_type": "Bearer", "sub": "a/b", "client_id": "a/b", "account_uid": "00000000000000ff", "exp": 0,
		"jti": "id", "aud": ["a", "\"b\""]}`, response.Body.String())
}

// jsonMarshaler emits default values, so this fails if CheckResponse gains a field.
func TestCheckResponseEqualsProtobufJSON(t *testing.T) {
	for _, checked := range []*tessalyv1.CheckResponse{
		{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: tessalyv1.InvalidReason_INVALID_REASON_REVOKED},
		{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: "a/b", AccountUid: 1<<64 - 1, Scopes: []string{"a", "<b>"}, Audiences: []string{"c"}, ExpireTimeUnixSeconds: 7},
		{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, TokenId: "id"},
	} {
		expected, err := jsonMarshaler.Marshal(checked)
		require.NoError(t, err)
		document := new(jx.Writer)
		encodeCheckResponse(document, checked)
		require.JSONEq(t, string(expected), document.String())
	}
}

func TestEveryFormOfACheckReachesTheService(t *testing.T) {
	for body, expectedPlain := range map[string]bool{
		`{"token": "secret", "send_time_unix_nanos": "1700"}`: true, ` {"sendTimeUnixNanos":1700,"token":"secret"}` + "\n": true,
		`{"token": "\u0073ecret", "send_time_unix_nanos": "1700"}`: false, `{"token": "secret", "send_time_unix_nanos": 17e2}`: false,
	} {
		_, isPlain := parsePlainCheck([]byte(body))
		require.Equal(t, expectedPlain, isPlain, body)
		gateway := &mockGateway{}
		response := gateway.serve(t, http.MethodPost, "/v1/check", strings.NewReader(body), "Authorization", "Bearer admin")
		require.Equal(t, "no-store", response.Header().Get("Cache-Control"))
		require.True(t, proto.Equal(&tessalyv1.CheckRequest{Token: "secret", SendTimeUnixNanos: 1700}, gateway.lastCheck), body)
		require.Equal(t, []string{"Bearer admin"}, metadata.ValueFromIncomingContext(gateway.lastContext, "authorization"))
	}
}

func TestScopesAreEscapedInEveryDocument(t *testing.T) {
	checked := &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: "a", Scopes: []string{`"b"`, `c\`}, Audiences: []string{"api"}}
	document := new(jx.Writer)
	encodeIntrospection(document, checked)
	require.Contains(t, document.String(), `"scope":"\"b\" c\\",`)
	document.Reset()
	(&tokenReview{audiences: []string{"api"}}).encodeResponse(document, checked)
	require.Contains(t, document.String(), `"groups":["tessaly:\"b\"","tessaly:c\\"]`)
}

func TestBodyOfEverySizeIsReadCompletely(t *testing.T) {
	for _, size := range []int{pooledBodyBytes + 1, pooledBodyBytes, len("token=a"), maxSmallBodyBytes} {
		gateway, expected := &mockGateway{}, strings.Repeat("a", size-len("token="))
		require.Equal(t, http.StatusOK, gateway.serve(t, http.MethodPost, "/oauth2/introspect", strings.NewReader("token="+expected)).Code)
		require.Equal(t, expected, gateway.lastCheck.GetToken())
	}
}

func TestTokenReviewAudiences(t *testing.T) {
	const accepted = `"authenticated": true, "user": {"username": "tessaly:a/b", "uid": "00000000000000ff"}`
	for audiences, expected := range map[string]string{
		"": `"authenticated": false`, "ledger search": accepted + `, "audiences": ["ledger"]`, "search": `"authenticated": false`,
	} {
		response := (&mockGateway{audiences: strings.Fields(audiences)}).serve(t, http.MethodPost, "/v1/tokenreview", strings.NewReader(reviewBody))
		require.JSONEq(t, `{"apiVersion": "authentication.k8s.io/v1beta1", "kind": "TokenReview", "status": {`+expected+`}}`, response.Body.String())
	}
}

func TestBadRequestReachesNoService(t *testing.T) {
	buildCheck := func(size int) string { return `{"token": "` + strings.Repeat("a", size) + `"}` }
	for _, request := range []struct {
		method, target, body string
		expected             int
	}{
		{http.MethodPost, "/oauth2/introspect?token=secret", "", http.StatusBadRequest},
		{http.MethodPost, "/oauth2/introspect", "token=a&token=b", http.StatusBadRequest},
		{http.MethodPost, "/oauth2/introspect", "token=%", http.StatusBadRequest},
		{http.MethodPost, "/oauth2/introspect", "token=" + strings.Repeat("a", maxSmallBodyBytes), http.StatusBadRequest},
		{http.MethodGet, "/oauth2/introspect", "token=secret", http.StatusMethodNotAllowed},
		{http.MethodPost, "/v1/tokenreview", `{"kind": "Pod"}`, http.StatusBadRequest},
		{http.MethodPost, "/v1/tokenreview", reviewBody[1:], http.StatusBadRequest},
		{http.MethodPost, "/v1/check", `{"tokem": "secret"}`, http.StatusBadRequest},
		{http.MethodPost, "/v1/check", buildCheck(maxJSONBodyBytes), http.StatusBadRequest},
		{http.MethodGet, "/v1/check", "", http.StatusMethodNotAllowed},
		{http.MethodGet, "/v1/absent", "", http.StatusNotFound},
	} {
		// A body that is no strings.Reader has an unknown length.
		for _, body := range []io.Reader{strings.NewReader(request.body), io.MultiReader(strings.NewReader(request.body))} {
			gateway := &mockGateway{}
			require.Equal(t, request.expected, gateway.serve(t, request.method, request.target, body).Code, "%s %.80s", request.target, request.body)
			require.Nil(t, gateway.lastCheck)
		}
	}

	gateway := &mockGateway{err: apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "no credential")}
	largeBody := strings.NewReader(buildCheck(maxSmallBodyBytes))
	require.Equal(t, http.StatusUnauthorized, gateway.serve(t, http.MethodPost, "/v1/check", largeBody).Code)
	require.EqualValues(t, largeBody.Size(), largeBody.Len(), "the body was read")
	require.Equal(t, http.StatusForbidden, gateway.serve(t, http.MethodPost, "/v1/check", strings.NewReader("{}"), "Sec-Fetch-Site", "cross-site").Code)
	require.Nil(t, gateway.lastCheck)
}

func TestLargeBodyLimits(t *testing.T) {
	buildBatch := func(count int) string { return `{"operations": [{}` + strings.Repeat(",{}", count) + `]}` }
	for _, request := range []struct{ scope, body, expectedMessage string }{
		{"tessaly:check", buildBatch(maxSmallBodyBytes), "the limit for this caller is 65536"},
		{"tessaly:write", strings.Repeat(" ", maxJSONBodyBytes+1), "the limit for this caller is 16777216"},
		{"tessaly:write", buildBatch(maxJSONCommas + 1), "more than 1000000 commas"},
		{"tessaly:revoke", buildBatch(maxSmallBodyBytes), "method BatchWrite not implemented"},
	} {
		response := (&mockGateway{callerScopes: []string{request.scope}}).serve(t, http.MethodPost, "/v1/batch", strings.NewReader(request.body))
		require.Contains(t, response.Body.String(), request.expectedMessage)
	}
}

// blockingRegistry holds each batch with a request ID until released is closed.
type blockingRegistry struct {
	tessalyv1.UnimplementedRegistryServiceServer
	entered, released chan struct{}
}

func (r blockingRegistry) BatchWrite(_ context.Context, request *tessalyv1.BatchWriteRequest) (*tessalyv1.BatchWriteResponse, error) {
	if strings.HasSuffix(request.GetRequestId(), "held") {
		r.entered <- struct{}{}
		<-r.released
	}
	return new(tessalyv1.BatchWriteResponse), nil
}

// buildBatchSender returns a function that posts a batch on a new connection, and returns the status.
func buildBatchSender(t *testing.T, configure func(*Services)) func(body io.Reader) int {
	server, services := &http.Server{}, (&mockGateway{callerScopes: []string{"tessaly:write"}}).buildServices()
	configure(services)
	require.NoError(t, services.RegisterHTTP(server, http.NewServeMux()))
	return func(body io.Reader) int {
		recorder := httptest.NewRecorder()
		ctx := server.ConnContext(t.Context(), mockConnection{})
		server.Handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "https://gateway/v1/batch", body))
		return recorder.Code
	}
}

func TestConcurrentLargeBodiesShareABudget(t *testing.T) {
	blocking := blockingRegistry{entered: make(chan struct{}), released: make(chan struct{})}
	sendBatch := buildBatchSender(t, func(services *Services) { services.Registry = blocking })
	// Each decoded body reserves a little less than a quarter of the budget.
	upload := `{"request_id": "` + strings.Repeat(",", maxJSONCommas)
	decodedBytes, limitBytes := len(upload)*(memoryPerBodyByte+memoryPerComma), int(budget.ComputeConnectionLimit(largeBodyBudgetBytes))
	var uploads sync.WaitGroup
	for range limitBytes/decodedBytes - 1 {
		uploads.Go(func() { sendBatch(strings.NewReader(upload + `held"}`)) })
		<-blocking.entered
	}
	// Unfinished uploads count too, and use up what one more decoded body would need.
	var writers []*io.PipeWriter
	unfinished := strings.Repeat(" ", maxJSONBodyBytes-1)
	for range limitBytes%decodedBytes/(len(unfinished)*memoryPerBufferedByte) + 2 {
		reader, writer := io.Pipe()
		writers = append(writers, writer)
		uploads.Go(func() { sendBatch(reader) })
		// The second write returns once the handler has reserved memory for the first.
		for _, part := range []string{unfinished, " "} {
			_, err := io.WriteString(writer, part)
			require.NoError(t, err)
		}
	}
	require.Equal(t, http.StatusTooManyRequests, sendBatch(strings.NewReader(upload+`"}`)))
	require.Equal(t, http.StatusOK, sendBatch(strings.NewReader("{}")))
	for _, writer := range writers {
		require.NoError(t, writer.CloseWithError(io.ErrUnexpectedEOF))
	}
	close(blocking.released)
	uploads.Wait()
	require.Equal(t, http.StatusOK, sendBatch(strings.NewReader(upload+`"}`)))
}

func TestBatchThatGetsNoTurnIsRefusedUndecoded(t *testing.T) {
	sendBatch := buildBatchSender(t, func(services *Services) {
		services.BeginBatch = func(ctx context.Context) (context.Context, func(proto.Message, []byte) error) {
			return ctx, func(proto.Message, []byte) error { return status.Error(codes.ResourceExhausted, "no turn") }
		}
	})
	require.Equal(t, http.StatusTooManyRequests, sendBatch(strings.NewReader(strings.Repeat("malformed", maxSmallBodyBytes))))
}

func TestEveryUnaryMethodHasARoute(t *testing.T) {
	content, err := os.ReadFile("../../../api/openapi.swagger.json")
	require.NoError(t, err)
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	require.NoError(t, json.Unmarshal(content, &document))
	var routed, expected []string
	for _, operations := range document.Paths {
		for _, operation := range operations {
			// A method's second route has the suffix 2.
			if !strings.HasSuffix(operation.OperationID, "2") {
				routed = append(routed, "tessaly.v1."+operation.OperationID)
			}
		}
	}
	for _, service := range []grpc.ServiceDesc{
		tessalyv1.CheckService_ServiceDesc, tessalyv1.RegistryService_ServiceDesc, tessalyv1.RestoreService_ServiceDesc, tessalyv1.ClusterService_ServiceDesc,
		tessalyv1.RecoveryService_ServiceDesc,
	} {
		for _, method := range service.Methods {
			expected = append(expected, service.ServiceName+"_"+method.MethodName)
		}
	}
	require.ElementsMatch(t, expected, routed)
}

func (c mockConnection) LocalAddr() net.Addr { return c.RemoteAddr() }
