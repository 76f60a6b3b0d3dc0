package middleware

import (
	"io/fs"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesOfAMultipartUploadAreRemoved(t *testing.T) {
	const body = "--b\r\nContent-Disposition: form-data; name=upload; filename=a\r\n\r\ncontent\r\n--b--\r\n"
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer valid"}, "Content-Type": {"multipart/form-data; boundary=b"}}
	var upload *multipart.FileHeader
	authorizer, _ := newAuthorizer()
	authorizer.Handler(http.HandlerFunc(func(_ http.ResponseWriter, admitted *http.Request) {
		require.NoError(t, admitted.ParseMultipartForm(1))
		upload = admitted.MultipartForm.File["upload"][0]
	})).ServeHTTP(httptest.NewRecorder(), request)
	_, err := upload.Open()
	require.ErrorIs(t, err, fs.ErrNotExist)
}
