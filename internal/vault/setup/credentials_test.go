package setup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

const testSecret = "test-secret-access-key"

// startSignedOnlyBucket returns the configuration of a mock bucket that fails the test on a request without key ID "id".
func startSignedOnlyBucket(t *testing.T) (node *Config, requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		assert.Contains(t, request.Header.Get("Authorization"), "Credential=id/")
		_, _ = io.WriteString(writer, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	}))
	t.Cleanup(server.Close)
	bucket := S3Storage{Endpoint: server.URL, Region: "region", Bucket: "bucket", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}
	return &Config{Name: "a1", Nodes: []Member{{Name: "a1", Zone: "a"}}, Storage: Storage{S3: bucket}}, requestCount
}

func TestCredentialsFileWithoutAKeyIsNamedAndSendsNoRequest(t *testing.T) {
	node, requestCount := startSignedOnlyBucket(t)
	path := node.Storage.S3.CredentialsFile
	_, err := node.OpenObjectStore(t.Context())
	require.ErrorIs(t, err, os.ErrNotExist)

	savedOnWindows := "\ufeff\r\n[default]\r\naws_access_key_id = id \r\n\r\naws_secret_access_key = " + testSecret + "\r\n"
	require.NoError(t, os.WriteFile(path, []byte(savedOnWindows), 0o600))
	running, err := node.OpenObjectStore(t.Context())
	require.NoError(t, err)

	for name, content := range map[string]string{
		"Empty":         "",
		"EmptyProfile":  "\ufeff[default]\r\n",
		"EmptyValues":   "[default]\naws_access_key_id =\naws_secret_access_key =\n",
		"NoProfile":     "aws_access_key_id = id\naws_secret_access_key = " + testSecret,
		"OtherProfile":  "[vault]\naws_access_key_id = id\naws_secret_access_key = " + testSecret,
		"OtherKeyNames": "[default]\naccess_key = id\nsecret_key = " + testSecret,
		"NoSecret":      "[default]\naws_access_key_id = id\n",
		"NoKeyID":       "[default]\naws_secret_access_key = " + testSecret,
		"NoEqualsSign":  "[default]\naws_access_key_id = id\naws_secret_access_key " + testSecret,
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			_, openErr := node.OpenObjectStore(t.Context())
			_, _, statErr := running.Stat(t.Context(), objectstore.Object{Name: "object"})
			for _, err := range []error{openErr, statErr} {
				require.ErrorContains(t, err, "credentials_file="+path)
				require.NotContains(t, err.Error(), testSecret)
				require.NotContains(t, err.Error(), "Object Lock")
			}
		})
	}
	require.EqualValues(t, 1, requestCount.Load())
}
