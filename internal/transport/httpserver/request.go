package httpserver

import (
	"bufio"
	"bytes"
	"net/http"
	"sync"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxBodyBytes bounds the work for one request on a runner.
	maxBodyBytes = 4 << 10
	// readBytes is the size of one read, and so of the longest header that the poller serves. It is below any sensible MaxHeaderBytes.
	readBytes = 8 << 10
	// maxLineEndBytes may follow the body of a POST (RFC 9112 section 2.2). The value is that of net/http.
	maxLineEndBytes = 4
)

// isPlainRequest reports whether net/http would pass request to its handler unchanged, send the whole response, and then
// keep the connection open.
func isPlainRequest(request *http.Request) bool {
	if request.Proto != "HTTP/1.1" || request.Close || request.Method == http.MethodHead || request.Method == http.MethodConnect ||
		request.ContentLength < 0 || request.ContentLength > maxBodyBytes ||
		request.RequestURI[0] != '/' || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return false
	}
	for name, values := range request.Header {
		if name == "Expect" || !httpguts.ValidHeaderFieldName(name) {
			return false
		}
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return false
			}
		}
	}
	return true
}

// workspace is the memory that a connection needs only while it runs.
type workspace struct {
	input  [readBytes]byte
	source bytes.Reader
	parser *bufio.Reader
	output bytes.Buffer
}

var workspacePool = sync.Pool{New: func() any { return &workspace{parser: bufio.NewReaderSize(nil, readBytes)} }}

// parseHeader returns nil unless input starts with the whole header of a request.
func (w *workspace) parseHeader(input []byte) (request *http.Request, headerBytes int) {
	w.source.Reset(input[:min(len(input), readBytes)])
	w.parser.Reset(&w.source)
	request, err := http.ReadRequest(w.parser)
	if err != nil {
		return nil, 0
	}
	return request, int(w.source.Size()) - w.source.Len() - w.parser.Buffered()
}

// requestBody is a body that has been received.
type requestBody struct{ bytes.Reader }

func (*requestBody) Close() error { return nil }
