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

// readFromMockBucket reads a range of an object whose downloads serveRange answers. offset is that of the request.
func readFromMockBucket(t *testing.T, offset int64, length int, serveRange func(writer http.ResponseWriter, offset int)) (string, error) {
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
		serveRange(writer, offset)
	}))
	defer server.Close()
	client, err := minio.New(strings.TrimPrefix(server.URL, "http://"), &minio.Options{Region: "region", Transport: server.Client().Transport})
	require.NoError(t, err)
	store, err := objectstore.NewS3(t.Context(), client, "bucket", "")
	require.NoError(t, err)
	buffer := make([]byte, length)
	err = store.ReadAt(t.Context(), objectstore.Object{Name: "object", Version: "1"}, buffer, offset)
	return string(buffer), err
}

// writePartialContent declares the bytes of content in [start, end).
func writePartialContent(writer http.ResponseWriter, content string, start, end int) {
	writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, len(content)))
	writer.Header().Set("Content-Length", fmt.Sprint(end-start))
	writer.WriteHeader(http.StatusPartialContent)
}

// readThroughShortBodies reads content from a mock bucket, whose response to a read from an offset ends at computeEnd of it.
func readThroughShortBodies(t *testing.T, content string, computeEnd func(offset int) int) (string, error) {
	return readFromMockBucket(t, 0, len(content), func(writer http.ResponseWriter, offset int) {
		writePartialContent(writer, content, offset, len(content))
		_, _ = fmt.Fprint(writer, content[offset:min(computeEnd(offset), len(content))])
	})
}

func TestRangeIsReadFromAResponseWithOtherBounds(t *testing.T) {
	const content = "0123456789"
	serveBounds := func(computeBounds func(offset int) (start, end int)) func(http.ResponseWriter, int) {
		return func(writer http.ResponseWriter, offset int) {
			start, end := computeBounds(offset)
			writePartialContent(writer, content, start, end)
			_, _ = fmt.Fprint(writer, content[start:end])
		}
	}
	for name, serveRange := range map[string]func(http.ResponseWriter, int){
		"whole object":  func(writer http.ResponseWriter, _ int) { _, _ = fmt.Fprint(writer, content) },
		"aligned range": serveBounds(func(offset int) (int, int) { return offset - offset%4, len(content) }),
		"shorter range": serveBounds(func(offset int) (int, int) { return offset, offset + 1 }),
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := readFromMockBucket(t, 5, 3, serveRange)
			require.NoError(t, err)
			require.Equal(t, "567", actual)
			_, err = readFromMockBucket(t, 8, 3, serveRange)
			require.ErrorIs(t, err, objectstore.ErrTruncated)
		})
	}
	_, err := readFromMockBucket(t, 5, 3, serveBounds(func(offset int) (int, int) { return offset + 1, len(content) }))
	require.ErrorIs(t, err, objectstore.ErrUnreadable)
	require.ErrorContains(t, err, "content_range")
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
