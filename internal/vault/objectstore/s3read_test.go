package objectstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

// readThroughShortBodies reads content from a mock bucket, whose response to a read from an offset ends at computeEnd of it.
func readThroughShortBodies(t *testing.T, content string, computeEnd func(offset int) int) (string, error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("object-lock") {
			_, _ = fmt.Fprint(writer, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
			return
		} else if request.URL.Query().Has("versions") {
			_, _ = fmt.Fprint(writer, "<ListVersionsResult><Version><Key>object</Key><VersionId>1</VersionId></Version></ListVersionsResult>")
			return
		}
		var offset int
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Length", fmt.Sprint(len(content)-offset))
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = fmt.Fprint(writer, content[offset:min(computeEnd(offset), len(content))])
	}))
	defer server.Close()
	client, err := minio.New(strings.TrimPrefix(server.URL, "http://"), &minio.Options{Region: "region", Transport: server.Client().Transport})
	require.NoError(t, err)
	store, err := objectstore.NewS3(t.Context(), client, "bucket", "")
	require.NoError(t, err)
	buffer := make([]byte, len(content))
	err = store.ReadAt(t.Context(), objectstore.Object{Name: "object", Version: "1"}, buffer, 0)
	return string(buffer), err
}

func TestObjectWhoseBodyAlwaysEndsAtOneOffsetIsUnreadable(t *testing.T) {
	_, err := readThroughShortBodies(t, "0123456789", func(int) int { return 4 })
	require.ErrorIs(t, err, objectstore.ErrUnreadable)
}

func TestReadContinuesAfterEachFailedConnection(t *testing.T) {
	actual, err := readThroughShortBodies(t, "0123456789", func(offset int) int { return offset + 2 })
	require.NoError(t, err)
	require.Equal(t, "0123456789", actual)
}
