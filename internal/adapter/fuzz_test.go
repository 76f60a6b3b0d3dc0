package adapter

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
		if _, tokenString, err := parseOAuthRequest(httptest.NewRecorder(), buildRequest()); err == nil {
			require.NotEmpty(t, tokenString)
		}
		if review, err := parseTokenReview(httptest.NewRecorder(), buildRequest()); err == nil {
			require.Equal(t, tokenReviewKind, review.Kind)
		}
	})
}
