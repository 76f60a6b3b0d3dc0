package vault_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/setup"
)

func TestProbesAnswerWhileTheArchiveOpens(t *testing.T) {
	stalledBucket := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer stalledBucket.Close()
	h, credentialsFile := prepareHarness(t, testShardCount, "a1"), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	h.configs["a1"].Storage.S3 = setup.S3Storage{Endpoint: stalledBucket.URL, Region: "region", Bucket: "bucket", CredentialsFile: credentialsFile}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- vault.Serve(ctx, h.configs["a1"], h.clock, slog.New(slog.DiscardHandler)) }()

	requirePage := func(path string, expectedCode int, expectedText string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			statusCode, body, err := h.fetchPage(h.operator.ClientConfig(pki.RoleVaultNode, "a1"), "a1", path)
			require.NoError(collector, err)
			require.Equal(collector, expectedCode, statusCode)
			require.Contains(collector, body, expectedText)
		}, waitTimeout, 10*time.Millisecond)
	}
	requirePage("/livez", http.StatusOK, "ok")
	requirePage("/readyz", http.StatusServiceUnavailable, "opening the object store")
	requirePage("/metrics", http.StatusOK, "go_goroutines")
	cancel()
	require.ErrorIs(t, <-done, context.Canceled)
}
