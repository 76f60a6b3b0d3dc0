package adapter

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
)

func FuzzParseUnixSeconds(f *testing.F) {
	for _, seed := range []string{"1799337600", "1799337600.123", "4294967295.999999999", "1.", "-1", "1e9"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if nanoseconds := parseUnixSeconds(text); nanoseconds != 0 {
			expected, err := strconv.ParseFloat(text, 64)
			require.NoError(t, err)
			require.InDelta(t, expected, float64(nanoseconds)/1e9, 1e-5)
		}
	})
}

func FuzzParseRequestBody(f *testing.F) {
	f.Add("token=abc&client_secret=def", "Basic YTpi")
	f.Add(`{"apiVersion":"authentication.k8s.io/v1","kind":"TokenReview","spec":{"token":"abc"}}`, "Bearer abc")
	f.Fuzz(func(t *testing.T, body, authorization string) {
		buildRequest := func() *http.Request {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
			request.Header = http.Header{"Content-Type": {formContentType}, "Authorization": {authorization}}
			return request
		}
		if _, tokenString, err := parseOAuthRequest(new(requestBuffers), httptest.NewRecorder(), buildRequest(), false); err == nil {
			require.NotEmpty(t, tokenString)
		}
		if review, err := parseTokenReview(new(requestBuffers), httptest.NewRecorder(), buildRequest()); err == nil {
			require.Equal(t, tokenReviewKind, review.kind)
			require.True(t, json.Valid([]byte(body)))
		}
	})
}

// FuzzParsePlainCheck requires that the generated route would have decoded an accepted body to the same request.
func FuzzParsePlainCheck(f *testing.F) {
	for _, seed := range []string{`{"token": "a", "send_time_unix_nanos": "17"}`, `{"sendTimeUnixNanos": 17}`, `{"send_time_unix_nanos": "017"}`, `{"token": "a", "token": "b"}`,
		`{"scope": "a b", "audience": "c"}`, `{"scope": "a", "scope": ""}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed, isPlain := parsePlainCheck(body); isPlain {
			expected := new(tessalyv1.CheckRequest)
			require.NoError(t, jsonMarshaler.Unmarshal(body, expected))
			require.Equal(t, expected.GetToken(), parsed.token)
			require.Equal(t, expected.GetSendTimeUnixNanos(), parsed.sendTime)
			require.Equal(t, expected.GetScope(), parsed.requirement.Scope)
			require.Equal(t, expected.GetAudience(), parsed.requirement.Audience)
		}
	})
}

// FuzzParseEnvoyRequest compares with the generated code, on messages as an encoder writes them.
func FuzzParseEnvoyRequest(f *testing.F) {
	seed, err := proto.Marshal(buildEnvoyRequest(&authv3.AttributeContext_Request{Time: timestamppb.Now(), Http: &authv3.AttributeContext_HttpRequest{
		Path: "/", Headers: map[string]string{"accept": "*/*", "authorization": "Bearer secret", "": ""},
	}}))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = parseEnvoyRequest(input) // It must not panic.
		request := new(authv3.CheckRequest)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(input, request) != nil {
			return
		}
		encoded, err := proto.Marshal(request)
		require.NoError(t, err)
		actual, err := parseEnvoyRequest(encoded)
		if err != nil {
			return
		}
		require.Equal(t, request.GetAttributes().GetContextExtensions()["scope"], actual.GetScope())
		require.Equal(t, request.GetAttributes().GetContextExtensions()["audience"], actual.GetAudience())
		expected := request.GetAttributes().GetRequest()
		if expected.GetHttp().GetHeaderMap() == nil {
			require.Equal(t, token.ParseBearer(expected.GetHttp().GetHeaders()["authorization"]), actual.GetToken())
		}
	})
}
