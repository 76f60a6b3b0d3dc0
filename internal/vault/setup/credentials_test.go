package setup

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedCredentialsFileIsNotQuoted(t *testing.T) {
	const secret = "test-secret-access-key"
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	storage := S3Storage{Endpoint: server.URL, Region: "region", Bucket: "bucket", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}
	client, err := storage.createClient()
	require.NoError(t, err)
	_, err = client.BucketExists(t.Context(), "bucket")
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.WriteFile(storage.CredentialsFile, []byte("[default]\naws_access_key_id = id\naws_secret_access_key "+secret+"\n"), 0o600))
	_, err = client.BucketExists(t.Context(), "bucket")
	require.Error(t, err)
	require.NotContains(t, err.Error(), secret)
	require.ErrorContains(t, err, storage.CredentialsFile)
}
