package setup

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledUploadTimesOut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }))
	defer server.Close()
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, rand.Reader)
	require.NoError(t, err)
	transport := &s3Transport{base: server.Client().Transport, hostnames: []string{request.URL.Hostname()}, readTimeout: 100 * time.Millisecond}
	_, err = transport.RoundTrip(request) //nolint:bodyclose // There is no response.
	require.ErrorContains(t, err, "no progress for timeout=100ms")
}
