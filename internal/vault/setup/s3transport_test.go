package setup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

func TestXMLResponseOfAnotherTypeIsNotAnEmptyListing(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := "<html><body>maintenance</body></html>"
		if query := request.URL.Query(); query.Has("object-lock") {
			body = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"
		} else if query.Get("prefix") == "absent" {
			body = `<?xml version="1.0"?> <ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>`
		}
		_, _ = io.WriteString(writer, body)
	}))
	defer server.Close()
	storage := S3Storage{Endpoint: server.URL, Region: "region", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}
	require.NoError(t, os.WriteFile(storage.CredentialsFile, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	client, err := storage.createClient()
	require.NoError(t, err)
	store, err := objectstore.NewS3(t.Context(), client, "bucket", "")
	require.NoError(t, err)

	_, _, err = store.Stat(t.Context(), objectstore.Object{Name: "absent"})
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	_, _, err = store.Stat(t.Context(), objectstore.Object{Name: "object"})
	require.NotErrorIs(t, err, objectstore.ErrNotFound)
	require.ErrorContains(t, err, "expected ListVersionsResult")
}

func TestStalledResponseBodyTimesOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := (&s3Transport{base: server.Client().Transport, hostnames: []string{request.URL.Hostname()}, readTimeout: time.Millisecond}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorContains(t, err, "timeout=1ms")
}
