package setup

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingTransport answers every request itself, and opens no connection.
type recordingTransport struct{ requests []*http.Request }

func (t *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requests = append(t.requests, request)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("")), Request: request}, nil
}

func TestRequestsGoOnlyToTheConfiguredEndpoint(t *testing.T) {
	t.Parallel()
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	for _, test := range []struct{ host, region, bucket, expectedHost string }{
		{"s3.eu-west-1.amazonaws.com", "eu-west-1", "vault", "vault.s3.eu-west-1.amazonaws.com"},
		{"s3.eu-west-1.amazonaws.com:443", "eu-west-1", "vault", "vault.s3.eu-west-1.amazonaws.com"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1", "vault", "vault.s3.dualstack.eu-west-1.amazonaws.com"},
		{"s3.xx-new-9.amazonaws.com", "xx-new-9", "vault", "vault.s3.xx-new-9.amazonaws.com"},
		{"s3.amazonaws.com", "us-east-1", "vault", "vault.s3.amazonaws.com"},
		{"s3.eu-west-1.amazonaws.com", "eu-west-1", "dotted.vault", "s3.eu-west-1.amazonaws.com"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1", "dotted.vault", "s3.dualstack.eu-west-1.amazonaws.com"},
		{"s3.xx-new-9.amazonaws.com", "xx-new-9", "dotted.vault", ""},
		{"storage.invalid:9000", "local", "vault", "storage.invalid:9000"},
	} {
		storage, recorder := S3Storage{Endpoint: "https://" + test.host, Region: test.region, Bucket: test.bucket, CredentialsFile: credentialsFile}, new(recordingTransport)
		client, err := storage.createClientWithTransport(&s3Transport{base: recorder, readTimeout: time.Minute})
		require.NoError(t, err)
		_, err = client.BucketExists(t.Context(), test.bucket)
		if test.expectedHost == "" {
			require.ErrorContains(t, err, "expected the host of storage.s3.endpoint")
			require.Empty(t, recorder.requests)
			continue
		}
		require.NoError(t, err, "test=%+v", test)
		require.Equal(t, test.expectedHost, recorder.requests[0].URL.Host)
		require.Contains(t, recorder.requests[0].Header.Get("Authorization"), "/"+test.region+"/s3/")
	}
}

func TestRegionMustMatchAnAmazonEndpoint(t *testing.T) {
	for _, endpoint := range []string{"https://s3.eu-west-1.amazonaws.com", "https://s3.amazonaws.com"} {
		storage := Storage{S3: S3Storage{Endpoint: endpoint, Region: "eu-west-2", Bucket: "vault", CredentialsFile: "credentials"}}
		require.ErrorContains(t, storage.validate(), `storage.s3.region="eu-west-2"`)
	}
}
