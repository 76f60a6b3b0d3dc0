package adapter

import (
	"io"
	"net/http"
	"sync"

	"github.com/go-faster/jx"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// pooledBodyBytes holds the body of a usual check in each protocol.
const pooledBodyBytes = 512

// requestBuffers is the reusable memory of one HTTP request. What its methods return is valid until release.
type requestBuffers struct {
	document   jx.Writer
	parameters checkParameters
	checked    tessalyv1.CheckResponse
	audiences  [4]string
	body       [pooledBodyBytes]byte
	check      httpCheck
}

var requestBuffersPool = sync.Pool{New: func() any { return new(requestBuffers) }}

func acquireBuffers() *requestBuffers { return requestBuffersPool.Get().(*requestBuffers) }

func (b *requestBuffers) release() {
	b.document.Reset()
	b.parameters.reset()
	b.check = httpCheck{}
	requestBuffersPool.Put(b)
}

func (b *requestBuffers) readSmallBody(response http.ResponseWriter, request *http.Request) (body []byte, err error) {
	if size := request.ContentLength; size >= 0 && size <= pooledBodyBytes {
		body = b.body[:size]
		_, err = io.ReadFull(request.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(response, request.Body, maxSmallBodyBytes))
	}
	if err != nil {
		return nil, newArgumentError("read the request body of at most %d bytes: %v", maxSmallBodyBytes, err)
	}
	return body, nil
}

// writeDocument sends what encode produces, with status 200.
func (b *requestBuffers) writeDocument(response http.ResponseWriter, encode func(*jx.Writer)) {
	encode(&b.document)
	writeEncodedJSON(response, http.StatusOK, b.document.Buf)
}
